# peer-1: One failed read made a server erase its only share

Found by a model-run test of the fix of [ops-3](../operations/ops-3.md), which caused it. It was in no release.

**Cause.** A first pass found the intact share. The second read each file again, and erased a damaged one, without checking that the intact one was another.

**Fix.** The attempt that was found intact is never erased.

**Cost.** None.

**Test.** `share_that_becomes_unreadable_during_an_erasure_is_kept` in `qcf-ceremony`.
