# The baseline, and first use through the CLI

Both commits send straight to the servers, which also sent all cover. Mixes replaced that; see [sending.md](../decisions/sending.md) and [passes.md](../decisions/passes.md).

The baseline is commit 6ffc66941d0adfaadbdf0ff76eaaa13292ea533c. It sends votes and certificates
to everyone, and whole blocks. This entry compares it with 095d990, both as release builds.

```sh
benchmarks/measure.py first-use --binaries target/release
benchmarks/measure.py fetch --binaries target/release --servers 4 --records 10000
```

## Start and first use

The two commits ran in turn on an otherwise idle machine with 32 AMD EPYC cores, three times each. The
figures are the median and range of the wall time of a whole `qcf` process. The cluster is the default
one: 40 servers on loopback, and a mean relay delay of 50 ms in each direction.

| Step | `baseline` | 095d990 |
|---|---|---|
| `cluster up` with its key ceremony (goal: 15 s) | 2.4 s (2.3 to 2.5) | 2.7 s (2.3 to 2.8) |
| Start-up: `address`, which is offline | 7 ms (6 to 7) | 5 ms (5 to 6) |
| `register`, with mail and proof of work | 983 ms (815 to 1,098) | 1,004 ms (819 to 1,036) |
| `send` from a new profile, median of 9 | 417 ms (417 to 423) | 561 ms (561 to 621) |
| `fetch` of 10 records, 24 to 27 kB | 288 ms (255 to 334) | 301 ms (287 to 363) |
| `fetch` of 10,000 records, 3.4 MB, from 4 servers | 738 ms (728 to 909) | 816 ms (807 to 1,018) |

Only the ranges of `send` are disjoint. It now waits a mean of 200 ms before it submits, so that a
request cannot be told from cover by timing (`privacy-audit.md`). The large fetch uses all 32 cores and
10 s of CPU in both commits. On 4 cores a record costs 0.7 ms (`mailbox-size.md`).

## Idle CPU: the goal of 2.5 cores is missed

The figures cover all servers, the relays and the mail sink.

| State | Blocks a second | `baseline` | Later | Machine |
|---|---|---|---|---|
| The first 7 s, before cover starts | About 3.6 | 3.01 cores (2.95 to 3.06) | 2.46 (2.17 to 2.48) | Idle, three runs |
| Steady, with the default cover | About 6 | **5.9** | **4.9** | Shared, one run of 25 s |
| The same | | 5.9 (5.5 to 6.5) | 5.7 (5.0 to 6.2) | Shared and busy, three runs |
| The same, servers only | 6.6 | | 4.2 | Idle, one run |
| Steady, with `collectors` | 5.8 | | 3.6 | Shared and busy, one run |
| Steady, without cover | 3.2 | | 2.3 | Shared and busy, one run |

"Later" is 095d990 on the idle machine, and a build about ten minutes older on the shared one.

The default cluster has 2,048 mailboxes, so its servers send 17 cover records a second. Each is a real
send, and together they keep the log near its shortest block interval. That doubles the CPU time.
`cluster up --users` with a small value reduces the cover in proportion. The default stays, because
cover is part of what the local cluster shows.

**Wrong measurement.** The first row looked like the goal met. The cost of a block times the block rate
(`vote-routing.md`) gave 4.2 cores, which did not agree. A server without state waits 10 s before it
schedules cover, and our sample had ended by then. The script now waits 12 s.

## On a quiet machine, at b3124e5

The two commits in turn on a 32-core AMD EPYC that ran nothing else, three runs each, with `measure.py first-use`.

| | `baseline` | b3124e5 |
|---|---|---|
| Idle cores, with cover | 4.98, 5.60, 5.59 | 5.02, 5.15, 5.47 |
| `cluster up`, s | 2.8, 3.0, 2.3 | 3.0, 3.0, 2.6 |
| `register`, ms | 990, 860, 931 | 689, 837, 810 |
| `send`, ms | 428, 400, 355 | 526, 646, 558 |
| `fetch` of 10 records, ms | 369, 230, 297 | 331, 507, 449 |

On a shared machine the idle figure of one build ranged from 5.0 to 8.7. [leader-timing.md](../decisions/leader-timing.md) says why it stays.

## A tenth of the storm, where `baseline` keeps up

`qcf-lab generate storm --scale 0.1` with a new seed for each run, then `qcf-lab replay --rtt-ms 100 --relay-delay-ms 0`:
40 servers on that machine, each commit with its own lab, in turn. Times are p50 / p99 in ms. Nothing failed.

| | `baseline` | a7268fa |
|---|---|---|
| Inbox, 100 phones | 487 / 1,666; 506 / 1,111; 489 / 3,004 | 542 / 1,342; 560 / 1,157; 539 / 907 |
| Verified pages | 448 / 682; 451 / 693; 446 / 681 | 472 / 850; 471 / 840; 481 / 851 |
| Submit | 452 / 614; 453 / 634; 453 / 638 | 433 / 622; 433 / 651; 439 / 693 |
| Registration | 1,409 / 1,728; 1,416 / 1,667; 1,385 / 1,701 | 1,138 / 1,508; 1,149 / 1,336; 1,190 / 1,546 |

**At this load the pages are slower than the baseline's,** by 25 ms at p50 and 165 ms at p99. The cause was not isolated, but the
arithmetic fits one change: a fetch starts at one server instead of two ([storm.md](storm.md)), and each dead one costs a round trip
to the relay. With 13 dead, one fetch in 100 meets four in a row. We keep it, since two servers cost every fetch 6 kB of its 16.

Not built: a relay's greeting already lists the servers that it reaches, so a phone could skip the others for free. The lab's
phones share old connections, so it could not have measured that.
