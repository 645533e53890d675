# core-7: A stalled disk made a server start threads until it panicked

Found by a model-run test that froze the data disk under a limit of 150 threads.

**How it showed.** The server gained 4.5 threads a second, and panicked after 30 s. Its status said `active` throughout.

**Cause.** Each block that it voted for was synced on a new thread.

**Fix.** One thread syncs the blocks, behind a queue of 32 ([replica-3](replica-3.md)). With a full queue the server gives up the view, and it is
`recovering` once a sync has taken 5 s. A stalled
key disk had the same false status, since the replica keeps committing from its peers' checkpoints. So a probe passes through the vote
journal's queue each second, and the server is `recovering` while it is 5 s late. There is no cost.

**Tests.** `a_stalled_writer_holds_one_thread_and_a_bounded_queue_that_shares_one_sync` in `block_writer.rs`, and `tests/simulation/stalled_disk.rs`.
