# The baseline, and first use through the CLI

The tag `baseline` is commit 6ffc66941d0adfaadbdf0ff76eaaa13292ea533c. It sends votes and certificates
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
