# Keeping the slow phone's link full

## Problem

The emulated slow phone has 1 Mbit/s, a round trip of 600 ms and 2% loss. A week's mailbox of 1.64 MB has a floor of 15.4 s. Before these changes, 40 such phones took 20.4 s at the median and 26.9 s at most,
with 7 servers on one shared machine at a load of 75. Seven fetches of 5,000 records with c5475ac7 took 19.3 to 23.1 s, with a median of 20.6 s (`qcf-lab phone`, 4 servers, a load above 100).

## Where the time went

From packet traces at the relay, for those 40 phones. The parts are typical values from single traces, and rounded.

| Part | s | What the link does |
|---|---|---|
| The floor: three round trips; the records with their headers | 1.8; 13.6 | |
| Slow start: the window is 15, 30 and 52 kB in the first three round trips, and the link holds 73 | 1.0 | Idles |
| BBR measures the round trip again, 10 s after the handshake | 1.2 | Idles |
| The receive window or the stream's window closes behind a lost packet; the next range is requested late | 0.3 to 1 | Idles |
| The relay's two delays | 0.1 | Idles |
| Padding, checkpoints, indexes and framing: 90 kB | 0.7 | Sends |
| The 2% that are lost | 0.3 | Sends |
| A loss in the last round trip, in about half of the fetches | 0.5 | Idles |
| The process's start, the last decryptions and the commit, on that busy machine | 0.3 | |

The two slowest phones, at 10 s above their floor, had hedged ranges without need and downloaded 400 kB twice ([ping-1](../bugs/fixed/transport/ping-1.md)).

BBR's startup sends at up to three times the link's rate until about 7 s, into a queue of 250 ms. Retransmissions are dropped too, so the client has read 250 to 400 kB less than has crossed the link.
Every limit that counted what the client had read was therefore seconds late.

## The transport, each change by itself

A prototype has the same link and the kernel's TCP (Linux 7.3) at both ends, and sends 2 MB with the sizes and delays of a fetch. It has no HTTP/2, ranges or decryption. Its floor is 18.5 s.
Each row has 35 to 100 transfers, so a mean is good to about 0.15 s.

| Variant | Median / p90 / slowest, s | Gain in the mean | Kept |
|---|---|---|---|
| As before, in two series | 22.9 / 25.2 / 25.8; 22.5 / 23.5 / 24.7 | | |
| BBR restarts after 8 s | 21.3 / 22.1 / 22.5 | 1.15 s, for 300 more retransmissions | |
| **The same, limited to 1.1 times the measured rate for 3 s** | 21.5 / 22.4 / 23.1 | 1.0 s, for 65 more | Yes |
| **And a receive buffer for 512 KiB** | 21.1 / 21.9 / 23.7 | 0.35 s | Yes |
| **No padding**, in four comparisons | | 0.2, 0.3, 0.0 and 0.2 s | Yes, above 400 ms |
| 8 kB of padding in the handshake's flight | 20.9 / 21.7 / 22.4 | 0.3 to 0.5 s | No: the relay cannot know yet who waits, and it costs a link of 32 kbit/s 2 s |
| Restarting BBR in each of the first round trips, to raise its pacing rate | 21.3 / 22.3 / 22.9 | None: the window is the limit | No |
| A limit of 1.25 times the rate once startup has filled the queue | | None, but half the retransmissions | No: jitter would end startup early |
| Two connections; three, with ideal striping and no restart | 21.6 / 23.1 / 26.1; 21.3 / 22.1 / 23.1 | As much as the restart | No: more handshakes, and records out of order are lost when a fetch is cut off |
| `initcwnd 40` on the relay's route, with the kept changes | 20.2 / 21.0 / 22.5 | 0.9 s | No: it needs root, and is 14 s of queue at 32 kbit/s |
| CUBIC | Most did not end within 60 s, on an overloaded emulator | | |

The restart needs no privilege: the relay selects Reno and then BBR again. Debian's kernel has BBR as a module, which the units load, and without it nothing is restarted.

**Wrong guess:** that the same pause delays reads on a relay's pooled connections to the servers. With 4 responses of 150 kB a second at 100 ms, the p99 was 125 ms without restarts and 123 ms with them.
Those connections are idle often enough for BBR to skip the pause.

## Above the transport

