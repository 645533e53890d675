# clients-202: a second restore dropped the warning of a deleted period

**Found by** a model-run test of the code after 0dcaf61f.

**How it showed.** A device had restored two requests that share a mailbox, and did not fetch until their period was deleted. A second restore found a third request. The next fetch was complete, without the replies and without a warning.

**Cause.** A request that joins a shared mailbox makes its subscription start anew. That forgot which periods the old one had not read, and the restore warned only from the new request's period.

**Fix.** A restore first applies its checkpoint to the existing subscriptions, as a fetch does, so each warns of its own unread periods. The restore itself warns only for requests that were not open.

**Cost.** A restore can make other mailboxes due, since the profile now keeps its time.

**Test.** `second_restore_warns_of_a_deleted_period_exactly_if_it_was_not_read`.
