# A repair of a key stalled every later batch

**Symptom.** One server loses its shares of a mixing key. After the repair, no batch finishes any more, although blocks continue and all servers are
`active`. Accepted sends stay undelivered until the servers restart. Any one server can request a repair, so one liar could cause it.

**Cause.** Two changes that were each correct alone. A repair applies in the block that finishes a batch, because no batch is being decrypted then.
But the next four batches are decrypted ahead, and each such step had copied the key set and loaded its shares when it began. A step ended only when its
`HopId` changed. Every server therefore kept combining with the old shares, and blocks refused those certificates for good.

**How it was found.** By reading both changes, and then with a test. The first version of the promise check's scenario `keys` could not show it, since it
restarted all servers after each loss of shares, which drops the steps. It then showed on 7 real processes with slots of 1,200 s: a server that had been down
during a replacement came back, and three batches stayed at `decrypting` until the servers restarted.

**Fix.** A decryption ends, and starts again, when the share number of its key changes. A hop uses no share, and keeps running.

| Option | Why not |
|---|---|
| Apply a repair only while no batch of the key is shuffled | With short slots that is never the case, so the repair would never apply |
| Restart the batch | It repeats 14 hops for nothing, and changes the agreed state for a local matter |

**Test.** `a_repair_that_applies_between_two_shuffled_batches_stalls_neither` was seen failing without the fix: batches were still unfinished after 120 s.
