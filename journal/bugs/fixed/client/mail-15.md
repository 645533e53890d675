# mail-15: `o´brien@` got no hint

**Found by.** A model-run test of registration and mail on cf182ff.

**How it showed.** A send to an address with U+00B4 or U+02BC for the apostrophe was saved without a warning.

**Cause.** The hint looked only at parts that mix scripts, and these characters belong to every script.

**Fix.** A character whose confusable skeleton is ASCII punctuation gets the hint, if the local part has an ASCII letter.

**Other options and wrong guesses.** Refusing them would change which addresses are valid. Without the ASCII letter, Japanese and Hebrew
names would get the hint.

**Cost.** A send to a real address with such a character needs a confirmation.

**Test.** `imitations_of_punctuation_get_a_hint`.
