# exit-3: a restarted entry rejected every envelope for its late batch

**Found by** a model-run test of the mixes. The fix of [known-9](known-9.md) had caused it.

**How it showed.** With 4 s slots, the entry restarted between a reservation and its upload. The send ended `unknown`, and was not delivered.

**Cause.** The late batch's number, with its flag, went into the work's challenge. A reservation in memory skips that check, and the tests had a difficulty that any work meets.

**Fix.** The challenge has the slot's base number.

**Cost.** None.

**Test.** `restarted_entry_accepts_the_work_of_an_envelope_for_its_late_batch` in `qcf-mix`.
