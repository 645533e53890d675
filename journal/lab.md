# The lab's replay

## Problem
One tool has to drive 4 servers in a test and 56 machines in a benchmark, keep 5,000 fetches a second
on schedule, and leave a history that someone else can check.

## One code path for one host and many
| Option | Why not, or why |
|---|---|
| A local driver that signals processes, and a separate set of commands for hosts | Two implementations of every fault, and the second would run only on rented machines. |
| Independent roles and a fixed start time | The time that a preload takes is not known in advance, so the start is either wasteful or missed. |
| Independent roles that meet through write-once files on a collector | Chosen. A local replay is one host with every role, so every test exercises the multi-host path. |

## Who "leader" is
The first idea was that each supervisor asks its own server whether it leads. Servers enter a view
at different times, so zero or two would answer yes, and a 14th failure would void a run. One
witness, which every supervisor derives from the trace, now names the leader for all. It skips
servers that are faulty or that a later fault names, so that "13, the leader among them" is exactly
13. With 10 servers on a machine at load 100, kills took effect 77 to 132 ms after they were due.

## Shards by mailbox
Sharding by operation would put a send and the fetch that must see it on two clocks, and a cursor
would need positions from other shards. Sharding by mailbox makes both local. The cost is skew: the
top reporter's shard gets 5% of all sends on top of its share.

## What the history keeps
A storm downloads about 90 GB, so a fetch keeps its head proofs and one digest of its leaves. The
leaves come once, from one honest server; the other servers give a length and a root for each log.
A run with 12,461 fetches, 1,209 sends and 225,000 preloaded records took 30 MB.

## Measured (32 cores shared with compilers, load 100 to 170, so these are lower bounds)
| Run | Result |
|---|---|
| Preload, 10 servers, 36,000 records | 10,600 records a second |
| Preload, 7 servers, 225,000 records | 5,700 records a second |
| 207 fetches a second of 218 kB at p50, with 32 sampled phones | 1.6 cores in the shard, trial decryption included; start delay p99 45 ms |
| 625 fetches a second, when the shard got only 2.3 cores | Collapse: start delay p99 2.3 s, fetch p50 17 s, 18% failed |

The collapse is the client's hedging: each slow fetch kept adding calls, and each call costs two
X25519 multiplications, which were about 40% of the time on the shard's I/O threads. The report
therefore shows the start delay and the calls per operation, so that a run that the generator limited
is not read as a slow server.

## Wrong guesses
- The first `chaos` had outages of 3 to 7 s. Clients wait 12 s, so 120 s of chaos at 10 servers produced
  no refused send and no stale fetch. One outage now lasts about 15 s.
- `ramp` steps were first grouped by when each submit started. Under overload the starts bunch up,
  which moved the apparent end of the overload and gave a recovery time of 0. They are now grouped by
  when the send was due.
