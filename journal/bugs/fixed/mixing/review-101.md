# review-101: 13 faulty servers restart a batch without end if one honest server has a slow uplink

**How it showed.** In a model's review of 0dcaf61f, with a simulation of 40 servers: 8 restarts in 90 s. A faulty author left its output with one honest attester, whose uplink had 10 Mbit/s.

**Cause.** A server reported an output as lost after one failed download, and a part timed out after 4 s even while its bytes were arriving.

## Fix

A part's timeout starts again while its peer is transferring, for up to 10 minutes. [Fragments](../../../decisions/bulk-pacing.md) make that visible on any link. A download also tells a timeout from a denial:

| The attesters | Report after |
|---|---|
| All deny the output, send wrong bytes or are disconnected | Three downloads in a row, or about 4 s |
| One times out | Five downloads in a row without a new slice, and one more in each later attempt, up to eight |

The review's test of 40 servers now finishes in 104 s without a restart.

**Cost.** A true loss restarts its batch about 4 s later. With a faulty attester that stays silent it took 138 s in the simulation. One that trickles can stretch each download to 10 minutes or more. Both need every honest attester to have lost the output as well.

**Not chosen.** The review's fixed threshold of seven downloads makes a silent attester cost 9 minutes, and still asks again for parts that are on their way.

**Tests.** `f_liars_restart_no_batch_whose_only_honest_holder_has_a_slow_uplink` saw a restart without the fix. `a_lost_output_restarts_its_batch_although_an_attester_never_answers` and `a_batch_whose_output_is_damaged_everywhere_starts_again` cover a true loss.
