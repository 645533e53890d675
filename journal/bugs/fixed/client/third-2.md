# third-2: after a wipe, a waiting `qcf register` said that its codes were saved

**Found by** a model-run test on c309305.

**How it showed.** The command waited until its timeout, and then advised a repeat. That would create a new profile without the wiped one's passphrase or proxy.

**Cause.** The poll of the stored attempt ignored every error and relied on the next write to report it. Without a new code there is no write.

**Fix.** The poll returns the error of a removed profile, as a write does.

**Cost.** None. The poll runs once a second, so a wipe in the last second of the wait can still get the old advice.

**Test.** `command_that_waits_for_codes_reports_a_wipe`, which failed without the fix.
