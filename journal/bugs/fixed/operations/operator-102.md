# operator-102: `QcfInvalidProof` ends at a restart, and not when the faulty server leaves

**Found by** a model-run test.

**Cause.** The rule read a counter of the process.

**Fix.** It reads the new gauge `qcf_mixing_faulty_server_count`, which counts the servers of the roster in `mixing.faults`.

**Test.** `packaging/test_alerts.py` has a restarted witness, and one whose faulty peer has left.
