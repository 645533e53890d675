# revocation-damaged-thread: damage in the inbox removed the warning from a forged request

**Found by** a model's review of [the check of follow-ups](revocation-follow-ups.md), by reading. No release had it.

**Cause.** The check reads all requests of the listed messages' threads. If one was damaged, it marked the follow-ups and took every other request as verified. That included a request that a revoked device had sealed under the secret of a thread's first, in any listed thread.

| Option | Verdict |
|---|---|
| Return the error | One damaged message would hide intact ones |
| Verify nothing in the listing | Safe, but it warns of genuine requests in intact threads, depending on what is listed with them |
| **After damage, read each thread by itself, and verify nothing in a damaged one** | Chosen. Only a damaged profile pays for the further reads |

**Limit.** The genuine first request of a damaged thread gets the warning too, since the damaged request's position is unknown.

**Test.** `damaged_request_verifies_nothing_in_its_thread_and_changes_no_other_thread`. Without the fix, both forged requests lost their warning, and the genuine follow-up of an intact thread got one.
