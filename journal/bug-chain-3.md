# chain-3: a blocked link to an exit was opened again by another slot's batch

**Found by** a failure of `entry_whose_link_passes_no_answers_takes_no_senders_until_it_does` in one full CI run. The fix of [chain-1](bug-chain-1.md) had caused it.

**How it showed.** Within 10 s of both entries blocking their links, one made an offer, although no answers could pass.

**Cause.** By reading; the run was not traced. Any transfer that moved a part after a failure unblocked the link. A later slot's batch can fail once on the shared connection and then pass, while the answers still do not.

**Fix.** The link counts the transfers that have failed for 30 s, and opens only when the last of them moves.

**Cost.** If the last one ends without progress, the link stays blocked until it is idle and a probe passes.

**Test.** `link_stays_blocked_until_every_stalled_transfer_has_moved` in `qcf-mix`.
