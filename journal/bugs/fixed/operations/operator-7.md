# operator-7: two wire protocols both said version 3

**Found by** a model-run test of the operator's tools. A rolling upgrade from 6ca69da to cf182ff stopped the network, and nothing named a mismatch.

**Cause.** Two commits changed messages and block validity without raising `WIRE_VERSION`.

**Fix.** Release 0.3.0 has version 4, so both earlier builds are told the version.

**Cost.** An upgrade to 0.3.0 is made by all operators together.

**Test.** The version checks of `qcf-channel` and `qcf-consensus`. No test can notice a change of the wire that leaves the number as it is, unless it changes a vector.
