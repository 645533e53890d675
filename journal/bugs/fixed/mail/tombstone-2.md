# tombstone-2: of two registrations that started together, one failed as discarded

**Found by.** A model-run test of the clients, on 679d595. It was a regression of the fix of browser-7.

**How it showed.** Of two `qcf register` on one profile, neither with `--restart`, one exited with 1 in 3 of 5 rounds.

**Cause.** A call looked for an attempt in one transaction and stored its own in a later one. The second call overwrote the first's attempt.

**Fix.** `Attempt::select_or_insert` does both in one transaction, with the deletion of a restart and the device key.

**Cost.** A call that resumes also reads the list of devices.

**Test.** `calls_that_start_together_discard_no_attempt`, for one address and for two.
