# limits-5: a server with a full disk deletes no expired envelopes

**How it showed.** In a model-run test, each start of such a server exited again, although its expired envelopes took four times the space that it asked for.

**Cause.** The deletion without a snapshot knew only periods.

**Fix.** It also takes the expiry cutoff of the latest checkpoint, on a full disk and before a state transfer. The mark `expired-before-MS` tells the next start that those tables are not damaged. A snapshot does not store that cutoff, so the mark stays until one has reached it.

In a rerun with 2.2 MB of envelopes, the first start deleted them and the second became active.

**Not covered.** Obsolete outputs in `mixing/` stay until the server has caught up, since a checkpoint does not name the unfinished batches.

**Test.** `a_full_disk_deletes_expired_envelopes_and_the_mark_outlasts_an_earlier_snapshot`.
