# https-103: a proxy that closed one relay's CONNECT failed the whole operation

**Found by** a model-run test with Squid, which does that for a blocked destination. The client dialed the same relay 14 times in 12 s, and said that the proxy does not speak HTTP.

**Cause.** An end of the connection in place of an answer was the proxy's failure. That ends the race and demotes no relay, so each retry began with the same one.

**Fix.** It is now an error of its own, `ProxyClosedRequest`. The race repeats the dial later if another may have kept the proxy busy, and otherwise goes to the next relay.

**Wrong guess.** That it can simply count against the relay. A proxy that serves one connection at a time closes the others too, and all relays would be excluded while the first one stalls.

**Cost.** A proxy that closes everything gets a dial for each relay. **Tests.** `proxy_that_closes_the_request_for_one_relay_serves_the_next` and `proxy_that_closes_every_request_is_named_after_each_relay_was_tried`.
