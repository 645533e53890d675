# clients-3: the sync after the end of a request was larger

**Found by** a model-run test of 0dcaf61f.

**How it showed.** The first read of a replaced random mailbox downloaded 90 to 170 minutes of records in place of 30. A watcher who counted bytes picked the profiles that had written, with an AUC of 0.89 to 1.00.

**Cause.** A read without a cursor started at the hour of the last check, and servers compare that time with expiries, which lie an hour after the slot. That margin was needed, because a request could name the new mailbox before its first read.

**Fix.** No request names a replaced mailbox before it has a cursor, so its first read may skip anything. It now starts where a cursor would be:

| Difference from a cursor | Remedy |
|---|---|
| The hour of margin | The read names the expiry of the last record that the profile downloaded from the old mailbox. Cover gives every mailbox records of each batch. |
| A start by time includes the chunk of the last old record, and a cursor at a multiple of 32 did not | Every sync starts one record before its cursor |
| The slots of a period's last hour share one expiry, and two periods are open in the next hour | A request that ends then is closed by the first sync after the period's closing |

**Wrong guess.** The last check plus an hour looked exact. It skips each batch whose slot had ended and which was still being mixed, and a relay can defer a sync into that interval.

**Cost.** A sync downloads one more record on average. A note that is queued at a replacement waits until the new mailbox's first read is stored. The profile has a new row, `last_expiry`, which needs no new format version.

**What remains** is [replacement-1](../../open/client/replacement-1.md).

**Tests.** `crates/qcf-client/src/tests/replacement.rs` gives a source and an old reader mailboxes of equal traffic, with seeded batch sizes and mixing times. It requires equal requests, times and response bytes in 16 syncs around a request's end, its deletion, and an end at a period's end. Its control starts at the hour, and is detected.
