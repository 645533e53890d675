# clients-7: the text of a cancelled note leaves in a backup

**How it showed.** A model-run test of 0dcaf61f killed a sync before its upload and ran `qcf codename`. The note returned to the queue and
was cancelled, and a restore showed its text. Another run recorded it as history-102.

**Cause.** `is_revertible` decides whether a separate backup may leave. It knew of a running direct send, and not of the unconfirmed upload
of a sync.

**Fix.** It now holds for both. The backup of such a note is in its own submission. `qcf outbox` no longer advises `qcf codename` for it.

**Cost.** None.

**Test.** `no_backup_leaves_for_a_note_that_may_return_to_the_queue`, and the model test of the [queue
state](../../../decisions/queue-state.md).
