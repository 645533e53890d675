# A dead relay got the blame for a server outage

**Found by** a model-run test of the whole network under faults.

**Symptom.** Without a quorum and with a relay killed, 3 of 8 sends said "no relay is available" although a relay answered. `qcf outbox`
skips its collections after a link failure, so it left a waiting receipt uncollected as often.

**Cause and fix.** Those of [network-7](../separate-mixes/network-7.md): a call is a link failure only if no relay answered it.

**Cost.** That of network-7.

**Tests.** Both tests of a dead relay in qcf-relay's `combined_faults` check the blame. On real processes, 0 of 24 sends and outboxes failed.
