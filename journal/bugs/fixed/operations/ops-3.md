# ops-3: An interrupted erasure left a zeroed `roster.key`

Found by a model-run test that cut the power during a handover, after two reshares for one roster version.

**How it showed.** The abandoned reshare's directory stayed, and `qcf server check` failed until the next reshare.

**Cause.** A damaged key file of the current version was always kept, since it may be the share. An erasure writes zeros first.

**Fix.** It is erased once another file holds the current keys without damage. The first version caused [peer-1](../server/peer-1.md).

**Cost.** None.

**Test.** `interrupted_erasure_of_an_abandoned_attempt_is_completed` in `qcf-ceremony`.
