# clients-1 (history-101): a saved reply was never read, and the fetch was complete

**Found by** two model-run tests of 0dcaf61f.

**How it showed.** A source sent a note of four records whose last slot lay in the next period, and then synced for the first time. A second, short note named the same mailbox, and was answered in the current period. She never read that period. Until it ended, each of her syncs was stale.

**Cause.** The first sync adopted the first request's subscription, which began at the period of its last record. No later request lowered that.

**Fix.** Two rules, which [subscription-starts](../../../decisions/subscription-starts.md) explains:

- A request names the random mailbox only once a check has fixed where it is read, in a period that has begun. So every later reply lies behind that start. A check that finds the first period in the future moves it to the current one.
- `read/start.rs` derives the start from the open requests in every plan, commit and status. A profile of 0dcaf61f therefore reads the skipped period, or warns that it was deleted. It cannot do so for a request that 0dcaf61f has already closed.

**Cost.** A direct send between an adoption and its first check gets a mailbox of its own.

**Wrong guesses.** The first workloads of the two simulation tests passed without the fixes: no long note crossed the end, and a step of the clocks deleted no period. Requiring a cursor failed an existing test under a clock that was wrong by a period, because that first read leaves none. Lowering the period in `open_request` looked sufficient. It leaves the stored profiles wrong, and a download that is running would still count as a check.

**Tests.** `reply_in_the_period_before_that_of_the_adopted_request_is_read` and `stored_subscription_that_skipped_a_period_reads_it_or_warns`. `every_message_of_a_period_end_is_listed_or_warned_of` runs real clients and replicas through seeded period ends.
