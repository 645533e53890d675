# Timeouts that follow the link

## Problem
Every wait was a multiple of a configured round trip, and a step had a fixed 12 s that included connecting.
Through a proxy each request paid its own handshake. At a round trip of 4 s every command failed and blamed the
servers. `--round-trip-ms` did not help, because it scaled the hedging and not the timeout.

## Options
| Option | Verdict |
|---|---|
| Scale everything by the measured round trip | On paper: the overload backoff would reach 6 minutes at 6 s, and the wait for a block 36 s. A commit takes 4.5 round trips among the servers, but crosses the client's link once |
| **Add twice the excess to each delay, and eight times to a timeout** | Chosen. On a link of 100 ms or less the excess is zero, so nothing changes there |
| Measure the latency of calls | On paper: a server controls it. The handshake and HTTP/2 pings end at the relay |
| Estimate the bandwidth | On paper: the first sample is a greeting of 0.4 to 4 kB, and a small response says nothing |
| **Stop a timeout's clock while a response is arriving in part** | Chosen. It needs no estimate. Bytes earn at most their time at 32 kbit/s, and one timeout at most 5 minutes |
| Stop the hedging clock as well | On paper: a silent server would be replaced only after a long download had ended |

A relay can raise the round trip to 6 s and trickle bytes, which holds one send for under 8 minutes. It could fail that
send anyway.

The listener had to follow too. Behind Tor the exit connects one round trip before the ClientHello arrives, so a
handshake takes 12 s at 6 s, against a limit of 10.

## Measurements
Seven servers and three relays on loopback, behind a SOCKS5 proxy that delays each direction and takes one round
trip to connect. Default settings, one run each, in seconds. 0.1 is a release build and 0.2 a debug build, on 32
cores at a load of 50 to 100.

| Round trip | Register, 0.1 / 0.2 | Send | Fetch | Reply |
|---|---|---|---|---|
| 0.6 s | 9.5 / 5.1 | 4.1 / 3.0 | 3.9 / 2.8 | 4.3 / 3.2 |
| 1.2 s | 18.7 / 8.9 | 7.8 / 5.6 | 7.5 / 5.4 | 7.7 / 5.6 |
| 4 s | fails / 28.1 | fails / 16.9 | fails / 16.5 | fails / 16.5 |
| 6 s | fails / 41.1 | fails / 24.7 | fails / 24.4 | fails / 24.7 |
| 6 s, 40 servers, 0.2 | 40.6 | 24.4 | 24.3 | 24.6 |
| 0.6 s and 32 kbit/s, 40 servers, 0.2 | 129 | 6.1 | 8.6 | 6.3 |

A send is four round trips, two of them to connect, so 24 s is its floor at 6 s. Without a proxy, seven
alternating runs gave a median send of 0.53 s for 0.1 (0.39 to 0.61) and 0.52 s for 0.2 (0.42 to 0.84), and a median
fetch of 0.32 s (0.22 to 0.47) and 0.36 s (0.22 to 0.57). The relays' random delays dominate both.

Through a private network of Tor 0.4.9 on loopback, with four servers and a file one epoch old, at a load above
100: bootstrap 13 s, register 1.3 s, send 2.1 s, fetch 0.3 s, reply 2.1 s, and the reply's fetch 1.9 s. Loopback adds no
distance, so that test shows compatibility and the proxy shows the timing. The public Tor network was not tried.

## Slices
At 6 s, connecting and a fresh checkpoint take 18.5 s of a 30 s slice, which leaves one step. A resumed
registration redeemed its codes again before the notice and before the shares, so it could never finish. It now stores the
tokens and the collected email, and finished in the third slice with 7 and with 40 servers. Shares are not stored,
so all of one quorum must arrive in one slice. For 40 servers that step uploads 160 kB.

## What failed
| Wrong guess | Effect | Fix |
|---|---|---|
| A download needs twice the timeout, to pass over 13 servers | Stale after 24 s when every server had died | Its late probes were slow only to spare slow links, which the meter now recognizes. They come twice as often, and the timeout is 12 s |
| A page under any valid head can be downloaded | A liar's head of a deleted period blocked the pages behind it | A later checkpoint cancels them, and returns their share of the record limit |
| Three Tor nodes on 127.0.0.1 can reach a relay there | Tor bootstrapped and built no circuit for the stream. We blamed the exit policy's summary, and then conflux | Tor kept choosing the node at the destination's address as the exit. The nodes are on 127.0.0.2 |
