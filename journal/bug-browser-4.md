# browser-4: with one relay, a circuit that stalls before the handshake ends refuses the send (open)

**Found by** a model-run test of the fix for [known-13](bug-known-13-circuit.md), with a SOCKS5 proxy that stalls only its first connection.

**How it shows.** With a single working relay, a send is refused after 12 s (a stall in TLS) or 30 s (in `CONNECT`), although a new circuit would work. A fetch, restore or registration fails likewise. Three relays hide it.

**Cause.** `dial_candidates` hedges only to other relays, and the failed dial uses up the 12 s of retries.

**Left to try.** No fix was built. Once no relay is left to dial, dial a late one again, once in an operation. The calls of an operation share one running dial of each relay, so the pool has to replace that.

**Test.** `circuit_that_stalls_before_the_handshake_is_replaced_with_a_single_relay` in `qcf-relay` is expected to fail.
