# clients-12: a profile was "complete up to" a time in the future

**Found by** a model-run test of 0dcaf61f.

**How it showed.** After a direct note whose last slot ended after midnight, the first sync reported `checked_time_ms` at that midnight, 50 minutes ahead.

**Cause.** An adoption stored the start of the request's polling window as a check, because the first read took its start from that field. A later request with an earlier window could so lose a reply too.

**Fix.** Only a checkpoint sets `checked_time_ms`. An unchecked mailbox starts at the earliest polling window of its requests. `read/start.rs` discards a stored check that is later than the latest checkpoint, or that is the start of a window and has no cursor.

**Cost.** `checked_time_ms` of an adopted mailbox is null until its first check.

**Test.** `adopted_mailbox_is_checked_only_up_to_its_latest_checkpoint`, for a new adoption and a stored one.
