# operator-1: the rule for stopping a removed mix lost sends

**Found by** a model-run test of the operator's tools. The three documented metrics were 0 while the removed exit's batch still waited at its entry.

**Cause.** No metric counted a slot whose key the exit had issued, whose answers the entry had not copied, or that was yet to be offered.

**Fix.** `is_drained` is the one sign. `pending_records` and `answered_slots` count the first two kinds as well, so a monitor that follows the earlier rule loses nothing that was accepted.

**Cost.** None measured or expected.

**Test.** `removed_exit_is_drained_only_once_the_envelopes_at_its_entry_have_their_answers`.
