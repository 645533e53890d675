# queue-206: a note that is shortened as advised is rejected as too slow

**How it showed.** A model-run test of the fix of [clients-5](clients-5.md) shortened a note after `slow_work`, and queued another. No release had it.

**Cause.** The count of syncs that lacked the work belonged to the draft's id, and outlasted the edit.

**Fix.** Queueing a draft resets its count.

**Cost.** None.

**Test.** `shortened_note_does_not_count_as_slow`.
