# browser-5: a stalling proxy got healthy servers blamed, and a paused one was called an HTTP proxy

**Found by** a model-run test with a SOCKS5 proxy whose connections all go silent after 2,500 or 4,000 bytes.

**How it showed.** `qcf send` said "Too few of the network's servers are working". With the proxy paused, the cause was "qcf cannot use an HTTP proxy".

**Cause.** A stalled circuit is replaced every 5 s. At the timeout, the newest connection was too new to be found silent, and so counted as a working link.
The dialer treated no answer like a wrong one.

**Fix.** Once an operation has abandoned a connection, another shows a working link only if it has outlived the silence timeout and lags by less than 2 s.
A proxy that gives no answer has its own message, which also allows for a server of another protocol.

**Cost.** If the servers fail and a circuit also stalls in the last seconds of a step, the error names the link.

**Tests.** `timeout_names_the_link_if_every_circuit_goes_silent` in `qcf-relay`, and `proxy_that_does_not_answer_is_reported_as_silent` in `qcf-net`.
