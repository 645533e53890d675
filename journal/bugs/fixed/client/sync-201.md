# sync-201: a budget of 10 s on a long route left no time for a note's work

**Found by** a model-run test of [the scheduled upload](../../../decisions/scheduled-upload.md). No release had it. At a round trip of 700 ms, every sync lasted its whole budget and reported `work`.

**Cause.** The upload's least duration was 3.2 s and two round trips, which overrode the rule that it takes half of the remaining time. The work comes after the close.

**Fix.** That least duration is 2.4 s and one round trip.

**Rejected.** Working during the hold. The client's pings and its close would then show a busy processor, which only a queued note causes.

**Cost that remains.** The connection still closes 1.5 to 2.5 s later than in 0dcaf61f, and a fixed budget has that much less time for work.

**Test.** `budget_of_10_s_leaves_time_for_the_work_on_a_long_route`.
