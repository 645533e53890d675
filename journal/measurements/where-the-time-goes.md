# Where the time goes at full size

## The questions that need separate machines

1. `storm --scale 0.1` overloaded one machine once the servers mixed ([storm-1](../bugs/fixed/server/storm-1.md)). Is that the machine, or does mixing starve votes and reads on 40 servers with 4 cores each?
2. Which phase of a request takes how long at full size, and are the machines computing, sending or waiting meanwhile?
3. No batch of the default size has run. How long do its 14 hops take with 13 servers down?
4. Does the fix of storm-1 hold at full size, also against liars, and what limits `shutdown` there?
5. Does the second attempt hold?
6. Can 12 wiped servers copy a week's log of 26 GB each without starving votes? One machine has neither the disks nor the cores.
7. How many sends a second do 40 servers with 4 cores sustain, and do 27 take a burst of 2,000?
8. What are the figures of release 0.4?

## The main job: `storm`

One run at 51ea2333, before that commit was rebased, in the [reference setting](../../docs/performance.md#reference-setting). It had no violation. The shares of time come from `benchmarks/sample_host.py`, from 10 s to 60 s,
when 13 servers were dead. The phases of a block come from a build that logged each step of a view.

| Request | Typical | 90% | Slowest 1% | Last | The limit, and how it is counted | Typical / limit |
|---|---|---|---|---|---|---|
| **An emulated phone's inbox** | **1.21 s** | 1.43 s | **2.19 s** | 3.10 s | 0.73 s, and 0.96 s at p99: four round trips, and its records at 5 Mbit/s | 1.6 |
| A simulated fetch, on an unshaped link | 0.45 s | | 0.91 s | 1.76 s | 0.2 s: one round trip to a server, and one for its attestation | 2.3 |
| A send's acceptance | 1.45 s | | 2.67 s | 3.39 s | 0.65 s: twice a round trip to a server, 1.5 for the block, and half a block interval | 2.2 |
| A registration | 2.46 s | | 3.57 s | 4.02 s | 1.07 s ([storm.md](storm.md)) | 2.3 |
| Acceptance to mailbox, in slots of 1 s | 27 s | | 31 s | 32 s | About 10 s: the slot's lead of 3 s, and 15 steps of about 4.5 round trips | 2.7 |

| Phase of a block, from its proposal (median of 182 views) | Half of the 27 have finished | 90% | The last | The limit |
|---|---|---|---|---|
| Receive, check, sync and vote | 67 ms | 83 ms | 155 ms | 50 ms |
| Notarized; final, on the median server | 227; 335 ms | | | 100; 150 ms |

| Machines (median; worst) | Computing | Taken by the host | Waiting | Sent | Disk busy |
|---|---|---|---|---|---|
| 27 servers | 56%; 64% | 6%; 35% | 38% | 58 MB/s | 8% |
| 36 relays | 29%; 35% | 6%; 30% | 65% | 47 MB/s | 0 |
| 24 load hosts | 25%; 43% | 4%; 36% | 71% | 1 MB/s | 0 |
| 14 phone hosts | 15%; 19% | 3%; 22% | 82% | | 1% |

Of a server's 2.2 cores, agreement and the checks of envelopes took 0.65, mixing 0.58, clients' requests 0.30, and the pool of registrations 0.18. The rest was the kernel and the test network's tunnel.
No machine was limited by its disk. The servers mostly waited for the 27th vote.

**Why the last ones were last**

- **Phones.** All of the slowest 1% ran on one host, which lost 22% of its time. They waited 552 ms for a core, against 109 ms for a typical phone, and had no more records. The 929 phones of the other hosts took 1.20 / 1.72 s, which misses the goal too.
- **Blocks, and so sends and registrations.** One server cast 88 of the 182 last votes, and it lost 35% of its time to its host. Half of a vote's phase is the wait from 90% to the last server. With 13 liars, which vote, an acceptance took 1.04 s.

## The harder target: `shutdown`

The slow phones took 19.0 / 24.4 s and at most 29.0 s, against a floor of 15.4 / 19.2 s. None failed. The servers computed for 79% of the time and sent 116 MB/s each, which would fill a link of 1 Gbit/s.
Clients' requests took 0.76 core, agreement 0.66, registrations 0.60 and mixing 0.43. A vote's phase took 131, 186 and 252 ms. Registrations failed ([throughput-1](../bugs/open/server/throughput-1.md)).
Batches of one-second slots queued up, to 108, because slices are appended in order and blocks were slow.

## Batches of the default size

The trace is `storm` with its sends repeated for 240 s, and its phones and registrations moved to 150 s. Its header has `slot_s` 270, `compressed_slot`, and twice the users and the backlog. That gives a default batch without waiting for a slot of 20 minutes.

| | Closed | First hop | Last hop | Appended |
|---|---|---|---|---|
| 65,144 envelopes, beside the storm | 132 s | About 155 s | About 295 s | About 315 s |
| 54,856 envelopes | 270 s | About 285 s | About 405 s | About 420 s |

A hop took 12 s, against 45 to 50 s at 41c52674 on more starved machines, and [9 s by computation](../decisions/mixing-speed.md). The limit for the first batch is about 25 s, if its 31 ms a row were spread over all 108 cores.
It took 7 times that, because the hops are a chain: the servers computed for 32% of the time, and otherwise waited for the one author or for the attesters. The mixing threads took 0.58 core on the median server.

Two of the 120,000 sends had one fingerprint, and so found no position in the manifest ([manifest-2](../bugs/fixed/mixing/manifest-2.md)).

## Every run

Three sets of machines were used. The second was the most starved.

| Machines | Commit | Profile | Phones | Acceptance | Violations | Note |
|---|---|---|---|---|---|---|
| 88 | 41c52674 | `storm` | 1.24 / 2.56 s | 1.9 / 13.2 s | 46 | The generator's start delay had a p99 of 4.1 s |
| 88 | 41c52674 | Batches of default size | | | | Stopped after two hops, of 45 to 50 s each. Blocks fell to 1.3 a second during the storm. |
| 88 | 41c52674 | `storm` | 1.34 / 8.41 s | 6.4 s; 3,191 failed | 3,341 | 2.4 s |
| 119 | fc5c9093 | `storm` | | | | Blocks fell to one a second. The report was lost, because the next run was started before it was written. |
| 119 | c5475ac7 | `storm` | 1.11 / 2.34 s | 77 sends failed | 137 | 16 s. Its backlog has no cover, so its phones read a third less. |
| 115 | 51ea2333 | `storm` | 1.21 / 2.19 s | 1.45 / 2.67 s | 0 | 11 ms |
| 115 | c5475ac7 | `storm` | 1.09 / 1.99 s | 3.0 / 4.3 s to the receipt | 0 | 4 ms. No cover in the backlog. |
| 115 | 51ea2333 | Batches of default size | 1.21 / 3.63 s | 1.35 / 2.27 s | 2 | 13 ms |
| 115 | 51ea2333 | `storm-byzantine` | 1.22 / 2.21 s | 1.04 / 1.78 s | 0 | 15 ms |
| 115 | 51ea2333 | `shutdown` | 19.0 / 24.4 s | 2.44 / 6.82 s | 41,414 | 75 ms |

c5475ac7 missed the first target's p99 on both sets, and had violations only on the starved one. So machines alone can cause those. 962692f was not run beside it.

## What stands in the way

- **A phone's wait** is 0.48 s above its floor. On an idle machine it is 0.2 s above ([slow-phone.md](../decisions/slow-phone.md)). The wait for the host's cores is 0.11 s of the difference. A phone that first asks a dead server probably explains more, which was not measured.
- **A bare quorum** moves at the pace of its slowest server, so the gain lies in less work for each envelope on every server ([storm-1](../bugs/fixed/server/storm-1.md)). A cold sender makes 10 calls, and each copy of her envelope is gossiped again.
- **Mixing in slots of 1 s** took as much CPU time as before Groth's proof. The fixed costs of a hop probably dominate a batch of 500 rows.

## Release 0.4

The runs above are of 51ea2333 and earlier. These are of b3127c9a, on 118 machines that were not chosen, but for the collector. [performance.md](../../docs/performance.md#at-full-size) has every profile's figures.

| Request, in two runs of `storm` | Typical | 90% | Slowest 1% | Last | The limit, as above | Typical / limit |
|---|---|---|---|---|---|---|
| **An emulated phone's inbox** | **1.21; 1.20 s** | 1.50; 1.45 s | **2.22; 2.03 s** | 2.75; 2.57 s | 0.74 s | 1.6 |
| A simulated fetch | 0.44; 0.45 s | | 0.74; 0.83 s | 1.15; 1.42 s | 0.2 s | 2.2 |
| A send's acceptance | 1.21; 1.49 s | | 1.89; 2.56 s | 2.43; 3.43 s | 0.65 s | 1.9; 2.3 |
| A registration | 2.24; 2.50 s | | 2.98; 3.58 s | 3.91 s in the first | 1.07 s | 2.1; 2.3 |

| Machines in the first run (median; worst) | Computing | Taken by the host | Sent | Disk busy |
|---|---|---|---|---|
| 27 servers | 62%; 76% | 3%; 18% | 57 MB/s | 9% |
| 36 relays | 30%; 34% | 6%; 55% | 47 MB/s | 0 |
| 24 load hosts | 28%; 39% | 4%; 35% | 1 MB/s | 0 |
| 17 phone hosts | 14%; 20% | 2%; 27% | | 1% |

Of a server's cores, agreement and the checks of envelopes took 0.71, mixing 0.68, clients' requests 0.28, and registrations 0.20. So the changes to gossip and verification did not lower the CPU time that a server uses.

- **The slowest phones** again ran on starved hosts: in both runs, 9 of the slowest 10 were on 3 of the 17. They waited 340 to 460 ms for a core, against 105 ms for a typical phone. The others took 1.19 / 1.71 s and 1.18 / 1.71 s, which still misses the goal.
- **A wrong guess:** that asking a dead server explains a phone's time above its floor. At 51ea2333, that excess had a median of 449 ms before the kill and 451 ms after it. The relay's greeting omits dead servers, so asking one costs no round trip.
  What remains is the server's round trip, the relay's two delays, the wait for a core, and a link that carries 1.3 times the bytes of the records.
- **The slower run's acceptances** had a server that lost 35% of its time, against 18% in the faster one.
- **`shutdown`** took 1.21 times a phone's own floor at the median, for [TCP's reasons](../decisions/slow-phone.md#what-limits-it). Its servers computed for 78% of the time and sent 114 MB/s each. Its registrations are [throughput-1](../bugs/open/server/throughput-1.md).
- **Mixing** took 5,152 s of CPU time for 152,768 rows in default batches, or 34 ms each. The first batch closed at 132 s, had its first hop at 156 s and its last at 310 s, and was appended at 324 s.
- **2,000 sends a second** are [overload-1](../bugs/open/server/overload-1.md), and the slow disk is [disk-1](../bugs/open/server/disk-1.md).

### Eviction

At 0dcaf61f, 12 wiped servers each copied 14.5 GB at about 45 MB/s, whatever their hosts took of their time. That is the supply: 28 peers with 19 MiB a second each, divided by 12. The one whose log was read voted 348 s after its restart.
No vote starved, and blocks were at most 2.3 s apart outside the outage. The goal of 100 s needs 60 MiB a second from each peer, which 13 Byzantine servers could then draw too, beside the 48 of blobs and a storm's 114 MB/s. So the limit was left.
Lending pages the blobs' unused rate would keep that sum, and was not built.

The lab allows 225 s after a run for catching up and dumping the logs together. Ten servers missed that, which it counts against P1, so their logs were not compared. The other two copies were.

### The first target, on one machine

`storm --scale 0.1` ran alternately, three times each, without a violation. The phones of 962692f took 1.15 / 1.92, 1.15 / 1.50 and 1.18 / 1.54 s, and those of c5475ac7 1.22 / 1.67, 1.20 / 1.56 and 1.20 / 1.61 s.
Registrations took 1.9 / 2.3 s in both, and c5475ac7 used 13% less CPU time. Its lab also delays the phones' calls from a relay to a server, which that of 962692f did not. So the code does not explain a p99 of 2.6 s at full size.
