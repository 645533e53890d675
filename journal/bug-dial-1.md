# dial-1: paused relays stretched a fetch or send in an outage to 13.7 s

**Found by** a model-run test of the fix for [network-9](bug-network-9.md), which left it.

**How it showed.** Without a quorum, fetches and sends ended after 12.1 s with no relay paused, up to 12.8 s with one of three, and up to 13.7 s with two.

**Cause.** The second relay is dialed after 0.4 s, and the third after 0.8 s more. Connecting then succeeds, so those waits counted as link time, which extends the timeout.

**Fix.** If a later dial connects in less time than had passed before it started, the link did not cause that wait. It then counts against the timeout, up to 3 s.
All 48 commands of the same test then ended after 12.0 to 12.2 s, at a host load near 140.

**Cost.** A step whose first relays are paused has that much less time. A link whose handshake takes longer than the wait keeps all of it.

**Still open.** Behind a proxy the wait remains link time: 2 s for one paused relay and 6 s for two, on a fast link. Without a proxy, a fourth paused relay exceeds the 3 s.
Each option would make a working network fail, in order to report an outage a few seconds sooner. They were judged from the times below, and not built.

| Option | Why not |
|---|---|
| Count the wait behind a proxy too | A stalled circuit looks like a paused relay, and the step needs its time for further ones. With two more stalls and a round trip of 0.3 s, sends were accepted 9 and 10 s after their first connection |
| Count more than 3 s | Four paused relays take 6 s and five 12.4 s, which leaves the step no time |
| Dial without doubling the delay | A link with a round trip of 6 s would carry a handshake with every relay |

**Tests.** In `qcf-relay`'s `combined_faults`: `paused_relays_that_are_dialed_first_do_not_extend_the_timeout_of_a_fetch`.
`four_paused_relays_do_not_extend_the_timeout_of_a_fetch` and `paused_relay_behind_a_proxy_does_not_extend_the_timeout_of_a_fetch` are expected to fail.
