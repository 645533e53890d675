# signer-6: the share of an abandoned reshare stays if its `terms` file is damaged (open)

**Found by** a model-run review of the key directory. After more damage than one flipped bit in `rosters/VERSION-ID/terms`, neither the proposal's expiry nor another change of the parameters erases `roster.key`. The next handover does.

**Cause.** Only that file holds the reshare's epoch and expiry, and `Attempt::load_terms` returns `None` for a damaged one.

**Why it is open.** The other members may still hand over to that roster, so an erasure at once could destroy a share that becomes current. A fix needs a second record of the terms.

**Cost.** One valid share of an abandoned roster stays on that disk. `qcf server check` names the damaged file. Once the proposal has expired without applying, a completed reshare erases it.

**Test.** `abandoned_reshare_with_damaged_terms_is_erased`, which is expected to fail.
