# restore-1: a restored server gave no stale read in an outage

**How it showed.** With all others down, a server with an old data directory answered no read, so a fetch failed instead of being stale.

**Cause.** A recovering server served only while it knew no later checkpoint or epoch. Its key directory was not restored, and showed one that no peer could supply.

**Fix.** A member also serves its last state once it has committed nothing for 10 round trips, unless it is copying a peer's state. That covers a later finalization, a later epoch, and two restored servers that ask each other for a summary again and again. Such a read gets no proof of freshness, so it is stale. The signing fence does not use this condition.

**Not chosen.** Serving whenever there is a state: during a long transfer in a healthy network, clients would wait for this server in vain.

**Cost.** A stalled server may answer for about a round trip before its transfer has found a summary.

**Test.** `servers_with_restored_data_answer_stale_reads_in_an_outage` in the simulation has four cases. The first was seen to fail without the fix, which ended that run.
