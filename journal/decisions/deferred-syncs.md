# Deferring background syncs

## Problem

A news alert wakes a million phones in two minutes, and a person waits at a tenth of them. The relays served all at once, so their links had to carry the whole peak.
The goal is a third of that rate, with every phone served within 10 minutes.

## How often, and by how much

R is the rate of serving all at once. These peaks are computed for 120 s of arrivals, if every background sync is deferred. A deferred connection costs 7% of a fetch with 40 servers,
and a foreground fetch a third more than a background one, for its padding.

| Option | Peak | Verdict |
|---|---|---|
| Twice, each time by 0 to 300 s | 0.32 R, before the second handshakes | The profile would need a counter |
| Once, by 0 to 600 s | 0.38 R | The first phones return while the storm lasts |
| **Once, by 90 to 570 s** | 0.26 R | Chosen |

One deferral needs one bit of state, and the profile has it: a mailbox whose last download did not finish. So no format changes, the inbox is rightly labelled incomplete, and a sync that continues
a download that was cut off is not deferred either. The call returns the delay and does not wait for it, since a phone gives it 30 s.

## When a relay defers

| Signal | Verdict |
|---|---|
| Only its overload control | Built first, and kept as one signal. It starts once the link is full, and so lowers no peak. |
| A link rate in its configuration | No default suits both a small and a large network |
| A rate of bytes | One desk's download would defer everybody |
| **Reads above twice their mean over an hour** | Chosen. It needs no setting. Below 20 reads a second it never applies, which spares small networks and a relay's first minutes. |

The bit is in the greeting, so a deferred client has sent no request, and the relay learns only that this was a sync. The decision precedes the upload of a sync and the collection of receipts.

The page and `watch` are never deferred: somebody may be looking at them, and their polls follow random schedules that no alert synchronizes.

## Measurements

`alert --scale 0.04 --servers 7 --reference-phones 10 --registration-rate 0`, without its sends: 40,000 fetches through 3 relays, which is 111 a second for each. Release builds on one shared machine with 32 cores.
The rates are over 10 s, and count simulated fetches with an estimate for each handshake.

| Seed | The machine's load | Deferred, of 36,000 | Peak | Served all at once | Foreground p50 / p99 |
|---|---|---|---|---|---|
| 5 | 170 to 450 during the storm | 32,854 | 93 Mbit/s, or 35% | 263 Mbit/s | 32 / 84 s: the generator was starved |
| 6 | 110 to 430 | 32,715 | 84 Mbit/s, or 31% | 267 Mbit/s | 0.55 / 1.33 s |

With seed 6, the peak is the first window, which includes the 5 s of reads that precede a surge. Every later one had 47 to 57 Mbit/s or less, before the deferred handshakes.
Every phone that returned in the first 600 s of that run was served within 571 s of its first connection. From 622 to 662 s the load was above 400: 68 fetches were stale or failed, which violates P5, and
1,219 took over 10 minutes, the slowest 662 s. With seed 5, four reference phones were stale, and the slowest background fetch took 654 s. No run was on a quiet machine or at full size.
