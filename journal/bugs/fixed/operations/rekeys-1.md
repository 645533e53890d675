# rekeys-1: two simultaneous joins left two consents

**Found by** a model-run test of the fix for [operator4-5](operator4-5.md). Two joins of completed reshares, started at once on one server, left two consents in 14 of 100 rounds.

**Cause.** Each withdrew the other's consent before either had stored its own.

**Fix.** Both steps hold the key directory's lock.

**Cost.** None.

**Test.** `join_stores_its_consent_only_with_the_lock_of_the_key_directory`, seen to fail without the fix.
