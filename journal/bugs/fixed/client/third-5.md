# third-5: `qcf outbox` hid the failed repeat of an upload

**Found by** a model-run test of the fix for [reclient-4](reclient-4.md), on c309305.

**How it showed.** Ctrl-C ends a send whose upload has stalled. `qcf outbox` gets its checkpoint, and fails to repeat the upload. It gives no warning, and names the time of the receipt.
That is after the slot's end, when no repeat can deliver the note. Another run in time, on a working link, gets the note accepted.

**Cause.** `repeat_upload` dropped its error, and `run_turn` returned `RetryAt` instead of `Failed`.

**Fix.** It returns the error, so the command warns and advises another run. An entry that another call has ended gives no warning. Requests and their times are unchanged.

**Cost.** None.

**Test.** `collection_returns_the_failure_of_a_repeated_upload` in `qcf-client`, seen to fail without the fix.
