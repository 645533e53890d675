# Who receives votes and certificates

**Problem.** Each block takes two rounds of votes, and each round ends in a certificate. The engine
sends all four messages from every server to every other: 4n(n - 1), or 6,240 messages a block at 40
servers. The goal for agreement is 0.1 core and 100 kB/s for each server, and a receipt in 450 ms at
p50 and 600 ms at p99.

## Options

`router.rs` in `qcf-consensus` chooses the recipients, so the engine and its voting rules are the same
in all three. The setting is `consensus.vote_routing`, which only `qcf-lab serve` accepts
([engine-messages.md](engine-messages.md#settings)).

| Option | Votes | Certificates | Messages from each server |
|---|---|---|---|
| `all_to_all` (the baseline, 6ffc669) | To everyone | To everyone | 4(n - 1) |
| `lazy_certificates` (the default since 9dabc90) | To everyone | After one round trip, to servers whose votes do not show a later view | 2(n - 1) |
| `collectors` | To the next three leaders, and to everyone if no certificate comes in two round trips | From those three to everyone | About 13 on average |

Votes and certificates that skip a view always go to everyone.

## Cost of a block

All figures are from commit 095d990 on an otherwise idle machine with 32 AMD EPYC cores. Only the
routing differs between rows; records spread by gossip in all. Each row is one run of 5 to 8 s, as the
mean over the servers, with the default cover as the only load.

```sh
benchmarks/measure.py block-cost --servers 40    # and 10, 100
```

| Servers | Routing | Messages | Bytes | CPU | Blocks a second | kB/s | Cores |
|---|---|---|---|---|---|---|---|
| 10 | `all_to_all` | 36.0 | 3,618 | 11.3 ms | 6.6 | 24 | 0.07 |
| 10 | `lazy_certificates`* | 18.0 | 1,674 | 9.8 ms | 3.6 | 6 | 0.04 |
| 10 | `collectors` | 11.1 | 1,111 | 10.4 ms | 6.6 | 7 | 0.07 |
| 40 | `all_to_all` | 156.0 | 15,678 | 18.8 ms | 6.4 | 101 | 0.12 |
| 40 | `lazy_certificates` | 78.0 | 7,254 | 15.7 ms | 6.6 | 48 | 0.10 |
| 40 | `collectors` | 12.6 | 1,286 | 10.5 ms | 6.6 | 8 | 0.07 |
| 100 | `all_to_all` | 397.3 | 40,488 | 32.1 ms | 6.0 | 241 | 0.19 |
| 100 | `lazy_certificates` | 197.7 | 18,786 | 26.4 ms | 6.6 | 123 | 0.17 |
| 100 | `collectors` | 12.9 | 1,293 | 11.7 ms | 6.6 | 9 | 0.08 |

Messages and bytes are the votes and certificates that a server sends, without the transport's framing.
Other peer traffic added 1 to 4 messages and up to 1.7 kB a block. CPU is the whole server process.

\* Cover had not started in this run, so its blocks were empty and its CPU is not comparable. A rerun
with cover on a busy machine gave the same message count. The script now waits for cover.

## Latency

40 servers, 100 ms apart, on the same machine, with no relay delay. The traces are the first 20 s of
each profile at scale 0.2 (100 sends a second, about 2,000 in a run). The faults of `leader-crash` come
at 5, 10 and 15 s. No send failed, and no run had a violation.

```sh
benchmarks/measure.py latency --profile peak --seed 1
benchmarks/measure.py latency --profile leader-crash --seed 2    # and 3
```

| | `all_to_all` | `lazy_certificates` | `collectors` |
|---|---|---|---|
| `peak`: submit p50 / p99 | 444 / 596 ms | 450 / 590 ms | 508 / 845 ms |
| `peak`: messages and CPU a block | 156, 34.5 ms | 78, 30.9 ms | 13, 26.8 ms |
| `leader-crash`: longest write gap, two seeds | 581, 581 ms | 575, 588 ms | 585, 587 ms |
| `leader-crash`: submit p99, two seeds | 705, 879 ms | 778, 889 ms | 1,062, 1,020 ms |
| `leader-crash`: messages a block | 161 | 90 | 18 |

## Each option's gain, at 40 servers

- **Lazy certificates over all-to-all:** half the messages, 54% fewer bytes and 3 ms less CPU a block.
  The differences in latency are smaller than those between seeds. The CPU saving is only 16% when idle
  and 11% on `peak`.
- **Collectors over lazy certificates:** a sixth of the messages and bytes, and 4 to 5 ms less CPU a
  block. The cost for each server stays flat up to 100 servers. A receipt takes 58 ms longer at p50,
  which is one more hop, and 255 ms longer at p99.

## Choice

`lazy_certificates`. It is the cheapest option that meets the latency goal: half the byte goal, and at
the CPU goal. Collectors save 0.03 core of a server's two, and miss both latency goals. They would
suit a large roster, as an agreed parameter: by these figures lazy routing passes 100 kB/s at about 80 servers.

**Wrong guess.** We expected collectors to add a whole round trip, and to lengthen the gap after a
crash, because a server hears from too few peers to know which leaders are down. They add half a round
trip, and the longest gap is the same for all three. The loss is in the p99.

**Not measured.** Latency at 100 servers, the full send rate, and collectors that lie.
