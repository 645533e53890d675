# limits-2: during an outage, combiners send their slices to every peer again every 1.2 s

**How it showed.** In a model-run test of 0dcaf61f on real processes. Each remaining server sent 8 to 9 Mbit/s to each remaining peer for as long as the quorum was missing.

**Cause.** The mixer submits a waiting transaction every 1.2 s, and the pool gossiped every repeat that was 1 s old. The same held for hops, loss reports, the steps of both DKGs, and envelopes that a client repeats.

**Fix.** One rule, `PendingPool::is_repeat_due`, covers all of them: a repeat needs a commit since the last copy, and the interval doubles up to 32 s. For a [large transaction](limits-1.md) it applies to each peer that lacks it, from when the last copy left the queue. A server outside the roster has no pool, and sends a step once for each height. The script now measures 0.16 Mbit/s, against 0.14 in an outage without a batch.

A change that clients repeat is still broadcast once a second at most. It is paced if it is large, and stops when the clients do.

**Cost.** A payload whose gossip was lost in an outage is repeated only after the first block, unless its origin leads before that.

**Tests.** `a_slice_is_gossiped_once_during_an_outage_and_reaches_the_servers_that_return` counted 25 copies without the fix. `a_repeated_payload_is_gossiped_again_only_after_a_commit_and_at_doubling_intervals` pins the schedule.
