# transport-1: a shrinking round trip could make a timeout panic

**Found by** a model-run test of a lead.

**How it showed.** The link's transfer time fell from 3 s to 2 s in a unit test. Two callers subtract an earlier value from it, which panics if that is larger. No real process was seen to.

**Cause.** Silence within a response counts for up to 1 s plus two round trips, and a later ping can lower the round trip.

**Fix.** The limit uses the longest round trip since the last bytes. Both subtractions also saturate.

**Cost.** None.

**Test.** `transfer_time_does_not_decrease_with_the_round_trip` in `qcf-channel`.
