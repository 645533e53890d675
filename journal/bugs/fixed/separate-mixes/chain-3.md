# chain-3: a blocked link to an exit was opened again by another slot's batch

**Found by** a failure of `entry_whose_link_passes_no_answers_takes_no_senders_until_it_does` in one full CI run. The fix of [chain-1](chain-1.md) had caused it.

**How it showed.** Within 10 s of both entries blocking their links, one made an offer, although no answers could pass. With the old rule restored, that test failed so in 5 of 8 runs, on two cores of a host at a load of 130 to 250.

**Cause.** Any transfer that moved a part after a failure unblocked the link. Traces of those runs show a later slot's batch failing on the shared connection and then passing, while the answers still do not.

**Fix.** The link counts the transfers that have failed and not moved since, and opens only when the last of them moves.

**Wrong guesses.** The first fix counted only the transfers that had failed for 30 s. The test passed 6 of 6 runs with it, but in one trace a batch passed after 38 s of failures. Had it been the first to count, it would have opened the link.
The test's proxy drops only at a full read of 8,192 bytes, which was suspected too. It passed no read over 6,401 bytes in those 14 runs, and a part of answers has up to 192 KiB.

**Cost.** If the last one ends without progress, the link stays blocked until it is idle and a probe passes. A blocked link that keeps failing now and then may open only once its backlog has moved.

**Test.** `link_stays_blocked_until_every_stalled_transfer_has_moved` and `transfer_that_has_blocked_the_link_does_not_open_it_while_another_fails` in `qcf-mix`.
Both were seen failing with the rule of chain-1 restored. With the first fix restored, the second fails and the first passes.
