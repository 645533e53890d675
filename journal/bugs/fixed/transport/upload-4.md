# upload-4: a proxy that hung after its first request was reported as an unreachable relay

**Found by** a model-run test of the fix for [circuit-2](circuit-2.md), with a mock proxy. It was a regression of that fix, and was also reported as [recheck-3](recheck-3.md).

**How it showed.** The proxy stalled a send's first circuit. All relays were healthy.

| Relays | The proxy's later connections | Before the fix | With it |
|---|---|---|---|
| 3 | Closed at once | "no relay is available" after 12 s | "the SOCKS5 proxy is unavailable" after 12 s |
| 3 | Never greeted | "no relay is available" after 30 s | "the SOCKS5 proxy is unavailable" after 40 s |
| 1 | The second is closed, and all others work | Refused after 30 s | Saved after 32 s |

**Cause.** A failure of the proxy was dropped while an earlier dial ran, since the proxy may serve one connection at a time. That relay was not dialed again.

**Fix.** Such dials are repeated in order, once all others have failed. A repeat is the oldest dial, so a further failure of the proxy ends the call.
Reporting the dropped error without a repeat would blame a proxy that was only busy with a dead relay.

**Cost.** The repeat waits for the stalled dial, up to 30 s. Before the fix for circuit-2, the second row ended after 19 s and the third was saved after 10 s.
If the repeats stall too, the call ends at its limit of 60 s.

**Tests.** In `qcf-relay`: `proxy_that_hangs_after_its_first_request_is_blamed`, `dial_that_the_proxy_closes_beside_a_stalled_one_is_repeated`
and `relays_that_a_busy_proxy_closed_are_each_dialed_again_before_the_call_fails`. The first two were expected failures until the fix. Without it the third saw one relay of three dialed.
