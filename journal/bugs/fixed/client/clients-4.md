# clients-4: beside a watch, a relay can defer every sync

**How it showed.** A model-run test of 0dcaf61f had 8 of 8 syncs deferred beside `qcf watch`, so the queued note never left.

**Cause.** The only memory of a deferral was an unfinished mailbox, which any download finishes.

**Fix.** A deferred sync stores a row that only a sync which has run deletes. No sync is deferred while it exists.

**Cost.** One more commit for a deferred sync and for the next, each while no connection is open. It is the same for every profile.

**Test.** `fetch_between_two_syncs_allows_no_second_deferral`.
