# wipe-2: the second of two concurrent wipes said "No such file or directory"

**Found by** a model-run test of concurrent commands. It repeated in 27 of 30 pairs.

**Cause.** The second wipe waited for the first one's lock, and then listed a directory that was gone.

**Fix.** The error says that another process has wiped or moved the profile. It remains a failure, with exit code 1, because a moved profile still has its data.

**Cost.** None.

**Test.** `second_of_two_concurrent_wipes_names_the_other` in `qcf-client`.
