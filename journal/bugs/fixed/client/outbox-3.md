# outbox-3: Ctrl-C during a wait for the profile's lock did not stop the note

**Found by** a model-run reading, and repeated on real processes.

**How it showed.** Another process held the lock when the work ended. The send ignored SIGINT until it had the lock, stored its envelope and reported `unknown`. The note arrived.

**Cause.** The transaction that stores the envelope could not be interrupted, and neither could its wait of up to 20 s. After a dropped future, as in the bindings, it also ran to its end.

**Fix.** Once it has the lock, the transaction signals the call through a channel. An interrupted or dropped call closes that channel, and the transaction then stores nothing. The send is `refused` at once, and its draft stays.

**Wrong guess.** The lead was first dismissed because `unknown` is true.

**Cost.** None.

**Test.** `tests::mixes::send_that_is_interrupted_during_a_wait_for_the_lock_stores_no_envelope` in `qcf-client`.
