# reserver-401: the fix of operator-103 kept a server with an unreadable file of mixing shares from starting

**Found by** a model-run attempt to break that fix, on real processes. No release had it.

**Cause.** The start repairs every file that `server check` lists, and exits at an error. The shares of the mixing keys had joined that list.

**Fix.** The start logs an error of those files and goes on, since the other servers replace them. `server check` still fails.

**Test.** `unreadable_shares_of_a_mixing_key_fail_the_check_and_not_the_start` was seen failing without the fix.
