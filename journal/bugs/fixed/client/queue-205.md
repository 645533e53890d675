# queue-205: queueing the text of an unconfirmed upload says that nothing has left

**How it showed.** A model-run test of the fix of [page-102](../page/page-102.md) repeated `qcf send --queue` after a killed sync. The note had
arrived. The command said that nothing had left, and warned that the profile would stand out. No release had it.

**Cause.** That fix does not queue such a text again, and the report did not say so.

**Fix.** The report has `is_uploading`. The command and the bindings say that the note may have arrived, and give no other warning.

**Cost.** None.

**Test.** `each_id_of_a_text_that_was_queued_twice_cancels_it_or_is_too_late`.
