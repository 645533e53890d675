# network-9: a paused relay stretched a fetch in an outage to 15 s

**Found by** the fix of [network-5](network-5.md), which left it.

**How it showed.** Without a quorum and with one relay paused, a fetch ended after 15 s instead of 12 s.

**Cause.** The operation leaves the relays that report the outage, waits 3 s for the paused one, and returns to them. Connecting then succeeds, so all of it counted as link time, which extends the timeout.

**Fix.** The wait for a replacement that does not connect counts against the timeout, up to 3 s.

**Cost.** Such a fetch has 9 s instead of 12 s for its stale result. For a paused relay that is dialed first, see [dial-1](../../open/transport/dial-1.md).

**Test.** `combined_faults::paused_relay_does_not_extend_the_timeout_of_a_fetch_in_an_outage` in `qcf-relay`.
