# letter-3: mail to an intake stalled the server's clients

**Found by** a model-run test, as a lead. Repeated on real processes: four servers on two cores of a busy host, and 32 connections that replay one costly signed mail to one intake.

**How it showed.** A request to that server's admin port, which runs on the client threads, took 1,030 ms at the median and up to 3.2 s, against 4 ms without the mail.

**Cause.** An intake verified mail on the threads that serve sends and fetches. Only an email from a client went to the thread for slow requests.

**Fix.** An intake has such a thread of its own. It is not the gateway's, so mail does not fill the queue of `RedeemEmail` and `SubmitChange`. The same request then took 5 ms, and 38 ms at most.

**Cost.** One more thread. An intake verifies on one core instead of up to eight, so a smaller flood fills it. A DNS lookup can then time out in the queue, and the mail gets the temporary 451,
as some of the replays did under a key that is never cached. An honest mail took 7.4 s instead of 5.3 s, in one run each.

**Test.** `intake_verifies_no_mail_on_the_thread_of_its_session` in `qcf-server`'s registration tests.
