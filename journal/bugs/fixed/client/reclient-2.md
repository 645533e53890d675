# reclient-2: two waiting resends of one entry both sent its note

**Found by** a model-run test on f62022d. It was a regression of the fix for [stored-2](stored-2.md).

**How it showed.** `qcf send --draft ENTRY` waited at its question in two terminals. Yes in both delivered the note twice.

**Cause.** Each command made a draft id of its own. A first fix compared texts after the last input, outside the send's transaction. Two commands that were confirmed at the same instant still both sent in 3 of 3 runs, and so did the second if the first one's entry had been deleted.

**Fix.** `begin_resend` stores one draft id for the entry, and returns it to every caller. One id is delivered at most once, and its tombstone outlasts a deletion. See [draft-rules](../../../decisions/draft-rules.md).

**Cost.** One commit before the question. An entry whose resend stands cannot be sent a third time; the resend's entry can.

**Test.** `resend_that_asks_does_not_repeat_what_another_has_sent_and_deleted_meanwhile`, which was expected to fail.
