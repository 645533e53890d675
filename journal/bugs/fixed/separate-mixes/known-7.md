# known-7: nothing noticed an exit that dropped one mailbox's records

**Found by** a model's reading of the journal, which admitted it.

**Cause.** The entry discarded the keys of its cover's answers, because a reaction would tell the exit which of the dropped records were cover.

**Fix.** The entry keeps those keys in memory, and verifies the receipts after it has finished with the exit. A missing one raises a metric, an alert and a log line that names the exit. Nothing on the wire changes.

With the default mean of 4 cover records, a mailbox has none in 1.8% of the slots, so such an exit escapes one slot with that probability. An operator who acts on an alert tells the exit that at least one dropped record was cover.

**Cost.** The entry holds 2.4 kB for each cover record until the slot is answered, 20 MB by default, and verifies one certificate for each group that holds its cover.

**Test.** `entry_notices_an_exit_that_drops_the_records_of_one_mailbox`, and `entry_counts_a_batch_whose_cover_gets_no_receipts` on a cluster.
