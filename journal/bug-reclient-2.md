# reclient-2: two waiting resends of one entry both sent its note

**Found by** a model-run test on f62022d. It was a regression of the fix for [stored-2](bug-stored-2.md).

**How it showed.** `qcf send --draft ENTRY` waited at its second question in two terminals. Yes in both delivered the note twice.

**Cause.** The commands no longer stored a copy for that question, so they shared no draft id.

**Fix.** After its last input, a resend fails if an entry that is not refused has got the same recipient and note since the command started, or a draft with them is being sent.

**Cost.** One more listing of the outbox. The check is not in the send's transaction, so two commands that pass it in the same milliseconds both send, as two `qcf send` do.

**Test.** `resend_that_asks_does_not_repeat_what_another_has_sent_meanwhile`, which failed without the fix.
