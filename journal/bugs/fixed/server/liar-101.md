# liar-101: a watcher who holds an upload reads from the public count whether it was a note

**Found by** a model-run test of 0dcaf61f. No client uploads into a slot in its last 24 s. A proxy without any key kept the upload until then, and read the slot's envelope count. It was right in 55 of 56 syncs.

**Cause.** Nothing bounded the age of an upload, so its carrier chose when it entered a block.

**Fix.** The upload names the time at which its server forwards it, and is dropped if it arrives later. Its slot depends on that time alone. [scheduled-upload](../../../decisions/scheduled-upload.md) has the options and the costs.

**Wrong guess.** That an expiry suffices. It only shortens the interval in which no other upload arrives.

**Tests.** `held_upload_enters_a_block_at_its_own_time_or_never`, in the simulation, and `slow_link_does_not_move_an_upload_to_a_slot_that_nobody_else_uses`. The audit has this observer.
