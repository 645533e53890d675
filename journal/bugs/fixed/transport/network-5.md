# A dead relay stretched a fetch in an outage to four minutes

**Found by** a model-run test of the whole network under faults.

**Symptom.** With all servers and one relay killed, a fetch failed after 39 to 57 s with 4 servers and 251 s with 40, while its message
said "within 12s".

**Cause.** That of [network-7](../separate-mixes/network-7.md). The dead relay's error replaced status 503, so the operation never saw the outage.
Each call then waited 6 s in a relay's queue again, and that wait counts against the timeout only in an outage.

**Fix.** The ranking of errors. The operation also knows of the outage from the 503 itself, once no other relay has been a remedy, and not only
from a call that has ended. A single isolated relay does not count, or the wait in an overloaded relay's queue would use up the timeout.

The same search found that a *paused* relay held every failed call for the 12 s of its handshake. A fetch then reached
only the servers that hedging adds, and could miss the few that were left. Now one call at a time waits for such a relay.
Skipping the relay altogether was rejected on paper: a slow, honest relay would never replace one that falsely reports an outage.

**Cost.** None. With a paused relay a stale fetch still took 15 s: see [network-9](network-9.md).

**Tests.** `combined_faults::fetch_in_an_outage_ends_in_time_and_blames_the_servers_although_a_relay_is_dead` and
`paused_relay_holds_one_call_at_most_in_an_outage` in qcf-relay.
