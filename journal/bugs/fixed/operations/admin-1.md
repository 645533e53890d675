# admin-1: an interrupted erasure left the share of an abandoned reshare

**Found by** a model-run test of the operator's tools. After a kill or a failed fsync during the erasure, `roster.key` stayed for good.

**Cause.** Files were erased in the directory's order, and an attempt without `terms` never counts as abandoned.

**Fix.** The consent goes first and the terms last. A directory that has only damaged terms is removed.

**Cost.** None measured or expected.

**Test.** `failed_erasure_of_an_expired_reshare_keeps_its_terms_for_the_next`.
Its first version made a file unwritable by running it. Until its exec, that child held the listener of a concurrent test, whose next `join` then failed once in CI.
It now uses a path that is too long.
