# handover-key-1: a pending handover holds back new mixing keys

**Found by** a model's reading.

**Cause.** The reshare to a pending roster always came first. If too few of that roster took part, it timed out and started again for as long as someone submitted the change, and the latest key took sends beyond its hour.

**Fix.** From header version 2, a due key takes turns with a reshare that has timed out. [Repairs still wait](../../open/mixing/handover-repair-1.md).

**Cost.** Such a handover has one more key to reshare after each hour.

**Test.** `due_key_takes_turns_with_a_reshare_that_times_out`.
