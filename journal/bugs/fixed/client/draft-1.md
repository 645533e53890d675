# draft-1: a repeated `qcf send` ignored a deletion or edit of its draft while it asked

**Found by** a model-run test of the fix for [browser-6](browser-6.md). The resend was found by reading, and repeated on real processes.

**How it showed.** A send was declined and run again, and its draft was deleted during the question. Yes sent the deleted note, and No stored it again.
A draft that was rewritten and sent elsewhere also came back. Yes to the resend of an unknown entry sent it although the entry had been deleted meanwhile.

**Cause.** The command found the earlier run's copy and stored nothing, but kept its own random id, to which no tombstone or edit applied. A resend's new id is not stored either.

**Fix.** A draft that is not stored takes the id of its copy. Text that the profile has once had is not stored again. A resend looks its entry up again after the question.

**Cost.** Of two commands that ask about the same note and recipient at once, only one sends it.

**Tests.** `terminal::repeated_send_that_asks_restores_no_draft_that_was_deleted_edited_or_sent` and `terminal::resend_that_asks_sends_no_entry_that_was_deleted`.
