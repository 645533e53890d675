# A silent circuit to the only relay refused a send

**Found by** a model-run test through a SOCKS5 proxy.

**Symptom.** With one relay, a circuit that went silent after the handshake got the send refused after 12 s, although a new circuit worked.

**Cause.** A silent connection was only ever replaced by one to another relay, or after it had closed, which takes 15 s behind a proxy.

**Fix.** Behind a proxy, a stalled connection is abandoned, and its relay stays a candidate, last in the order. A new connection has new credentials, and so a new circuit. A call to a
mix has a timeout of about 3 s, which a circuit may exceed, so the send connects before that timeout starts.

**Cost.** A paused relay gets one more connection from each waiting operation.

**Tests.** `stalling::circuit_to_the_only_relay_that_goes_silent_is_replaced` in qcf-relay, through `fast-socks5`. Tor itself was not tried.
