# desk-102: a profile reported its own revocation as another device's

**Found by** a model-run test on real processes. A watch printed "Another device revoked this one" while the same profile did the work of its revoking notice.

**Cause.** Between the block and the new keys, the profile's old keys are revoked, and nothing recorded by whom.

**Fix.** A revoking call stores the generation that it will introduce before any server hears of it. `Completeness::is_revoked_by_this_profile` says whether the current one is among those, and the message then says to finish the revocation. A concurrent call on that profile ends as replaced, and no longer blames another device.

The error of a named send no longer says who has revoked the device (desk-204).

**Wrong guess.** Comparing with the unfinished attempt fails once that is cancelled or restarted, which is the usual way on after [revoke-resume-1](revoke-resume-1.md).

**Cost.** One row of 8 bytes for each revoking call. `key_status` stays `revoked`, because the profile does read nothing meanwhile.

**Test.** `an_unknown_device_keeps_its_warning_unless_this_profile_has_made_the_revocation` in the server's simulation.
