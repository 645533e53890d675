# sync-7: a large roster with a short round trip answered no upload

**Found by** a model's review of the fix of [sync-3](sync-3.md), by reading. No release had it.

**Cause.** An upload's timeout was 70 round trips, of which 20 were meant for the hold. The hold is 8 round trips for each server that may be faulty, and 2 s at most. So with 28 servers or more and a `round_trip_ms` below about 30, the hold outlasted the timeout, and every upload got `NoQuorum`. Up to 100 ms, it took part of the time that is meant for failed leaders.

**Fix.** The timeout is that of any other commit plus the longest hold, in milliseconds.

**Test.** `a_large_roster_with_a_short_round_trip_answers_an_upload`, in the simulation, failed without the fix.
