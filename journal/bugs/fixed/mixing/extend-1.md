# extend-1: a note whose period was deleted with its unfinished batch stays Accepted

**How it showed.** By reading. At most six periods are extended, and a seventh deletes the oldest with its unfinished batches. That takes over
seven months in which the batch never finishes: repeated outages of a month or more, or a lost key that the operators do not abandon. A sync
then saw the slot as finished, and a collection said "you are done".

**Cause.** The client took a finished slot or a deleted period as proof of the delivery. No header says that a batch was dropped.

**Fix.** The time says whether it can have been: `PendingReceipt::can_have_been_dropped`. If the first call that sees the slot finished is that
late, the entry becomes Unknown, and every sync lists a queued note in `possibly_lost_ids`. No request and no ledger rule changes.

A batch is dropped only with its period, so a sync reports nothing while the header of its terms retains that period. The first fix lacked this
check: after a long outage it made a delivered note Unknown, and erased what collects its receipt.

**Cost.** A sender who stays offline for seven to eight months after the acceptance is told Unknown, although her note has almost surely arrived.

**Why the loss itself stays.** It needs more than 13 faults for months. Keeping the period needs an unbounded header and unbounded key shares in
a registration. Deleting a later period in its place loses that period's accepted envelopes and notices, and readers take a missing later table
for an empty one. A ledger flag for dropped batches would remove the false reports, and needs a new format of the terms.

**Test.** `note_is_not_called_accepted_once_its_period_may_have_been_deleted_unfinished`, `late_sync_reports_no_note_whose_period_is_retained`.
