# desk-202: a copy of a profile finished a discarded registration as "this profile"

**Found by** a model-run test of the fix of [desk-106](desk-106.md), on real processes.

**Cause.** A claim counted as the profile's own from its start, also after `--restart` had discarded it.

**Fix.** A claim that is discarded or replaced before the profile has begun its notice is no longer its own. The copy's notice then shows an unknown device.

**Limit.** A copy that finishes an ordinary registration which the owner finishes too, or which she has not discarded when she reads its notice, is the same device, like a copy of the registered profile. A revocation cuts off both.

**Test.** `a_discarded_registration_that_a_copy_of_the_profile_finishes_is_foreign` in the server's simulation.
