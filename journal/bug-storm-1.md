# storm-1: a storm at scale 0.1 overloads one machine once the servers mix (open)

**How it shows.** `qcf-lab generate storm --scale 0.1`, replayed with `--rtt-ms 100 --direct-backlog` on 40 servers, a release build of 208bcaaa and one machine with 32 virtual cores. With the separate mixes, the same
profile had no violation ([vote-journal.md](vote-journal.md)), though without cover in its backlog and on another day.

| Seed | 1799557032 | 1799557215 | 1799557424 |
|---|---|---|---|
| Violations of P4, P5 and P6 | 69, 4,016 and 2 | 115, 4,747 and 2 | 105, 2,224 and 2 |
| Failed acceptances, of 3,000 | 1,703 | 2,732 | 1,922 |
| Failed registrations, of 120 | 69 | 115 | 105 |
| Failed reference phones, of 100 | 35 | 52 | 55 |
| Longest gap in writes | 38 s | 42 s | 28 s |
| Cores that the servers used | 13.8 | 11.0 | 12.1 |
| CPU time; time that the virtual cores waited for the host | 2,902; 1,724 s | 2,597; 2,764 s | 2,788; 2,768 s |

No other promise was violated, P10 included. Each report warned that the load generator was a limit, and that the phones waited for a core.

**Cause.** Not established. The host gave the machine only half to two thirds of the time that it asked for, so these runs cannot tell the cost of mixing from a starved host. The profile's slots are short, and each
is a batch of 14 hops. Mixing has a lower priority than votes and reads, so it should cost only delivery time; whether that holds here is the first thing to check.

**Test.** None yet.
