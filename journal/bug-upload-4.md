# upload-4: a proxy that hangs after its first request is reported as an unreachable relay (open)

**Found by** a model-run test of the fix for [circuit-2](bug-circuit-2.md), with a mock proxy. It is a regression of that fix, and was also reported as recheck-3.

**How it shows.** With three relays, after 30 s the error is "no relay is available: cannot connect to ...: the SOCKS5 proxy does not reach it". The proxy had greeted no later dial.
With one relay, a send is refused after 30 s if its first circuit stalls and the proxy closes the second, although a third would work. Before that fix it was saved after 10 s.

**Cause.** A failure of the proxy is dropped while an earlier dial runs, since the proxy may serve one connection at a time.

**Left to try.** Repeat the dropped dial once the earlier one has failed, which tells the two kinds of proxy apart and takes 10 s more. No fix has been tried.

**Tests.** `proxy_that_hangs_after_its_first_request_is_blamed` and `dial_that_the_proxy_closes_beside_a_stalled_one_is_repeated` in `qcf-relay` are expected to fail.
