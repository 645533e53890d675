# Hedging in the client

The paged download that this entry describes has been replaced; see [read-stream.md](read-stream.md). Its hedged calls remain.

## Problem
A fetch has three waits: a head (one round trip), pages, and a fresh checkpoint (a block). A third of the
servers may be silent, and a client must not remember which, or its choice would identify it. Small requests
can go to several servers; pages cannot without doubling the bytes.

## Design
Head and nonce go to the same two random servers. Pages start under the first head and go only to servers
that have answered in this fetch, so a silent server gets no page until a large download tries more servers,
where it costs a late page and no bytes. A page is requested again only when another server has overtaken it,
or, one at a time, when nothing arrives at all.

## Measurements
The real client core against the simulated servers of `crates/qcf-client/src/tests/simulation.rs`, in virtual
time: 40 servers, 13 of one kind, 100 ms round trip, 450 ms to a fresh checkpoint, unlimited bandwidth, no
handshake and no decryption. Liars show their head first. 500 fetches of 580 records and 300 of 5,500, so a p99
rests on 3 to 5 samples. Times are to the last verified page; bytes are all responses over the records' size.

| The 13 | 580: p50 / p99 ms | Bytes | 5,500: p50 / p99 ms | Bytes |
|---|---|---|---|---|
| Honest | 450 / 450 | 1.09 | 450 / 450 | 1.04 |
| Dead | 450 / 550 | 1.09 | 450 / 600 | 1.04 |
| Silent | 450 / 876 | 1.08 | 700 / 1,173 | 1.04 |
| Old checkpoint | 450 / 720 | 1.12 | 450 / 720 | 1.05 |
| Truncated pages | 450 / 460 | 1.85 | 470 / 480 | 1.20 |
| Head, then no page | 590 / 1,280 | 1.09 | 590 / 1,810 | 1.04 |
| Head, then 5 s a page | 450 / 1,610 | 1.09 | 590 / 1810 | 1.04 |

A forged page costs its bytes before it can be checked, which is why that row misses the goal of 1.1. 95,000
records take 1.5 s with unlimited bandwidth, 2.9 s at 100 Mbit/s and 52 s at 5 Mbit/s, with 1.04 times the bytes.

## What failed
| Wrong guess | Effect | Fix |
|---|---|---|
| A stall is 3 round trips without a page | At 1 Mbit/s a page takes 7: 3.4 times the bytes | Scale with the fastest page, which no liar can raise |
| 1.5 times the fastest page is enough | One duplicate widens the next gap, which causes the next duplicate: 1.52 | 3 times: 1.10 for 5,500 records, 1.04 for 95,000 |
| Probes can back off by doubling | p99 2,930 ms for 580 records against withheld pages | Four evenly spaced probes first: 1,280 ms |
| 4 pages for a server that has only shown a head | Truncated pages cost 1.94 times the bytes | 2 pages: 1.85, a small gain |
| The fresh checkpoint has a fixed timeout | `stale` at 320 kbit/s, where it queues behind the pages | The timeout applies only while no page is outstanding |
| Two more servers every 6 round trips, without end | The lab saw a CPU-starved cluster collapse at 625 fetches/s, with p50 17 s | The delay doubles from the third wave, and the stall delay follows the head's latency. Under 20 calls when every answer takes 2 s; not measured again in the lab |

Small fetches on very slow links paid for the first probes: 580 records cost 1.6 times their bytes at
1 Mbit/s and 3.0 times at 320 kbit/s, because the client could not tell a slow link from a withheld page until one
page was complete. The connection now reports partial responses ([slow-links.md](slow-links.md)), and 768 records
cost under 1.15 times their bytes at 32 kbit/s.

A fetch with nothing new received 23 kB from a real cluster, above the goal of 16 kB. The aligned tail is
13.5 kB of that ([profile-storage.md](profile-storage.md)), and each head or fresh checkpoint is 3 kB.

## Decryption
`cargo bench -p qcf-client --bench trial_decryption`, on 32 shared cores at a load above 100, best of 400
alternating rounds: a trial takes 0.554 ms against 0.535 ms for a bare pairing on precomputed lines, or 0.965
times its rate. 5,500 records took 4.7, 2.2 and 1.2 s on 1, 2 and 4 threads; the load allowed no figure beyond that.
