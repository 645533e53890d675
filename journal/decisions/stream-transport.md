# Carrying a read as one stream

## Problem
A cold fetch of 560 records took 1.96 s on the emulated reference phone, whose link was busy for 0.3 s of it. The
relay held each response whole. The prototypes had shown the other costs: slow start on both hops, and AWS-LC's
seeding.

## Design
| Question | Options | Choice |
|---|---|---|
| Back-pressure | Pass HTTP/2's flow control through the relay; or bound a stream and read it eagerly | Eagerly. Window updates would show a server each client's bandwidth and round trip, and slow phones would hold the pooled connection's window |
| Slow server or slow link | A "more follows" flag from the relay; empty DATA frames; TLS record boundaries | Record boundaries. The relay hands 190 kB to the kernel before it knows what follows, so a flag would often be wrong. `h2` accepts 100 empty frames on a connection |
| Frame size | 128 KiB, as before; one frame for each chunk | One for each chunk: `h2` delivers only whole frames, and 128 KiB take a phone 210 ms. `h2` flushes after each frame, so the listener defers the flush |
| A failure in mid-stream | RST_STREAM; a marker in the body | A marker. A reset discards the chunks that are queued before it |
| Sealing | The `ohttp` crate's streams; our own HPKE; the `hpke` crate with AWS-LC's X25519 | The last. `ohttp` has no AWS-LC backend, and rustls's HPKE has no exporter. `ohttp` is the peer in the tests, in both roles |
| Jitter entropy | A build variable; seeding on another thread; never calling AWS-LC's generator | Never calling it. `cargo install` and apps' builds would lose the variable, and a thread still spends the CPU time |
| First flight | `initcwnd 44` on the route; padding | Padding, which needs no root. Only a fetch that a person waits for asks for it: on every `sync` it would cost 1.7 MB a day |

## Each change by itself
Release builds on an idle 32-core AMD EPYC, 7 servers, 560 records, 1 ms for each fsync, 9 runs of each variant in
turn. The client did not yet decrypt from memory, which came later. Times are ms: lowest, median, highest.

| Build, with the relay's random delays | Time |
|---|---|
| Pages (5aedfdb) | 1752, 1955, 2096 |
| One stream | 1194, 1226, 1372 |
| With everything below and 24 KiB of padding | 932, 960, 1102 |
| The same with 40 KiB | 967, 1026, 1127 |

The random delays hide differences of this size, so the rest fixed both at their mean. One build had a switch for
each row.

| Variant | Time | Gain of the change |
|---|---|---|
| Everything, 40 KiB of padding | 964, 979, 989 | |
| No padding | 1053, 1071, 1091 | 92 |
| 24 KiB; **32 KiB**; 56 KiB | 1008; **987**; 998 (medians) | 63; **84**; 73 |
| No padding, `initcwnd 44` | 942, 968, 980 | 103 |
| AWS-LC's generator is seeded | 1076, 1106, 1159 | 127 |
| CUBIC on the relay | 963, 975, 984 | None |
| 1% loss: BBR; CUBIC on the relay | 995, 1057, 1220; 1044, 1377, 2332 | 320, and 1,100 in the slowest run |
| An idle backbone with default windows: everything | 963, 984, 1002 | |
| The same without the relay's warm-up | 1031, 1040, 1045 | 56 |
| The same with CUBIC on the gateway | 1054, 1102, 1125 | 118 |

32 KiB gets most of the gain, and less of it is still on the link when the relay's delays happen to be short.

## What did not help
Padding in the handshake's own flight, which the client cannot ask for, on a loaded machine with a development
build and an unthrottled client: 12 kB gained 51 ms by itself, but 12 + 28 kB gained less than 40 KiB on request (81
against 109 ms). The greeting needed no change: 40 servers and 4 mixes take 4.6 kB of the first flight's 14.

## Where the time goes
A packet trace of the emulated phone with 560 records, 7 servers and 1 ms for each fsync. Both relay delays were fixed at 42 ms, half of the median
of their sum. The median of 21 runs on a shared machine was 903 ms. The parts are from single traces, and rounded.

| Part | ms |
|---|---|
| The floor: four round trips, and the records on the link | 704 |
| The relay's two delays | 84 |
| Two checkpoints, the index, and the padding of the last chunk | 26 |
| From the start of the process to its SYN, of which the loader takes 6 | 15 |
| The bytes and the computation of the handshake and the request, at the client, the relay and the server | 20 |
| Gaps in the first 50 kB, while BBR's pacing rate still rises | 20 |
| After the last byte: the fresh checkpoint's signatures and the last decryptions, one or two commits, and the exit | 32 |

