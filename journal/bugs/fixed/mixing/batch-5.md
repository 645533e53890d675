# batch-5: no receipt for 6.1 s with at most f faulty servers

**How it showed.** The promise check's `short` (4 servers, slots of 1 s, a debug build of dec93139) violated P6 once on an idle machine: no receipt for 6.06 s, with a limit of 3 s.
Registrations paused for 1.1 s at most, so blocks continued. The gap began about 14 s after the last fault.

**Evidence.** That run's record was not kept. Four new runs of 41c52674 passed, on a busy machine, and showed this:

- The workload starts its last send 8.5 s after the last fault, and that send ends about 13.5 s after it. So the gap began where the last ordinary send ends, and one late send was enough for it.
- One run had such a send. It started at 3.0 s and ended at 14.4 s, while those from 2.8 s and 3.3 s ended at 8.5 s and 8.8 s. It sent no more bytes than a send without a hedge. It had been told at its acceptance
  that it would be delivered at about 13 s. So the client had chosen a slot 6 s later than its neighbours, and the servers delivered that slot in time.

**Cause.** A slot must stay open for 30 round trips after the upload starts. The client computed that as a hedging delay, which is tripled under congestion: 9 s in place of 3 s.
One timer that fires 100 ms late, or one report of a relay, marks an operation as congested. When a relay begins to report congestion, all of its senders skip 6 s of slots together.
What marked that one operation is not known. With slots of 18 s or more, half of the slot's length is the larger lead, so the default settings were not affected.

**Fix.** The lead no longer depends on that mark, which is what docs/reference/sending.md already said. It is still three times the duration of the call for the terms, which measures real congestion.

**Cost.** With short slots and congestion, an upload has time for two hedge rounds in place of three, unless its terms were slow too.

**Wrong guesses.** Two timeouts of the mixer's turns would have fitted the 6 s, and so would a lull among the counted sends. The rule was right, and is unchanged.

**What remains.** A call for the terms that waits through an outage still puts its slot three times that wait later. Such a send began in the outage, so P6 does not cover it.

**Test.** `congestion_does_not_postpone_the_slot_of_a_send_whose_terms_came_in_time` in `qcf-client`. Without the fix it selected a slot 6 s later.
