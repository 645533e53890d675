# upload-4: a proxy that hangs after its first request is reported as an unreachable relay (open)

**Found by** a model-run test of the fix for [circuit-2](bug-circuit-2.md), with three relays and a mock proxy.

**How it shows.** After 30 s the error is "no relay is available: cannot connect to ...: the SOCKS5 proxy does not reach it". The proxy had greeted no later dial.

**Cause.** A failure of the proxy is dropped while an earlier dial runs, since the proxy may serve one connection at a time.

**Left to try.** Repeat the dropped dial once the earlier one has failed, which tells the two kinds of proxy apart and takes 10 s more. No fix has been tried.

**Test.** `proxy_that_hangs_after_its_first_request_is_blamed` in `qcf-relay` is expected to fail.
