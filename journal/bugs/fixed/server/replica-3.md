# replica-3: A slow disk filled the block writer's queue with stale blocks

Found by a model-run test of the fix of [core-7](core-7.md), which caused it.

**How it showed.** With syncs of 300 ms a server was `recovering` in half of the samples, and another server's crash stalled the network for 6 s instead
of 2.5 s.

**Cause.** The new thread synced each block by itself, where the threads before had shared a sync. Once a sync took longer than a view, the current block
always waited behind 8 of past views. A full queue also counted as a stalled disk.

**Fix.** The thread appends all waiting blocks and syncs once. The disk counts as stalled when one such write has taken 5 s. There is no cost.

**Test.** `a_stalled_writer_holds_one_thread_and_a_bounded_queue_that_shares_one_sync` in `block_writer.rs`.
