# stored-3: a process that opened a profile during a wipe created a new one

**Found by** a model's reading of the fix for [tombstone-3](../page/tombstone-3.md), and repeated in the tests below.

**How it showed.** A temporary client created the directory again, if it vanished between the check for a profile and its opening.
A wipe while a command asked for the passphrase had the same effect: the command created an empty profile, without the old one's proxy, and exited with 0.

**Cause.** `Profile::open` creates a missing profile, and was called after the profile had been seen.

**Fix.** Both use `Profile::open_existing`, which creates nothing and fails with `Removed`. `Profile::open` does the same once it has seen the file.

**Cost.** None.

**Tests.** `temporary_client_creates_no_profile_during_a_wipe` and `wipe_during_the_prompt_for_the_passphrase_leaves_no_profile`. Both failed without the fix.
