# held-301: a revoked device dropped its untried records without a warning when the entry ended

**Found by** a model's reading, and reproduced in a test of the profile.

**Cause.** A revoked device holds its pages until it registers again. If it never did, the end of the entry after seven months released them too. They were tried with its old keys, and counted as read.

**Fix.** The pages enter the queue only under a registration that the address's last generation does not revoke. Otherwise each of their periods gets the warning of a deleted one, which it is by then.

**Test.** `held_pages_get_a_warning_when_the_revocation_ends_without_a_registration` was seen failing without the fix.
