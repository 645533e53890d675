# reshare-2: late complaints delayed each DKG by 13 grace periods

**Found by.** A model's review, against the claim that silent servers delay a reshare by two grace periods.

**Cause.** Each complaint restarted the wait for the receivers that are not ready. A faulty dealer gives only a faulty receiver an invalid share, and that one complains just before the wait ends. With 13 dealers and a grace
period of 60 s that is 14 minutes for each DKG. A change of the roster needs up to three, after the one that is running, so liars could delay their own removal by about an hour (computed).

**Fix.** Each complaint halves the next wait, down to 5 s. The 14 waits then take under 3 minutes. The first wait is as long as before.

**Cost.** After several complaints, a slow receiver misses the DKG sooner, and needs a repair.

**Set aside.** Barring a dealer from all DKGs of its roster. That needs more state, whose indexes a handover must reset, and leaves the first DKG as slow.

**Test.** `thirteen_late_complaints_delay_a_dkg_by_less_than_three_grace_periods`, on the ledger's state alone, was seen failing at 827 s.
