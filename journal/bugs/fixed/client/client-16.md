# client-16: a thread of a period's last hour was out of order

**Found by** a model-run test of the client.

**How it showed.** The reporter saw a follow-up before the reply that it answered.

**Cause.** All records of that hour have one expiry, and so one time. A follow-up does not name the reply that it answers.

**Fix.** Received messages are ordered by their position in the log. For a message of that hour, the profile stores the last note that it had sent in the thread, and places the message after it. Restored requests keep the order of their backups in the log.
Placing each reply directly after its request needs no stored row, and is wrong for a reporter who always answers the first tip. It remains the rule after a restore, where nothing else is known.
Two notes that crossed within that hour appear in the order in which the profile saw them: no record holds the true one.

**Cost.** One small row for each reply or follow-up of that hour.

**Tests.** `tests::thread_order::thread_of_the_last_hour_is_in_order_on_both_sides_and_after_a_restore` in `qcf-client`.
