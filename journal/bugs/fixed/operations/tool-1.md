# tool-1: `qcf status` showed a lost quorum as healthy

**Found by** a model's reading, as a lead, and repeated on real processes: two of four servers were paused after their first probes.

**How it showed.** After 14 s it printed "4 of 4 servers are active", and exited with 0, without any receipt.

**Cause.** The receipt probe needs a fresh checkpoint for its record. Failing to get one was treated like a network that takes no such record.

**Fix.** The servers that were active are then `stale`, with that error as the cause, and the command exits with 1.

**Cost.** None.

**Test.** `health_check_fails_if_the_quorum_or_the_link_is_lost_before_the_receipts` in `qcf-client`.
