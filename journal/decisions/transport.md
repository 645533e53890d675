# The channel between clients, relays and gateways

The frame size and the sealing library changed later; see [stream-transport.md](stream-transport.md).

## Problem

The storm is about 30,000 requests a second and 1.5 GB/s of 84 kB pages, through about 8 relays to 27
two-core servers at a 100 ms round trip. That is 3,750 requests and 190 MB/s for each relay, and 1,100
requests and 55 MB/s for each server, which must keep most of its CPU for consensus. Every phone is
cold, so each round trip before its first request adds 100 ms to the main number.

## Options

| Option | Verdict |
|---|---|
| HTTP/1.1 with a connection pool | On paper: a request that waits for a block holds a connection, and a cancellation closes it, so each hedge costs a handshake |
| A framing of our own over TLS | On paper: it would reimplement cancellation, flow control and pings |
| QUIC | On paper: saves the TCP round trip, but Tor and SOCKS5 proxies carry only TCP, so there would be two stacks |
| **HTTP/2 from `h2`, without `hyper`** | Chosen. `hyper` hides the buffer ownership that the memory budget needs |

TLS uses raw public keys. With a pinned key, X.509 would add only a generator, a parser, and validity
dates that a phone with a wrong clock would have to ignore. The gateway's TLS key is its identity key;
TLS 1.3 signs 64 spaces first, which no labeled qcf message starts with.

## Measurements

`cargo bench -p qcf-relay --bench transport`: one client thread, one relay thread and four gateway
threads on loopback, with each thread's own CPU clock. The machine was a 32-core AMD EPYC that other
builds were loading (load average 19 to 48), so differences under about 15% are noise. Three runs:

| Call | Client | Relay | Gateway |
|---|---|---|---|
| 3 kB response, pooled | 101, 110, 114 us | 47, 51, 52 us | 132, 142, 145 us |
| 84 kB page, pooled | 183, 189, 211 us | 127, 128, 138 us | 249, 299, 374 us |
| 3 kB response, new connection | 410, 425, 434 us | 272, 275, 284 us | 146, 160, 161 us |

A byte therefore costs about 1 ns at the client and at the relay, and 1.2 to 2.8 ns at the gateway. At
the medians, the storm's transport takes 0.36 of a core on each relay and 0.26 on each server. Real
phones add 625 handshakes a second to each relay, or 0.14 of a core.

In a profile of all three roles, X25519 in the `ohttp` crate was about 30% of the time, AES-GCM about
11%, and all copying 7%. The guess had been that the library's two extra copies of a page would justify
an encapsulation of our own, in place. They do not, so the library stays.

Each setting by itself, on pages, alternating with the default:

| Setting | With | Without |
|---|---|---|
| 128 kB frames, against 16 kB: relay CPU | 127, 128, 138 us | 149, 160, 179 us |
| A 64 kB buffer under rustls: relay CPU (under more load) | 151, 161, 161 us | 158, 184, 199 us |
| The same: client CPU | 257, 286, 299 us | 252, 283, 299 us, so no gain |
| A 16 MB connection window, against 64 kB, at 100 ms on each hop (`ROUND_TRIP_MS=100`) | 263, 289, 394 MB/s with 1,500 calls in flight | 5 MB/s with 200 in flight (one run) |

The round trip came from a proxy, because this kernel has no `netem`. TCP's own window at 100 ms is
therefore not measured. The default of two connections for each server is a calculation from Linux's
4 MB send buffer.

Through that proxy, which has no TCP handshake delay, the first page on a new connection took 317 to
342 ms and the second 207 to 210 ms: TLS and the key list together cost one round trip.

## Failure detection

A request that waits for a block and a paused relay look the same, so a timeout on the request would be
either slow or wrong. The connection pings while a request waits, and any received byte counts as life,
so a slow download is never mistaken for a failure. Silence is counted in timer ticks, not from a
timestamp, so a client that was itself suspended does not blame its relay. A silent connection is
bypassed but not closed for another 10 s: under overload, closing it would turn a delay into a wave of
handshakes.

`h2` closes a connection after 20 streams are reset before they are accepted, or after 1,024 stream
errors in its lifetime. Hedging cancels requests all the time, so the first limit is raised on listeners
and the second removed on dialers. A test sends 60,000 requests with random timeouts on one connection. A third
limit was at first "raised" to 4,096, until reading the source showed that its default is 8,192.

That test passed on idle cores and failed in 14 of 24 runs when three copies shared two loaded ones.
After a stall, the listener decoded its whole socket buffer before it accepted a request, and found more
canceled streams than any fixed limit. It now reads 32 kB at a time until its accept queue is empty.
That left 5 failures in 24: a dialer at exactly the advertised stream limit had new streams refused,
presumably because the listener still counted the canceled ones. Dialers now use half of the limit, and
48 of 48 runs passed.

The first version charged a response to the relay's memory budget once it was complete. A server could
then send most of each response and stop. Bytes are now charged as they arrive.