| Change | Why |
|---|---|
| A stream's window holds all of it, except behind SOCKS5 | Of 384 KiB, as little as 256 are free, which a recovery exceeds |
| The next range is requested up to one stream earlier, by the recent rate | A first version only lengthened the lead from 1.6 to 3.6 s. The rate over that window collapsed during a recovery, and 5 of 40 phones still idled for 0.7 to 2 s. |
| Silence within a TLS record may last four more round trips | A waiting range would otherwise also go through a second relay, onto the same link |

The price of the earlier request is the relay's memory: up to two streams for each slow phone, or 1.4 MB, in place of 0.9 MB.

## All changes together

`shutdown --scale 0.001 --servers 7 --registration-rate 0`, cut to 8 emulated phones 2.2 s apart, without sends or faults. One release build had a switch for the changes above and for [ping-1](../bugs/fixed/transport/ping-1.md).
Both settings ran side by side on separate cores of an idle machine with 32 cores, three times with new seeds. No fetch failed. Times are each run's median and slowest, in s.

| Phone | Floor | Without the changes | With them |
|---|---|---|---|
| Slow, 1.6 to 1.7 MB | 15.4 | 19.9, 21.8; 20.6, 22.8; 20.0, 21.6 | 18.1, 18.7; 17.7, 18.9; 18.0, 19.6 |
| Its time above its own floor: median (range) of 24 | | 4.9 (3.8 to 7.3) | 2.6 (1.8 to 3.8), or 1.17 times the floor |
| Reference, 0.23 MB, with `--rtt-ms 100` and no regions | 0.8 | 1.04, 1.18; 1.05, 1.19; 1.05, 1.17 | 0.98, 1.05; 1.02, 1.23; 1.02, 1.15 |

The halved cover by itself, before these changes: with `--cover-per-hour 48` a week has 2.95 MB and the median of 18 phones took 34.9, 37.0 and 38.3 s, against 1.62 MB and 20.4, 22.0 and 21.2 s. Those phones shared their cores, which overstates the larger download.

**What failed.** A first comparison ran 11 replays at once, six of them with a change switched off, and each with 18 phones on 4 cores. The throttled cores were the limit, and the slow phones' medians were 22 to 45 s. So the changes above the transport have no measured gain of their own.

## A fetch that is cut off

Eight slow phones were stopped after 12 s, and then fetched again. The three with `--time-budget-s 12` continued exactly where they had ended, at 2,752 to 3,104 records. The five that were killed continued at 2,272 to 2,976,
because an update waits up to a second for its commit. All eight then ended fresh.

## What limits it

The goal of 1.1 times the floor leaves 1.8 s for 2 MB. Slow start, the lost packets, the framing and a loss in the last round trip take 2.5 s, and TCP's initial window and in-order delivery fix all but the framing.
The slowest fetches lose a packet of the handshake, or one packet twice at the end, which costs 1 to 2 s more. So a p99 of 20 s for 2 MB needs a larger initial window and forward error correction, and so UDP, which
[can leak past a transparent proxy](stream-transport.md#the-tls-handshake-by-udp-built-and-removed).

## A relay's CPU

`benchmarks/measure.py fetch-cpu --records 970` under `perf`, at a load of 75, where a fetch cost the relay 2.2 ms:

| Part | Share |
|---|---|
| The kernel | 20% |
| The handshake's ECDSA signature, with P-384 | 14% |
| The rest of the handshake: X25519, ML-KEM, hashes, and the greeting's signature | 12% |
| The allocator; copies | 11%; 9% |
| `h2`; tokio; rustls; the relay's own code; the rest | 7%; 7%; 5%; 5%; 5% |
| AES | 5% |

P-384 was the default of `rcgen`, and the self-signed certificate now has P-256, whose signature takes 3.6% of a profile. That should save 11%. But three alternating runs on an idle machine (`--rates 200 1700`) gave 1.72 to 1.77 ms against 1.77 to 1.79 ms,
with 1.05 to 1.14 ms for a server. Why the gain is only 1% there is not known, and the goal of 0.65 ms is missed. The rest is flat. Frames of six chunks towards the client would save about a tenth, by computation,
but `h2` delivers only whole frames, so the last 192 records would be decrypted after the last byte. An Ed25519 certificate is cheaper still, but browsers refuse it.
