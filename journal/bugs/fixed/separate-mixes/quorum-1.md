# quorum-1: a restarted exit that reached f + 1 gateways never used its stored key

**Found by** a model-run test with four servers. A firewall let an exit reach two gateways, one of those servers was cut off from its peers, and the exit was restarted.

**How it showed.** The exit stayed `active` and delivered later slots. Two accepted sends of the slot whose key it had stored ended `unknown`, and were in no log.

**Cause.** A key from disk opens no batch until f + 1 servers agree on the slot's pass count. Beside f faulty servers that takes 2f + 1 gateways, but an exit counts as blocked only with f or fewer.

**Fix.** A server that names no count directly for 5 s is also asked through a relay. The answer is sealed by that server, and counts only if the roster has not changed meanwhile. The same test then saved all three sends.

**Set aside on paper.** Confirming no key until it is resolved: that saves no send from before the restart.

**Cost.** Until a key is resolved, one request through a relay every 5 s for each server that has not answered.

**Test.** `restarted_exit_that_reaches_few_gateways_releases_the_slot_of_its_stored_key` in `qcf`'s end-to-end tests.
