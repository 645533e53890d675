# desk-203: a suspended revocation reported success beside a later device

**Found by** a model-run test of the fix of [revoke-resume-1](revoke-resume-1.md). The intruder registered while the command was suspended after its block.

**Cause.** The command printed "Every other device is revoked" whatever the notices showed that it had just read.

**Fix.** The command and the page say that only if the list of devices has no other current one. Otherwise `has_revoked_others` is false, and a warning says to revoke again.

**Test.** `page_leads_from_an_unknown_device_to_a_confirmed_revocation` checks the rule in the page. The command has none: a test would have to suspend the process within about a second, which a loaded machine can miss. The model-run script that found it does so, and passes.
