# history-304: `devices --json` called an empty list complete before the first registration had finished

**Found by** a model-run test on real processes, once. The text output was right.

**Cause.** `has_all_devices` asked whether every mailbox with notices was checked, and such a profile has none.

**Fix.** It also needs the address's mailbox.

**Test.** `profile_without_a_registration_does_not_have_all_devices`, which was not run without the fix.
