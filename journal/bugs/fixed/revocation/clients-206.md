# clients-206: a follow-up that fills its record stayed unverified after a revocation

**Found by** a model-run test, in 2 of 102 follow-ups of 230 to 1,700 characters.

**Cause.** Only the tag of the answered reply proves the source of a thread that a revoked device knows. A note of 237 to 240 bytes leaves no room for those 4 bytes.

**Fix.** The tag gave way whenever that saved a record, also for a long text that compressed to those sizes. A text of over 240 bytes now always has the tag.

**Cost.** About 2% of the long follow-ups take a second record, or need a few characters cut.

**Limit.** A text of 240 bytes is promised one record. One of 237 to 240 bytes that does not compress to 236, which is no natural language, still goes without the tag. Its size must not depend on whether the recipient has revoked.

**Test.** `a_follow_up_that_fills_its_record_proves_its_source` was an expected failure.
