# client4-3: a temporary page ignored the proxy of a later profile

**Found by** a model-run test of the clients. It is [recheck-1](../client/recheck-1.md), whose file has the cause, the fix and the test.
