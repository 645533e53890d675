# fence-2: Deleting the restore mark ended no outage if an earlier view was lost

Found by a model-run test of the fix of [core-2](core-2.md).

**How it showed.** The server marked itself again after each deletion, and its log kept recommending that step.

**Cause.** `votes/loss-height` did not say whether the server had had a mark or only a lost view. So any lost view that was not final had to cancel the waiver.

**Fix.** The file records the mark too. Deleting the mark is then a waiver by itself, and the server still signs nothing in a lost view. There is no cost.

**Test.** `deleting_the_mark_ends_an_outage_although_an_earlier_view_is_lost_and_not_final` in `tests/simulation/restore.rs`.
