# privacy-8: messages of a period's last slot were dated an hour ahead

**Found by** a model-run test of privacy.

**How it showed.** With slots of 600 s, a message was dated 57 minutes after the fetch that listed it.

**Cause.** That slot's records belong to the next period. The lookup clamped the time to that period's start, found the wrong slot, and fell back to the rule of version 1.

**Fix.** `estimate_time_ms` first looks up the slot without the clamp.

**Cost.** None. A message that is stored already keeps its date.

**Tests.** `tests::thread_order::request_of_the_slot_that_ends_a_period_is_dated_at_that_slot` in `qcf-client`.
