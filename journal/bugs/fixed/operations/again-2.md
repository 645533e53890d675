# again-2: in an outage, `server check` said that a wrong clock had no skew

**Found by** a model-run test of the fix for [ops-5](ops-5.md), which had caused it.

**How it showed.** For a clock that was 600 s ahead, the warning said "the running server reports no skew".

**Cause.** A server reports an offset of 0 until more than f peers have answered.

**Fix.** The running server's offset can only fail the check. Otherwise the warning says that the clock was not checked.

**Cost.** Before a new wire protocol starts, a right clock gets that warning too.

**Test.** The end of `server_whose_clock_keeps_it_from_voting_is_no_part_of_the_margin`.
