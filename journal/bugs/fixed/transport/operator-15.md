# A returning relay never followed changes while its removed servers ran

**Found by** a model-run test of the operator's runbooks.

**Symptom.** After all servers were replaced and left running, a relay with the founding's file stayed at epoch 0 for good.

**Cause.** It asked another relay only while it had connections to fewer than a quorum. Removed servers accept connections, and refused to give transitions.

**Fix.** A relay asks another every 5 s in any case. A server gives the transitions that it has verified also while it serves nothing else, which helps a network's only relay.

**Cost.** One handshake between relays every 5 s for each relay.

**Tests.** `roster::relay_whose_servers_withhold_a_change_gets_it_from_another_relay` in qcf-relay.
