# growth-301: a named note that grows to two records after a renewal is sent without a confirmation

**How it showed.** By a model's reading, and then in the simulation with a longer certificate.

**Cause.** A sync allowed several records for every queued note. The servers' public log shows them, so a user must confirm them.

**Fix.** Queueing stores the number of records. A sync rejects a note that had one and needs more, and every sync reports that until she queues it again.

**Cost.** Such a note waits for its user. One that an earlier build has queued has no number, and leaves as before.

**Test.** `named_note_that_a_renewal_makes_longer_needs_a_new_confirmation`.