From the first chunk on the link is full. The delays and the padding are privacy defences, so 1.15 times the floor is
out of reach for a median mailbox: those two rows alone make 1.16.

| Tried, each by itself | Result |
|---|---|
| 40 or 48 KiB of padding | No gain. What it closes in gaps it adds on the link |
| Taking finished decryptions before the end of the download, to save the second commit | 807 ms against 805, on the build with UDP below. Not kept |
| Holding the download's commit until decryption ends | Not built: after a kill, the next cursor would depend on decryption |
| Sending the ClientHello before a SOCKS5 proxy has replied | Not built. It would save a round trip, but a proxy need not keep bytes that come early |

## The TLS handshake by UDP: built and removed
Commit c76bf0a follows TurboTLS (Aguilar-Melchor et al., 2023). The client sent its ClientHello by UDP while TCP connected, and the relay returned its
first flight with the greeting. TCP carried the same bytes as before, and the client read the copy that came first, so blocked UDP cost nothing.

**It gained 96 ms:** 807 against 903 ms, in 21 alternating runs as above. TCP Fast Open would need a system setting on the relay, and a cookie
that links connections. A request in the first flight would need a gateway key that never rotates.

It was removed because it can leak. A transparent proxy that carries only TCP, such as a router that redirects to Tor, may forward the datagram, which shows the relay
the address that the user hides.

| Guard | What remained |
|---|---|
| No datagram if TCP connects within 3 ms | A model's review sent one past a proxy that answered in 8 ms, as one does across Wi-Fi |
| The profile remembers a TLS handshake that took much longer than TCP's, and then sends none. Built, not committed | The first fetch of a profile that had connected directly until then |

The review also found that a ClientHello without ALPN cost the relay a handshake outside its limit. **Wrong guess:** that a transparent proxy is always near.

## CPU
`cargo bench -p qcf-relay --bench transport`, 970 records on a new connection, each process on one saturated thread
over loopback, three runs on the same machine. The gateway's figure leaves out the store and the proofs.

| | Relay, ms | Gateway, ms |
|---|---|---|
| A write for each chunk | 1.07, 0.94, 0.98 | 0.97, 0.72, 0.72 |
| Writes of up to 64 KiB | 0.83, 0.75, 0.84 | 0.56, 0.57, 0.54 |

The relay misses its goal of 0.7 ms. In a profile of a development build, the kernel takes 31%, the allocator 12%
and copies 10%. Another allocator and rustls's unbuffered interface are the next things to try. In a storm on
virtual machines a fetch cost the relay 3.0 ms, nearly half of it in the kernel and mostly for waking threads. Tokio wakes a
second thread whenever a task wakes itself, as the deferred flush does, so a connection is now polled again in
place. At 400 reads a second on two threads, in a development build on a loaded machine, that changed the context
switches of a read from 5.9, 7.4, 7.0 to 5.9, 3.7, 5.3. Its gain in CPU time was within the noise.

### The shipped processes
`benchmarks/measure.py fetch-cpu --records 970` measures `qcf server run` and `qcf relay` on 2 cores each. The machine was busy with
builds, and one binary ranged from 0.59 to 0.79 ms for a server and from 0.81 to 1.10 ms for a relay. So the variants ran side by side, as three
relays of one cluster, once or twice each.

| Change | A relay's CPU time | Kept |
|---|---|---|
| Six chunks in each of a gateway's frames, and no window updates towards it | 1 to 6% less; 8% in two alternating pairs of runs | Yes |
| mimalloc | 4% less to 1% more | No |
| Huge pages for glibc's heap, without trimming | 7% less, in one run | No: it is a setting of the host |
| One worker thread for 2 cores | 5% less, with 3 context switches for a read in place of 7 | No: it halves the capacity |

**Wrong guess.** The allocator has 11% of the profile, but another one saves little of that. Probably the time is cache misses on buffers
that were written 50 ms earlier. The rest is flat: the kernel 37%, of which 11 points are loopback's receive path; copies 10%; AES 7%;
the handshake 9%; `h2`, rustls and tokio 16%. The relay still misses 0.7 ms on a busy machine.

## Cancellations
A server that withheld the end of a stream saw the client cancel it when the last record had arrived, and so the speed of the link. A longer random
delay would only blur that. The relay now passes on no cancellation of a stream. An honest server sends its records at once, so this costs
little but the rest of a hedged stream on a saturated link.
