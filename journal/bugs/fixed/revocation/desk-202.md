# desk-202: a copy of a profile finished a discarded registration as "this profile"

**Found by** a model-run test of the fix of [desk-106](desk-106.md), on real processes.

**Cause.** A claim counted as the profile's own from its start, also after `--restart` had discarded it.

**Fix.** A claim that is discarded or replaced before the work of its notice is done is no longer its own. The first fix kept it from the start of that work, which a second test found (retest-203). The copy's notice then shows an unknown device.

**Limit.** A copy that finishes an ordinary registration which the owner finishes too, or whose notice she may have posted, or which she has not discarded when she reads its notice, is the same device, like a copy of the registered profile. A revocation cuts off both.

**Test.** `a_discarded_registration_that_a_copy_of_the_profile_finishes_is_foreign` in the server's simulation, and `discarded_claim_stays_the_profiles_own_only_if_its_notice_may_have_been_posted`.
