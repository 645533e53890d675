# mix-1: an exit with little space accepted slots and refused their batches

**Found by** a model-run test of the mixes. With 64.5 MiB free it was `active` and confirmed every offer, and all sends of its slots expired.

**Cause.** A key needed 64 MiB free, and its batch 64 MiB plus its own size. Each role also counted only its own slots.

**Fix.** The entry states the room that it needs with each request for the key, and takes no reservation beyond the confirmed room. A mix promises room against the sum of both roles, and a batch needs only its own size.

Reserving the slot's pass limit needs no message, but takes 1.5 GB for each default slot, and 256 MB for each second of a local one. The first version kept all room on top of the 64 MiB, which made a mix `full` that could deliver. Another program that fills the disk after a promise can still lose a slot.

**Cost.** `ExitKey` has 4 more bytes. The exit learns how a slot's count of envelopes grows, in addition to the times of its offers, which it saw before. A burst of over 4,096 reservations within one round trip to the exit sends the rest to a later slot.

**Test.** `exit_with_little_space_delivers_what_it_has_accepted` and `exit_without_room_for_a_batch_is_full_and_its_slot_is_not_offered`.
