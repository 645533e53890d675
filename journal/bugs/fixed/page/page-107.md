# page-107: the question and the counter described an earlier text

**Found by** a model-run test in Chromium. "This note takes 4 records" stayed after the note was cut, and during typing the counter said "855 characters, in one record".

**Cause.** Only a post ended the question. The script updated the number of characters, and kept the rest of the counter until a pause in the typing.

**Fix.** Each autosave computes the warning again. If it differs, the question and its button go. The counter's second half is invisible until a save has measured the text, and keeps its space so that no button moves.

**Cost.** While a question is shown, an autosave repeats its checks. **Test.** `counter_and_question_claim_nothing_of_an_earlier_note` in `tabs.py`.
