# Following the storm's bottleneck

These runs had paged reads, sends without mixes and phones without a modelled link; see [read-stream.md](../decisions/read-stream.md), [sending.md](../decisions/sending.md) and [reference-phone.md](../decisions/reference-phone.md).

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

**What runs 1 and 2 show about qcf.** Agreement held: the longest gap between receipts was 0.6 and 1.0 s. But when the read path is saturated, hedging multiplies the calls by four or five and the waits grow for as long as the load lasts. Clients back off, yet nothing sheds reads early enough. [overload.md](../decisions/overload.md) has the admission control that followed.

## Repeats

Two more runs at commit 9ce1470 gave inboxes of 0.56 / 2.50 s and 0.56 / 2.36 s. They reused the first run's logs, which `ramp` had meanwhile grown to about 3 million records, on restarted servers with warm page caches. The second had a 1.7 s gap in receipts after the kill, against 0.4 and 0.6 s in the others, which pushed its pages, submissions and registrations over their goals.

[leader-timing.md](../decisions/leader-timing.md) traces that gap.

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

## Reference phones and the stream

The wait of the [reference phones](../decisions/reference-phone.md), one run each, without a violation. docs/performance.md has the later runs.

| Code | Size | `storm` | `outage-storm` | Restart to voting | What limited it |
|---|---|---|---|---|---|
| Paged download, 3958a71 | Full, 32 relays | 2.44 / 3.15 s | 2.66 / 4.53 s | 1.8 to 2.3 s | Round trips. In the outage also the load hosts, which the phones shared: start delay p99 1.4 s. |
| Stream, BBR, padding, and decryption as pages arrive | Full, 24 relays | 1.29 / 1.60 s | 1.31 / 5.74 s | 1.2 to 1.6 s | Every relay refused reads from 1.9 to 10 s after the restart |

Both rows include 185 ms that the lab added, and restart with a small replay index.

**The outage.** Phones that came in its second second waited longest: 4.9 s at the median, against 3.7 s in the first. Refused phones
backed off while later ones got in. The next runs had 10 servers, a quarter of the load, an outage of 15 s and the storm's first 20 s,
with 138 reference phones, so their p99 is the second slowest.

| Relays for a quarter of the load | Refusals: phones; simulated p99; calls p99 | A queue at the relay, 9ba9c5c |
|---|---|---|
| 3 | | 3.13 / 5.55 s; 4.79 s; 6 |
| 6 | 1.08 / 4.05 s; 2.88 s; 17 | 1.06 / 3.29 s; 2.08 s; 4 |
| 10 | 1.01 / 2.16 s; 2.00 s; 15 | 1.01 / 2.73 s; 1.61 s; 3 |
| 10, without admission control | 1.01 / 2.22 s; 1.62 s; 12 | |

A relay's machine saturates at about 600 fetches a second, of which the relay takes a third of the CPU time and the test network the rest. The
queue matters once it does. The reference runs of `outage-storm` have 40 relays; with 24 the goal was not tried again at full size.

**Attested freshness**, at the same quarter size, e9e4174 against 809a821. The phone is bound by its link, so it gains little.

| | Block only | Attested |
|---|---|---|
| `storm`: reference phones; simulated fetches | 0.99 / 1.40 s; 0.51 / 0.84 s | 0.97 / 1.37 s; 0.34 / 0.60 s |
| `storm-byzantine` | 0.99 / 1.72 s; 0.53 / 1.28 s | 0.98 / 1.68 s; 0.35 / 0.88 s |
| `hostile`: simulated fetches | 0.69 / 2.48 s | 0.34 / 2.42 s |
| A server's cores in `storm` | 0.38 | 0.48 |

**A whole slot**, at 809a821: `hot-spot` at full size with the mix faults of `slots`. Phones waited 1.02 / 1.40 s and nothing was lost, but 346,101
of 346,200 sends had no answer 172 s after the slot's end. The exit was idle from about 60 s on. The entry then spent 1.5 cores on its senders' polls and gave
99 answers in 115 s. Once only 6,000 senders asked at a time, it gave 10,000 a second. Senders now poll less often. No smaller run had shown this.

**Runs that measured the lab.** 8 hours offline at a quarter of the size gave 6.3 / 50 s, because 250 phones needed 14 of their two hosts' 16 cores.
The whole slot at 7916da2 gave 1.45 / 5.57 s, with 1,000 phones on two hosts, of which one was over 95% busy for 20 s; its simulated phones took 0.43 / 0.80 s, as in any storm.
`ramp` at e9e4174 ended at 1,000 sends a second, because its limit of 1.5 s is the p99 of an idle network.

**One phone** on an 8-core virtual machine, with the code of the second row above: 0.89 and 1.11 s for 560 and 970 records, against 1.78 and 2.12 s
for 2f3b8f5, and 1.38 and 1.65 s for 6ffc669.

