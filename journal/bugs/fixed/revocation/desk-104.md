# desk-104: after any revocation, a read with a time budget failed in an outage

**Found by** a model-run test on real processes.

**Cause.** Without a page, the client asked for the list only when the download had ended. In an outage that is at the deadline, and the timeout replaced the stale result.

**Fix.** A fetch reports each checkpoint with more revocations when it arrives, so the list is requested at once.

**Rejected.** A stale result without the list would report a checkpoint by which no device was judged. So a read still fails if no server gives the list in time.

**Wrong guess.** The first test read a mailbox with cover, whose page brought the list, and so passed without the fix. It now asserts that no record is downloaded.

**Test.** `a_fetch_of_an_empty_mailbox_with_a_time_budget_is_stale_in_an_outage_after_a_revocation` in the server's simulation.
