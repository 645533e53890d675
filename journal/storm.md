# Following the storm's bottleneck

These runs had paged reads, sends without mixes and phones without a modelled link; see [read-stream.md](read-stream.md), [sending.md](sending.md) and [reference-phone.md](reference-phone.md).

**Roofline.** 5,000 fetches a second of a mean 880 records are 1.45 GB/s: 54 MB/s from each of 27 servers. At 142 µs for a small call and 299 µs for a page, that is about 0.3 core for each server. The 99th-percentile phone reads 5,500 records: 1.8 MB, and 0.9 s of pairings on 4 cores. A fresh checkpoint takes 3 round trips plus half a block interval, 375 ms, and overlaps both.

Each row is one full-size run on separate machines, with a new seed. Times are p50 / p99.

| Run | Change | Inbox | Calls for each fetch | What limited it |
|---|---|---|---|---|
| 0 | `baseline`, 2-core machines, 8 relays | The preload never ended | | Whole blocks (`dissemination.md`) |
| 1 | Gossip and lazy certificates | 18.1 / 57 s, 7 failed | 33 / 91 | Server machines were over 90% busy, with qcf at 0.78 core and the rest in the test network's tunnel |
| 2 | Servers pinned to 2 cores of a 4-core machine; 15 load shards, not 10; congestion control | 6.6 / 33 s, 4 failed | 24 / 96 | The relay machines' tunnels, probably: see below |
| 3 | 24 relays; a fetch starts at one server, not two; 64 SMTP connections | 0.54 / 1.67 s, none failed | 6 / 27 | Pairings on the phone at p99; the block at p50 |

**Wrong guess.** After run 1 we blamed the load generator and the servers' cores. Run 2 had idle CPU on every machine and still collapsed. A bulk test then showed that one thread carries all of a machine's traffic, and is about 85% busy at 770 MB/s. Eight relays each needed 380 MB/s plus about 40,000 small packets a second. The relay process itself used 1.5 of 8 cores.

Run 3 changed three things at once for lack of time, so the gain of starting at one server is known only as a count: two calls and 6 kB fewer for each fetch. The SMTP connections affect only registration: 8 connections to a sink 100 ms away limited each server to about 23 mails a second.

**What runs 1 and 2 show about qcf.** Agreement held: the longest gap between receipts was 0.6 and 1.0 s. But when the read path is saturated, hedging multiplies the calls by four or five and the waits grow for as long as the load lasts. Clients back off, yet nothing sheds reads early enough. [overload.md](overload.md) has the admission control that followed.

## Repeats

Two more runs at commit 9ce1470 gave inboxes of 0.56 / 2.50 s and 0.56 / 2.36 s. They reused the first run's logs, which `ramp` had meanwhile grown to about 3 million records, on restarted servers with warm page caches. The second had a 1.7 s gap in receipts after the kill, against 0.4 and 0.6 s in the others, which pushed its pages, submissions and registrations over their goals.

[leader-timing.md](leader-timing.md) traces that gap.

## Runs between the repeats and the published figures

| Commit | Profile | Inbox | Pages p99 | Submit p99 | Longest gap |
|---|---|---|---|---|---|
| 5237404 | `storm` | 0.59 / 1.65 s | 1.39 s | 1.30 s | 1.11 s, two dead leaders; a second stall of about 1 s, 3 s later, was not traced |
| 5237404 | `storm-cold` | 0.55 / 1.13 s | 0.87 s | 0.74 s | 0.59 s |
| ae50399, with the heartbeat | `storm` | 0.54 / 1.44 s | 0.88 s | 0.71 s | 0.68 s |
| ae50399 | `storm-byzantine` | 0.51 / 2.38 s | 1.20 s | 0.91 s | 0.66 s |

`ramp` at ae50399 sustained 16,000 sends a second and recovered in 6 s. These runs had one connection from each relay to each server; the published ones have the default of two.

Cold caches cost 20 to 40 ms at the median, although the servers read 24 GB from their disks in all. What remains at p99 is the phone's pairings, within a factor of 1.1 to 1.8 of the roofline.

In the last four runs of the published series (one `peak` and three `ramp`), the longest gap was each time a failed view of the same healthy server, 0.41 to 0.46 s. The earlier `peak` runs on those machines had none. It was not traced, and it probably explains that `peak` run's 703 ms at p99.
