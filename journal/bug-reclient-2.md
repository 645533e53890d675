# reclient-2: two waiting resends of one entry both sent its note (partly open)

**Found by** a model-run test on f62022d. It was a regression of the fix for [stored-2](bug-stored-2.md).

**How it showed.** `qcf send --draft ENTRY` waited at its second question in two terminals. Yes in both delivered the note twice.

**Cause.** The commands no longer stored a copy for that question, so they shared no draft id.

**Fix.** After its last input, a resend fails if an entry that is not refused has got the same recipient and note since the command started, or a draft with them is being sent.

**Cost.** One more listing of the outbox.

**Open.** The check is not in the send's transaction. Two commands that were confirmed at the same instant both sent in 3 of 3 runs, and in none of 3 before the fix of stored-2.
A second command also sends if the first one's entry has been deleted. That fix stays: here the user confirms both sends, and stored-2 sent a note that she had deleted.

**Test.** `resend_that_asks_does_not_repeat_what_another_has_sent_meanwhile`, which failed without the fix. `resend_that_asks_does_not_repeat_what_another_has_sent_and_deleted_meanwhile` is expected to fail.
