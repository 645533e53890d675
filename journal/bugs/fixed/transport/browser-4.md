# browser-4: with one relay, a circuit that stalled before the handshake ended refused the send

**Found by** a model-run test of the fix for [known-13](known-13-circuit.md), with a SOCKS5 proxy that stalls only its first connection.

**How it showed.** With a single working relay, a send was refused after 12 s (a stall in TLS) or 30 s (in `CONNECT`), although a new circuit would have worked. A fetch, restore or registration failed likewise. Three relays hid it.

**Cause.** `dial_candidates` hedged only to other relays, and the failed dial used up the 12 s of retries.

**Fix.** Behind a proxy, if the one dial that is left is late, its relay is dialed on a new circuit too, and the first connection wins. That happens once in an operation, within 30 s of the first dial,
and not after a wait notice. Concurrent calls share the second dial.

**Cost.** A paused or slow last relay gets one more connection from an operation. If both dials stall, the failure comes later by the delay between them, which is 2 to 8 s with one relay and a proxy that connects at once or never.

**Tests.** `circuit_that_stalls_before_the_handshake_is_replaced_with_a_single_relay` and `concurrent_calls_dial_a_relay_that_never_greets_on_two_circuits_in_all` in `qcf-relay`.
