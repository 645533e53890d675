# dial-1: paused relays stretched a fetch or send in an outage

**Found by** a model-run test of the fix for [network-9](../../fixed/transport/network-9.md), which left it.

**How it showed.** Without a quorum, fetches and sends ended after up to 13.7 s instead of 12 s with two of three relays paused. A first fix counted 3 s of the wait for direct dials.
Behind a proxy they still ended 2 s late for one paused relay and 6 s for two, and without one 3 s late for four.

**Cause.** Connecting succeeds in the end, so the wait for the paused relays counted as link time, which extends the timeout.

**Fix.** When connecting ends, the greetings have already shown whether the relays reach a quorum. If they do not, the whole wait counts against the step, up to three quarters of it.
A fetch asks for its stale result in the last quarter. The delay between dials also [stops doubling](../../../decisions/dial-state-machine.md).

| Option | Why not |
|---|---|
| Always count the wait behind a proxy | A stalled circuit looks like a paused relay, and the step needs its time for further ones. With two more stalls and a round trip of 0.3 s, sends were accepted 9 and 10 s after their first connection |
| Count the wait without a limit | The step would have no time for a stale result |
| Shorten the search for a relay that reaches a quorum by the earlier wait | Three paused relays and one that hides servers would then keep a client from an honest fifth |
| Dial without any backoff | A link with a round trip of 6 s would carry a handshake with every relay |

**Wrong guess.** That each option must make a working network fail. None had used what the greeting says.

**Second fix.** Behind a proxy, the delay between dials grew although the tunnel had measured the round trip. It now grows only if the tunnel is late, or the process has received bytes from a relay since the race began.
In the simulation, the wait for three paused relays fell from 7.7 s to 6.1 s, and for four from 10.9 s to 8.1 s. The cost is behind a proxy that confirms a tunnel before it has one:
at a round trip of 6 s, it gets a dial every 2 s until the first byte arrives.

**What remains.** The wait includes 3 s of search for a relay that reaches a quorum. It exceeds 9 s if four paused relays are dialed first behind a proxy, by 2.1 s, or six without one, by 1.6 s.
Beside another operation that receives, three behind a proxy still exceed it by 1.7 s. Any delay between dials only moves that limit, and without one every operation would dial every relay.
If the relays reach a quorum of servers that cannot agree, the greeting shows no outage, and the wait counts as it did after the first fix.

**Tests.** In `qcf-relay`'s `combined_faults`, both seen failing without the fix: `four_paused_relays_do_not_extend_the_timeout_of_a_fetch` and `paused_relay_behind_a_proxy_does_not_extend_the_timeout_of_a_fetch`.
`three_paused_relays_behind_a_proxy_do_not_extend_the_timeout_of_a_fetch` was the expected failure until the second fix, and the same with `four` is now.
