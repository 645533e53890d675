# A mix with a server's key replaced that server at every relay

**Found by** a model-run test of the operator's runbooks.

**Symptom.** Relays lost each server whose identity key a mix had too. The change that would remove the mix needs a relay, so it could fail as well.

**Cause.** A relay keeps its upstreams by key, and added the mixes last.

**Fix.** New changes with such a key are refused. For a configuration that has one already, the relay keeps the server and omits the mix, which then counts as a dead one.

**Cost.** Such a mix gets no sends until a change gives it its own key.

**Tests.** `mix_with_the_key_of_a_server_does_not_replace_that_server` in qcf-relay.
