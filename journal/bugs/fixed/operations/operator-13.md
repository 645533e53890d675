# operator-13: The manual's last resorts for an outage did not work

Found by a model-run test of docs/operators/operations.md, "Beyond 13 faults". It is the same bug as [core-2](../server/core-2.md), which has the cause, the fix and the tests.
The manual's steps are unchanged, and now work without a restart of any other server.
