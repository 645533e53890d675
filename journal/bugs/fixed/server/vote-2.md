# vote-2: A deleted journal was not detected in an epoch's first view

Found by a model-run test of the fix of [fence-1](fence-1.md). It is older than that fix.

**How it showed.** An outage began just after a change. A server whose `votes/` was then deleted did not mark itself, and signed a second block in view 1.

**Cause.** Only certificates of the current epoch counted as evidence, and it had none yet.

**Fix.** Until it has one, a fenced server compares the certificate that ended the previous epoch with that epoch's journal, which is kept.

**What remains.** A new member, or one whose vote that certificate lacks, has no such evidence ([known-11](known-11.md)).

**Cost.** Such a start reads the previous epoch's journal too.

**Test.** `a_deleted_journal_is_detected_before_an_epoch_has_a_certificate` in `tests/simulation/restore.rs`.
