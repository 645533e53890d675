# evidence-2: no timeout interrupts the verification of evidence in `qcf status`

**Found by** [a model's review](../../../measurements/master-reshare-review.md), as the rest of [evidence-1](evidence-1.md).

**Cause.** The files of all reporters were verified one after the other on the task that also ran their timeouts. So liars delayed the command, and used up an honest reporter's time.

**Fix.** Each verification runs on a blocking thread, within its reporter's timeout.

**Limit.** The verifications of liars still compete for the cores. A longer `--probe-timeout-s` gives an honest reporter's file more time.

**Test.** `timeout_of_a_reporter_includes_the_verification`.
