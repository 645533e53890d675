# register-race-1: an ordinary registration could undo a revoking one on the same profile

**Found by** two model-run tests, by reading.

**Cause.** The last two steps of a registration did not look at the profile again. A call that was suspended before them replaced a later revoking registration with its own revoked one. One that finished just after a revoking call had started deleted that call's attempt.

**Fix.** The commit refuses a registration that the stored list revokes, and the deletion spares another call's attempt.

**Tests.** `registration_that_is_revoked_before_its_last_commit_replaces_no_other` and `finished_registration_keeps_the_revoking_attempt_that_has_replaced_its_own` in `qcf-client`.
