# slot-2: the upgrade made a network with short slots refuse every send

**Found by** a model-run test of the upgrade from cf182ff. The fix of [known-9](known-9.md) had caused it.

**How it showed.** With 1 s slots and a pass limit of 200, 0.2.0 took 82 sends a slot. Afterwards every slot was full, and every proposal that kept the limit was refused.

**Cause.** A short slot kept room for four covers in place of two, whatever its limit. The exit would also have rejected a full batch that 0.2.0 had accepted.

**Fix.** A slot has a late batch only if its limit holds four covers and 16 sends, which new parameters must. Otherwise it waits for its reserved envelopes, as in 0.2.0.
The exit's limit for a first batch is that of 0.2.0 again. A proposal may keep a low limit unless it needs more room.

**Set aside.** Deciding at the slot's end, by the number of envelopes, keeps the whole capacity. But a restarted entry does not know its reservations, and a paying client could delay slots on every network.

**Cost.** Until such a network raises its limit, an unused reservation delays a slot by up to 10 s. One whose limit is just above the minimum takes fewer sends than with 0.2.0: 16 in place of 134 at a limit of 252.

**Test.** `slot_whose_pass_limit_holds_only_two_covers_waits_for_a_reserved_envelope` and `exit_takes_the_full_batch_of_an_entry_that_kept_no_room_for_a_late_one` in `qcf-mix`, and that of [runbook-2](../operations/runbook-2.md).
