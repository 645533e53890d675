# reclient-4: `qcf outbox` hid a collection that failed after the checkpoint

**Found by** a model-run test of the fix for [client4-7](client4-7.md), on f62022d.

**How it showed.** A proxy carried only the first connection. The command exited with 0 and no warning. Under another process's write lock, it listed nothing.

**Cause.** Only the checkpoint's failure was returned, and only an I/O error of the profile became a warning.

**Fix.** `collect_receipts` also returns the failure of a request to a mix, as an `UnknownCause`, and a held lock is a warning too.

**Cost.** None. The requests and their times are the same.

**Test.** `collection_returns_a_failure_that_follows_its_checkpoint` and `outbox_lists_and_warns_under_the_write_lock_of_another_process`, which failed without the fix.
