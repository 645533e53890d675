# retest-201: without a thread's named first request, a revoked device's follow-ups were verified

**Found by** a model-run attempt to break [clients-201](clients-201.md), in three forms. The request was deleted before any follow-up (retest-201), or under 0dcaf61f (retest-202), or by the servers before the device registered (retest-204).

**Cause.** A thread with neither its first request nor a row for it counted as anonymous.

**Fix.** Once the network has any revocation, such a thread's follow-ups are unverified. Deleting an anonymous first request leaves a row that keeps the rest verified.

**Rejected.** A row for a named request that is deleted with its whole thread would outlast the deletion, and covers one form. A flag in each follow-up would come from the thief.

**Cost.** Genuine follow-ups of an anonymous thread get the warning too, on a device that lacks its first request.

**Test.** `a_thread_without_its_first_request_is_verified_only_if_that_is_known_to_be_anonymous` in the server's simulation.
