# retool-1: an ungreeted dial that outlasts a stalled one is not repeated (open)

**Found by** a model-run test of the fix for [upload-4](bug-upload-4.md), on a49a397, with a mock proxy. 95351c0 refuses the first case too.

**How it shows.** The first circuit connects and stalls. The send is then refused with "the SOCKS5 proxy is unavailable" in two cases:

- The proxy never greets the second connection, and would serve a third.
- With three relays, the proxy serves one connection at a time, and stays busy for 50 ms after the first has closed.

**Cause.** `dial_candidates` asks whether an earlier dial runs when the error arrives, not when the dial starts. The second dial times out just after the first, and so counts as the oldest.
A repeat also follows the earlier dial's end without a delay.

**Why it is open.** Testing at the dial's start would address the first case, but not the missing delay. It was not tried: earlier changes of this loop caused regressions, and the send keeps its draft.

**Test.** `ungreeted_dial_that_outlasts_a_stalled_one_is_repeated` in `qcf-relay` is expected to fail. It covers the first case.
