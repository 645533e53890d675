# dial-1: paused relays stretched a fetch or send in an outage to 13.7 s

**Found by** a model-run test of the fix for [network-9](bug-network-9.md), which left it.

**How it showed.** Without a quorum, fetches and sends ended after 12.1 s with no relay paused, up to 12.8 s with one of three, and up to 13.7 s with two.

**Cause.** The second relay is dialed after 0.4 s, and the third after 0.8 s more. Connecting then succeeds, so those waits counted as link time, which extends the timeout.

**Fix.** If a later dial connects in less time than had passed before it started, the link did not cause that wait. It then counts against the timeout, up to 3 s.
All 48 commands of the same test then ended after 12.0 to 12.2 s, at a host load near 140.

**Cost.** A step whose first relays are paused has that much less time. A link whose handshake takes longer than the wait keeps all of it.

**Not changed.** Behind a proxy each dial has its own circuit, so a slow dial may be the link's doing, and its wait remains link time. A fourth paused relay exceeds the 3 s.

**Test.** `combined_faults::paused_relays_that_are_dialed_first_do_not_extend_the_timeout_of_a_fetch` in `qcf-relay`.
