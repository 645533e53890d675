# field-93: a passphrase could not be typed again

**Found by** a model-run test that tried other projects' public bug reports on qcf.

**How it showed.** A passphrase with a tab, a final line break or a byte order mark was accepted from a file or a variable, and was wrong at the prompt.

**Cause.** Only U+0000 to U+0006 were refused, while the prompt drops every control character.

**Fix.** The command line and the page refuse a new passphrase with a control character or U+FEFF, and name it.

**Set aside, and wrong guesses.** Trimming the variable would lock out the profiles that have such a passphrase today. They still open with the same variable or file.

**Cost.** A new passphrase file cannot have several lines.

**Test.** `terminal::passphrase_that_is_mistyped_or_cannot_be_typed_creates_no_profile`.
