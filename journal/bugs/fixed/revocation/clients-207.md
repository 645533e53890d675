# clients-207: a profile that missed a whole entry verified forgeable follow-ups

**Found by** a model-run test on real processes, with a clock that skipped seven months.

**Cause.** A profile learned of its address's revocation only from a list that still had the entry.

**Fix.** A list shows how many entries have ended. If one did before the profile saw it, it may have been of her address or of a named sender, so every thread that the inbox holds by then is unverified.

**Cost.** A stranger's entry has that effect too. The device has then been offline for half a year, and can answer none of those requests.

**Test.** `entry_that_ended_unseen_leaves_no_earlier_thread_verified` in `qcf-client`.
