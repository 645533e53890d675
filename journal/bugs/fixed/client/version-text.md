# version-text: relays of 0.3 made a send blame the device's connection

**How it showed.** Against a cluster of 0.3.0, `qcf send` waited 12 s and said "This device cannot reach the network: check its connection". Only the technical cause below that named the version, which O18 promises.

**Cause.** A relay of 0.3 refuses the ClientHello of ordinary HTTPS, so no greeting with a version arrives. The channel recognized that alert, but the transport passed it on as the text of an unavailable relay.

**Fix.** It is an error kind of its own, with the rule of an authenticated mismatch: it counts only if most relays give it, and then ends the call at once. A firewall can forge the alert, so the text says that too, and the client still tries the former relays first.

**Test.** `send_through_relays_of_release_0_3_names_the_side_that_must_upgrade`.
