# links-202: one slow peer stalls `server export-batch`

**How it showed.** In a model-run test of the fix of [review-101](../mixing/review-101.md). With one holder at 100 kbit/s, an export had not ended after 90 s. No release had it.

**Cause.** A part's timeout now restarts while its peer is transferring, and an export asks one peer after the other. The same mistake was in the download of an output: a peer that trickled kept the round open for 10 minutes, in which an honest source that had failed once was not asked again.

**Fix.** An export gives a peer 4 s for each MiB, plus 4 s. A download asks its failed sources again after two timeouts.

**Cost.** That export takes 35 s, against 7 s with 0dcaf61f.

**Tests.** The script now exits with 0. `a_failed_source_can_be_asked_again_while_another_trickles` covers the schedule, but not the timer that calls it.
