# recheck-3: a proxy's failure beside a stalled dial was dropped

**Found by** a model-run test of the fix for [circuit-2](circuit-2.md), with a mock proxy.

It is the same bug as [upload-4](upload-4.md), which has its three cases, cause, fix, cost and tests.