## Published figures of release 0.1

All phones were simulated, with shared connections, and the relay delay was 0 unless a row says otherwise. There were 24 relays and 15 load machines, or 4 and 7 where marked †. Times are p50 / p99. Today's cells list three runs, or give their range. They are from commit de4b095, or c166a28 where marked †. `onboarding`, `ramp` and the fourth run at the default relay delay are from 47f5b5d, which differs from de4b095 only in how a server schedules registrations. `qcf-lab check` found no violation in any of them. The baseline is 6ffc669, with one run on separate machines.

| Measure | Goal | Roofline | Baseline | Today |
|---|---|---|---|---|
| **`storm`: reconnect to decrypted inbox** | 1 / 3 s, none failed | 0.38 / 1.1 s | No result¹ | **0.52 / 2.01; 0.53 / 1.65; 0.53 / 1.26 s; none failed** |
| The same at the default relay delay | | | | 0.83 / 2.46; 0.84 / 2.09; 0.83 / 1.98; 0.85 / 1.58 s |
| The same with cold caches (`storm-cold`) | | | | 0.55 / 1.49; 0.55 / 1.22; 0.57 / 1.58 s |
| `storm`: reconnect to verified pages | p99 1.5 s | 0.38 s | No result¹ | 0.89, 0.80, 0.82 s; 1.20 to 1.42 s at the default delay |
| `storm-byzantine`: inbox; pages | Within 1.5x of `storm` | | | 0.50 / 1.59 to 1.77 s; 0.47 / 1.18 to 1.19 s, which is 1.45x |
| Bytes of a fetch beyond 1.1x its new records, p99 | 16 kB | 6 kB | | 8, 15, 15 kB in `storm`. **Missed** at the default delay (20 to 83 kB in three runs), against liars (69 to 85 kB) and in `peak`† (26 to 28 kB)² |
| Trial decryptions, against bare `blst` (one machine) | 0.95x | 1x | The same code | 0.965 to 0.985x |
| `peak`†: submit to receipt | 450 / 600 ms | 300 ms | 454 / 512 ms | 429 / 505; 424 / 498; 425 / 517 ms |
| The same at the default relay delay | | | | 469 / 622; 468 / 619; 465 / 614; 470 / 703 ms |
| Submit to receipt in `storm`; in `storm-byzantine` | p99 1 s; 1.5 s | 300 ms | No result¹ | 0.67 to 0.71 s; 0.98 to 1.04 s |
| Longest gap in receipts: `leader-crash`†; 13 killed at once; 13 lying | 1; 1.2; 3 s | 0.45 s | 0.62 s for the first | 0.35 to 0.52 s; 0.55 to 0.74 s; 0.68 to 0.77 s |
| Registration with 13 killed; with 13 lying | p99 3 s | 1.07 s | 2.30 s with 13 down, in `leader-crash` | 1.80 to 2.01 s; 2.06 to 2.11 s. With 13 killed at the default delay, 2.66 to 3.25 s |
| `onboarding`: 100 registrations a second, 13 lying | p99 3 s | 340/s on 2 cores | | 1.46 / 1.74; 1.53 / 1.95; 1.44 / 1.68 s; none failed |
| `ramp`: sends with p99 under 1 s | 10,000/s | About 35,000/s on 2 cores | 1,839/s, with 2 relays | 14,000; 16,000; 14,000/s |
| `ramp`: recovery from twice that rate | 5 s | | | 5 s, 2 s and, **missed**, 6 s. 1,540 to 18,185 sends were shed |
| Agreement for each server | 0.1 core, 100 kB/s | | 0.12 core, 101 kB/s | 0.10 core (one machine); 79 messages a block and 53 kB/s in `peak`, 82 and 46 kB/s in `ramp` |
| `recovery`†: wiped server voting again, about 2 million records | 30 s | 5 s | | 16.5, 12.4, 13.6 s |
| Disk for each record | 1.3x | 1x | | 1.04x; 1.02x at 18 million records³ |
| Server memory | 1 GB, flat | | 2.2 GB under overload | 150 MB in `storm`, 490 MB just after the preload, 590 MB in `ramp`; 127 MB at 1.8 million records and 133 MB at 18 million³ |
| Starting a local cluster of 40 (one machine) | 15 s | | 2.3 to 3.0 s | 2.6 to 3.0 s |
| Idle local cluster of 40 (one machine) | 2.5 cores | | 5.0 to 5.6 | **Missed: 5.0 to 5.5.** Its 17 cover records a second keep blocks at full pace; without cover it takes 2.3. |

