# third-5: `qcf outbox` hides the failed repeat of an upload (open)

**Found by** a model-run test of the fix for [reclient-4](bug-reclient-4.md), on c309305.

**How it shows.** Ctrl-C ends a send whose upload has stalled. `qcf outbox` gets its checkpoint, and fails to repeat the upload. It gives no warning, and names the time of the receipt.
That is after the slot's end, when no repeat can deliver the note. Another run in time, on a working link, gets the note accepted.

**Cause.** `repeat_upload` drops its error, and `run_turn` returns `RetryAt` instead of `Failed`.

**Why it is open.** No fix was tried before the release. `repeat_upload` also returns false for an entry that another call has ended, which must give no warning.

**Test.** `collection_returns_the_failure_of_a_repeated_upload` in `qcf-client` is expected to fail.
