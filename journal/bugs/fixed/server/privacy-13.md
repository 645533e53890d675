# privacy-13: A moment without free process ids killed idle servers

Found by a model-run test that lowered `RLIMIT_NPROC` for 1 s: 2 of 4 servers exited.

**Cause.** Each block was synced on a new thread, as in [core-7](core-7.md), and the library panics if one cannot start. Tokio does the same
for a blocking task when it has no blocking thread left, which happens after 10 idle seconds.

**Fix.** One lasting thread syncs the blocks. Each runtime of a server or mix runs an empty blocking task every 2 s, so it always has a thread
to queue work for. A relay uses a blocking thread only to store a change of the roster, and exits if none can start then.

**Cost.** One idle thread for each runtime, which wakes every 2 s.

**Test.** `a_stalled_writer_holds_one_thread_and_a_bounded_queue_that_shares_one_sync` in `block_writer.rs`.