1. On 2-core machines that also ran the tunnel, the baseline saved 152,124 of the 1.8 million backlog records in 16 minutes. At a tenth of the storm on one machine it keeps up, and its pages are faster: p99 0.68 s against 0.85 s ([journal](baseline.md)).
2. A forged page costs its bytes before it can be checked, and a page that the relay delays is sometimes requested twice. A fetch of a few records is mostly the padding and cursor alignment that hide its mailbox and its previous fetch.
3. Four servers on one machine ([journal](growth.md)). Latency stays within 30 ms. A wiped server's recovery grows with the log: it took 247 s there from three peers.

The rooflines are computed: a commit takes 3 round trips plus half a block interval, and the p99 phone needs two round trips and 0.9 s of pairings. The inbox's p99 rests on 1,000 sampled phones, so it varies with the mailboxes drawn. The slowest phones share the busiest reporter's mailbox of 95,000 records, and waited up to 32 s for their pairings.

A whole send, with its fresh checkpoint and its wait against timing analysis, takes 1.02 / 1.43 s in `peak`†, and 1.15 / 1.64 s at the default delay.

In `chaos`†, the outages of more than 13 servers led to 4,128 to 6,465 refused sends, about 300 unknown ones and 1,248 to 1,650 stale fetches in each run.

### Hostile servers

`hostile` in the reference setting, with 3 relays and 6 load machines. The gap and the submits leave out the restart of all servers.

| Measure | Goal | Three new clusters, at 3bf5d71 | Three traces in a row on one cluster, at f8a9efa |
|---|---|---|---|
| Longest gap in receipts | 3 s | 1.9, 2.1, 1.3 s | 1.1 s, 2.4 s and, **missed**, 3.2 s |
| Submit to receipt | p99 1.5 s | **Missed twice:** 0.59 / 2.55; 0.56 / 2.33; 0.56 / 1.48 s | **Missed:** 0.60 / 1.62; 0.59 / 2.56; 0.58 / 3.27 s |
| Violations | None | None | 0 and, **missed**, 1 and 20: refused sends, failed registrations and that gap |
| First receipt after the restart | 3 s | 1.4, 2.1, 2.3 s | 2.3, 2.4, 1.4 s |
| Growth of an honest server's memory | | 167, 187, 137 MiB | 137, 70, 99 MiB |

Why a cluster's later traces do worse is not known. Every honest server is needed, so the slowest sets the pace: while one machine lost 1.7 of its 4 cores to its host, two more runs had a p99 of 3.5 and 4.3 s, and 40 and 950 violations ([journal](../decisions/hostile-modes.md)).

At f8a9efa, one run of `leader-crash` had no violation, a longest gap of 0.66 s, and submits of 448 / 707 ms. One of `peak` had no violation, and submits of 427 / 531 ms.

### Overload

Relays refuse new operations so that admitted ones finish ([transport.md](../../docs/reference/transport.md#overload)). At about twice the capacity of 7 servers on one machine, three runs of `benchmarks/overload.py`:

| Saturated | Completed a second | Failed | Recovery |
|---|---|---|---|
| The relays' link, by 400 fetches a second | 159 to 168, of a capacity of about 200 | 27% | 15 to 16 s |
| The servers' cores, by 700 fetches a second | 318 to 343 | 11 to 16% | 12 to 13 s |
| The servers' cores, by 2,800 sends a second | 1,242 to 1,322 | 10 to 16%, all `refused` | 4 to 5 s |

## Three times the storm, on one machine

27 servers with 2 cores each do not fit one machine, but their shares do. These runs are the first 26 s of `storm --servers 4`: one server is killed at 10 s, and
the other three carry the reads, with the full backlog, 500 sends and 20 registrations a second. Each has 108 reference phones, and ran once on 32 cores
beside builds. The phones sent their TLS hello by UDP too, which saves about 0.1 s.

| Fetches a second for each server | Its cores | Reference phones | Its CPU use, in cores | Limit |
|---|---|---|---|---|
| 567, or 3.1x | 2 | 0.90 / 1.19 s | 0.65 | None |
| 833, or 4.5x | 1 | 0.95 / 1.45 s | 0.67 | None |
| 1,117, or 6x | 2 | 1.30 / 2.69 s | 0.64 | The load generator, which started 1.5 s late at p99. Relays refused 1,187 sends and 40 registrations |

The CPU use is the mean over the run. A roster of 40 adds at most the 0.27 core that its servers take in a quarter of the storm. So two cores should carry 6x
or more, and a server's link is the first limit: 3x is 1.0 Gbit/s.

**The lab's own cost.** A fetch of `qcf-lab load` takes about 2.3 ms, a fifth of it for SHA-256 and a quarter in the kernel. One thread for all of them saved 15%, and mimalloc 2 to 6%;
neither was kept. The lab no longer solves registrations' puzzles or samples 1,000 more phones beside the reference phones, which by computation took 4 and 7 cores at full size.
