# liar-103: a sync that was suspended beyond its slot blamed the storage

**Found by** a model-run test of 0dcaf61f, which stopped a sync between its commit and its upload. The note returned to the queue, with `delay: storage`.

**Cause.** A late commit and an ended slot had one result.

**Fix.** The upload records `network` when it finds that its slot is no longer the one that senders use. It costs nothing.

**Test.** `sync_that_sleeps_beyond_its_slot_does_not_blame_the_storage`.
