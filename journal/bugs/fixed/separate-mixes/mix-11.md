# mix-11: an exit spent a slow uplink on repeated groups

**Found by** a model-run test of the mixes. At 2 Mbit/s, 29 MB of traffic saved 4,940 of 17,500 records.

**Cause.** That of [mix-2](mix-2.md).

**Fix.** That of mix-2.

**Cost.** That of mix-2.

**Test.** `release_is_saved_over_a_slow_uplink`.
