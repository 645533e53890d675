# route-1: a release did not finish at 256 kbit/s in both directions

**Found by** a model-run test of the fix of mix-11. After 180 s, 24 of 1,650 records were saved.

**Cause.** The least window of four attempts counted only their uploads. The receipts are 2.5 times as large, and must return within the same 6 s.

**Fix.** The least window is two attempts, and their timeout doubles with each timeout, up to 24 s, until one is fast. A server's refusal of a later attempt also shows that the link is not the cause of a timeout.

A least window of one would let a single such server do that.

**Cost.** After timeouts that nothing overtook, two servers that withhold their answers can hold both attempts for up to 24 s.

**Test.** `transfers_end_although_the_least_window_outlasts_the_first_timeout`.
