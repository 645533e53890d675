# retool-1: a busy proxy was blamed, although another dial would have worked

**Found by** a model-run test of the fix for [upload-4](upload-4.md), with a mock proxy.

**How it showed.** The first circuit connected and stalled. The send was then refused with "the SOCKS5 proxy is unavailable" in two cases:

- The proxy never greeted the second connection, and would have served a third.
- With three relays, the proxy served one connection at a time, and stayed busy for 50 ms after the first had closed.

**Cause.** The loop asked whether an earlier dial ran when the error arrived, not when the dial started. And a repeat followed the earlier dial's end without a delay.

**Fix.** One rule in the [state machine](../../../decisions/dial-state-machine.md): a failure of the proxy is conclusive only if no other dial can have occupied it. No earlier dial may run, the proxy may serve no other,
and none may have ended later than 2 s before this one started. Any other such dial is repeated 0.25 s after the rest have failed.

| Option | Why not |
|---|---|
| One repeat after a fixed delay | A short delay blames a proxy that is busy for longer, and a long one slows every recovery |
| Measure the 2 s at the failure, not at the start | A connection that a busy proxy ignores fails after 12 s, and would count |
| Repeat until the deadline | A proxy that is down would be reported after 60 s, not at once |

**Cost.** A proxy that hangs after its first request is reported after 55 s instead of 40 s. One that closes every later connection is reported 2 s later, after up to nine more connections to it.

**Tests.** `ungreeted_dial_that_outlasts_a_stalled_one_is_repeated` in `qcf-relay` was seen failing without the fix. `proxy_that_serves_one_connection_at_a_time_only_delays_the_race`
and `stalled_first_circuit_is_replaced_behind_any_proxy_that_works` in `qcf-net` cover both cases for any release time under 2 s.
