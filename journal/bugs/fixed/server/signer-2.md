# signer-2: a read error could waive the detection of a restore

**Found by** a model's reading, and shown by a model-run test on real processes.

**How it showed.** In an outage, a server got an old copy of its journal without a mark. It ran once without keys and with a damaged file in the follower's journal, or once with an
unreadable resolved restore mark. In the next run it logged that "the restore mark or the lost views were deleted", and voted.

**Cause.** Both runs saved `votes/loss-height`. The next run had no lost view and no pending mark, and took that for the operator's last resort.

**Fix.** An engine without a signer reports no lost view. A marked loss height waives nothing while a resolved mark exists.

**Cost.** None.

**Tests.** `a_lost_view_of_a_run_without_keys_waives_no_restore` and `a_run_that_cannot_read_a_resolved_mark_waives_no_restore` in the simulation. Both were seen to fail without the fix.
