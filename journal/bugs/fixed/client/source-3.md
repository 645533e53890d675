# source-3: near 128 kbit/s, a sync often collected none of 16 due receipts

**Found by** a model-run test of the clients.

**How it showed.** Between 104 and 128 kbit/s, the first sync saved no request in 7 of 16 profiles.

**Cause.** The fix of [user-4](user-4.md) scaled the timeout only on a slow link. A link that just counted as fast got 3.5 s for 78 kB, and its 16 connections all missed that.

**Fix.** On a fast link, each further concurrent collection adds 450 ms: its size at the lowest rate that counts as fast.

**Cost.** A sync with 16 pending receipts waits up to 7 s longer for an entry that stalls.

**Test.** `tests::shared_link::sync_collects_every_due_receipt_on_a_link_that_just_counts_as_fast` in `qcf-client`.
