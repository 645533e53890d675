# reclient-5: a wipe during the wait for `--passphrase-file` led to a new profile without the proxy

**Found by** a model-run test of the fix for [stored-3](stored-3.md), on f62022d.

**How it showed.** `qcf send` waited for a pipe while `qcf wipe` ran. It then created a profile, also with `--temporary`, and sent directly.

**Cause.** The command checked whether the profile exists only after it had read the passphrase.

**Fix.** It checks before, and then opens a profile that existed with `open_existing`.

**Cost.** None.

**Test.** `wipe_during_the_wait_for_the_passphrase_file_leaves_no_profile`, which failed without the fix.
