# core-5: A lagging server filled its disk with expired periods

Found by a model-run test with a disk of 1.3 times the normal peak. A server that had been stopped for three periods exited with "the
disk is full" at every start.

**Cause.** Only a snapshot deleted periods, and a state transfer takes it at its end. Until then the disk held the expired periods and
the new ones.

**Fix.** The transfer deletes what has expired at its verified summary before it copies anything. The server's own snapshot still describes
those periods, so `Store::delete_periods` leaves a mark, and a start does not take the missing files for damage. It restores the old state
from the snapshot alone, and answers `unavailable` for the deleted logs. If the replay index is damaged too, it cannot, and transfers. A summary
with a period that the store has deleted is skipped.

Publishing a snapshot without the replica's state was set aside: a restart would forget its height, and a full disk cannot write one
([known-10](known-10.md)). There is no cost.

**Tests.** `a_lagging_server_deletes_its_expired_periods_before_it_copies_new_ones` in the simulation, and
`a_full_disk_deletes_periods_and_opens_after_a_power_loss_at_any_step` in `qcf-store`.
