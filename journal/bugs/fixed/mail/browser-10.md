# browser-10: behind a hung SMTP relay, mails outlasted `max_queue_time_ms`

**Found by** a model-run test with a relay that accepts connections and never greets.

**How it showed.** With `max_queue_time_ms` at 10,000, 12 of 20 mails were still pending after 150 s, and 8 left when the relay returned.

**Cause.** The age was checked only after an attempt. An attempt waited without a timeout for one of four connection slots, each held for 60 s.

**Fix.** The wait for a slot ends at `max_queue_time_ms`, and lasts 60 s at least, so that a value of 0 still means one attempt. A timeout around the whole delivery was rejected:
in a backlog, each mail would reach the relay just before its timeout and be cancelled there.

**Cost.** A backlog of over `max_queue_time_ms` in front of a slow relay now drops mails, which used to leave late.

**Tests.** `mails_expire_while_they_wait_for_a_relay_that_never_greets` in `qcf-mail`. `mails_wait_for_their_first_attempt_if_the_queue_time_is_zero` guards the minimum.
