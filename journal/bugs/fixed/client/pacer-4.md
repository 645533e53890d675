# pacer-4: under a write lock, a signalled `send --draft` of a sent draft ran for 38 s

**Found by** a model-run test of the fix for [snapshot-3](snapshot-3.md), which had caused it.

**Cause.** That fix returns an error, and the command tried to keep the note after each error. It waited 20 s for the abandoned claim, and then for the lock itself.

**Fix.** An unchanged draft that is sent, being sent or deleted is not written. On real processes the command ends 3.0 s after the signal.

**Cost.** The error for a draft that is being sent no longer adds where the draft is. An edited note still waits for the lock, since it would otherwise be lost.

**Test.** `unchanged_draft_that_was_sent_is_not_written_again` in `qcf`.
