# clients-206: a follow-up that fills its record stays unverified after a revocation (open)

**Found by** a model-run test, in 2 of 102 follow-ups of 230 to 1,700 characters.

**Cause.** Only the tag of the answered reply proves the source of a thread that a revoked device knows. A note of 237 to 240 bytes leaves no room for those 4 bytes.

**Not tried yet.** Such a note could take a second record.

**Test.** `a_follow_up_that_fills_its_record_proves_its_source` is expected to fail.
