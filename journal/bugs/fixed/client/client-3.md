# client-3: a deletion by search removed notes without the word

**Found by** a model-run test of the command line.

**How it showed.** `qcf delete --search लोन` also deleted a tip about आंदोलन, and a search for U+093E deleted the whole inbox. `STRASSE` missed Straße, and `lodz` Łódź.

**Cause.** Folding dropped every combining mark, including the vowels of Indic scripts and Thai, and used lower case in place of case folding. A text that folded to nothing counted as no filter.

**Fix.** `profile/triage/search.rs` decides by the script of the base letter whether a mark is an accent. Case goes through upper case, which unifies ß, ς and ı. A table covers letters with a stroke. A match may not end before a mark that counts, and a word that folds to nothing or starts with a mark selects nothing.

**Set aside, and wrong guesses.** Dropping only U+0300 to U+036F would equate мой with мои, and every Vietnamese word with its other tones. Letting any two different accents conflict would separate ş from ș, and the two spellings of Greek. So accents are compared only where the word or the note has a letter that is specific to Vietnamese, and the word has an accent. Whole-word matching was set aside: Thai and Chinese have no spaces, and German has compounds.

**Cost.** A direct dependency on `icu_properties`, which was already linked. Folding beyond ASCII does more work; that was not measured. A word still matches inside a longer word.

**Test.** `terminal::deletion_by_search_spares_the_notes_without_the_word`, and the tables in `search.rs`.
