# inbox-5: the search missed notes beside a Vietnamese letter

**Found by** a model-run test of the fixes to the page and the inbox.

**How it showed.** `García` missed Garcia in a note that also named Nguyễn. `Hòa` missed Hoà, and Yoruba `ọmọ` missed ọmọ́.

**Cause.** The fix of [client-3](client-3.md) compared accents exactly in any note with a Vietnamese letter.

**Fix.** That now applies only to a search word of one syllable, and its tone may be on any vowel.

**Set aside, and wrong guesses.** The same test wanted घोटाल to find घोटालों. That is the relation of कल to कला, which are different words, and a deletion by search must not confuse those. The manual states the rule.

**Cost.** None.

**Test.** `vietnamese_letter_does_not_make_the_accents_of_other_words_count`.
