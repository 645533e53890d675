# refuse-1: honest servers refused notes and confirmed padding

**Found by** [a model's review](../../../measurements/sync-review.md), and shown by a model-run test of 0dcaf61f. With a full backlog, a passive proxy counted 8 to 10 uploads for a note and 1 for padding.

**Cause.** Only a note met the ledger's rules, and the client took a refused one to further servers. [sync-4](sync-4.md) had covered a server that lags.

**Fix.** The client uploads once. The server applies the rules to envelopes without proofs, so padding gets a note's verdict. Its terms name the slots with room, so with a full backlog every sync uploads padding and the note stays queued.

**Cost.** A short note waits while the backlog has room for fewer than five envelopes. [scheduled-upload](../../../decisions/scheduled-upload.md) has the rest.

**The same mistake elsewhere.** The repeat of a lost long note could meet a full later slot that the verdict did not cover. [queue-204](../client/queue-204.md) has the rule for repeats.

**Tests.** `note_stays_queued_while_the_backlog_is_full_and_needs_no_manifest`, `rules_that_refuse_a_note_leave_padding_unsettled_too` in the simulation, and `no_answer_changes_the_calls_of_a_sync_or_its_end`.
