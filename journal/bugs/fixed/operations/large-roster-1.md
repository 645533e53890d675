# large-roster-1: above 51 servers, a seized server could stall its own removal

**Found by** a model's [comparison of the promises](../../../measurements/promises-0.4.md) (W6), by reading.

**Cause.** Such a roster has no room for dealings with proofs, so nobody can identify a false one. The ledger took the dealings of departing servers too, and one false dealing fails an attempt. In release 0.3 they took no part.

**Fix.** In such a roster, the attempts with odd numbers take no dealing of a departing server, if a quorum continues. These attempts need every member anyway, so the continuing servers are up.

| Option | Why not |
|---|---|
| Exclude them from every attempt | If f servers depart, one lost share among the others would leave no quorum of dealers |
| Exclude them in smaller rosters too | There a false dealing costs one grace period, and departing servers replace dead ones as dealers |

**What remains.** One Byzantine member of the new roster can stall the reshare, as in release 0.3.

**Test.** `departing_server_cannot_deal_in_every_other_attempt_of_a_roster_without_proofs` was seen failing without the fix. It checks the ledger's rule. No cluster of that size was run.
