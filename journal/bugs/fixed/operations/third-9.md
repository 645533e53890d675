# third-9: the immediate request of rekeys-4 was skipped in half of the starts

**Found by** a model-run test of the fix for [rekeys-4](rekeys-4.md). Only 44 of 96 starts erased the share.

**Cause.** A round is skipped if the height has risen, and the replica publishes its stored height just after its start.

**Fix.** The immediate round does not compare heights.

**Cost.** None.

**Test.** No test fails without this fix. That of rekeys-4 repeats the start, because a busy host can miss the 2 s. The finder's script on real processes counts single starts: 20 of 20 erased the share with the fix.
