# ops-5: the upgrade's clock check could never report a wrong clock

**Found by** a model-run test of the upgrade from 0.2.0.

**How it showed.** Two of four clocks were 10 s ahead, which 0.2.0 tolerated. The new `qcf server check` exited with 0 on both, and the upgraded network nearly stopped.

**Cause.** The check needs a fresh checkpoint, and no relay has the new wire protocol before the restart. Every such failure was a warning. So it was in an outage, which wrong clocks can cause.

**Fix.** Without a checkpoint, the check reads `clock_offset_ms` from the running server's admin endpoint, which 0.2.0 has too, and applies the same limit.

**Cost.** None. With more than f wrong clocks, a right one fails the check too.

**Test.** The end of `server_whose_clock_keeps_it_from_voting_is_no_part_of_the_margin`.
