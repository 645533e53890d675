# rekeys-3: `server check` failed for `rosters/lost+found`

**Found by** a model-run test of the fix for [signer-3](signer-3.md), of which it was a regression.

**Cause.** If `rosters` is a volume of its own, that directory belongs to root. The check required that the server can erase it, which it never does.

**Fix.** The check skips it, as that of the permissions does.

**Cost.** None.

**Test.** `recovery_directory_of_a_volume_is_not_checked`, seen to fail without the fix.
