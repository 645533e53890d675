# history-106: an extended period was deleted unread, without a warning

**Found by** a model-run test of 0dcaf61f, which checked a recorded history.

**How it showed.** A reporter registered for the first time after an outage, and got the key of the period that it had extended. The servers deleted that period before her first fetch, which was complete.

**Cause.** A subscription warned only from the period before that of the registration, on the assumption that earlier ones had outlived their retention.

**Fix.** `read/start.rs` makes the own mailbox and a new desk's warn of every period that they have open, which is every unread period with a key. The one exception is the period that the schedule still retained for its last three minutes at the registration, unless a checkpoint has shown it extended. The rule applies to stored subscriptions too.

**Limits.** A profile that 0dcaf61f has already moved past such a period has no trace of it. A period whose extension begins in those three minutes gets no warning if the profile sees no checkpoint until its deletion.

**Cost.** A device that registers in those three minutes, and again before it has ever fetched, gets a warning for that period.

**Tests.** `every_request_of_an_extended_period_is_listed_or_warned_of` with real clients and replicas, and `stored_subscription_warns_of_an_extended_period_whose_key_it_has`.
