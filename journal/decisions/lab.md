# The lab's replay

The lab now sends through mixes, without allowances ([passes.md](passes.md)), and its main figure comes from real processes ([reference-phone.md](reference-phone.md)).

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

## Several traces in one call

**The hang.** A shard exits as soon as it has uploaded, which is before the collector does. Started again, it
found every trace of the old collector done and exited, and the next collector waited for it without a
timeout. Each collector now has a session id in every URL, and a host does not join a session that it has left.
Every wait of the collector has a timeout, and hosts compare a digest of their traces and delays.

**Where the idle time went**, from a collector's log of a full-size `storm-byzantine` on separate machines:

| Phase | Before | Change |
|---|---|---|
| Start of the servers | 8 s | None; only the first trace of a call pays it |
| Registering 1,000 sampled phones | 35 s | Overlaps the previous trace's dumps; twice the window; no Maildir polling. 8 SMTP connections had limited each server to about 23 mails a second. |
| Start delay and last operations | 4 s | None |
| Resolving, and uploading the shards' histories | 3 s | The upload overlaps the dumps |
| Catching up, dumps and merge | 10 s | The merge overlaps the next trace's preparation |
| Check | After the last trace, while all other hosts idled | Overlaps the next trace's preparation |

The new figure at full size was not measured here. On one machine, from the last operation to the next trace's
start delay, it is 4 s at 7 servers and scale 0.04, and 3 s at 40 servers and scale 0.01 (7 s with a cold start).

**The check** of a history of 393 MB with 300,000 fetches took 7.0 s on 8 threads at load 80, and takes 5.8 s now
that it is parsed once and in parallel (one run each; 10 s of CPU either way). I expected parsing to dominate and
to need more work. It runs between traces, never during one.

**What a trace inherited.** Leader penalties last 320 views and then 1,280, far longer than the pause between two
traces. A storm's 13 dead servers were therefore still excluded in the next one, and by reading the rule of that
time they also displaced the penalties of the next 13. Waiting them out would cost minutes. A parameter change
clears them in about a second, so every trace now starts with one. Longer logs remain: a later fetch starts inside
a page, not at position 0, and a wiped server transfers more. The report states both starting conditions.

## Mail
A long poll on a Maildir returned at the first of 40 mails, so the others cost one or two more round trips, and
each registration polled the file system every 20 ms. Streaming from the Maildirs would have kept 4,000 file
creations a second on the collector's disk. The collector now runs the product's SMTP server and keeps the
codes in memory. 4,000 mails a second were not measured here.

## Cold start
Evicting the stopped server's files was not enough: the first `storm-cold` read 0 MB during the trace. Each server
had read its whole 27 MB at its start, because it reads its unexpired records, and the preload was under
three minutes old. With a second eviction once the server is active, 7 servers read 181 MB in a 12 s storm, which
is the whole backlog on each.

## A dump below the final height
Found while tracing the flood test: a server dumped at height 22 when the final height was 56. The supervisor
waited for the height in the status, and the dump read the tip, which follows the disk. For an honest server that
would have been a false violation of P1. The request now carries the height.

## The flooding-peer test on 2 cores
The flooder's 5,120 unpaid records a second drain the overall allowance in 2.4 s, and from then on every honest
send pays. That is about 30 sends and 8.5 s of Argon2, on 30 threads that share the cores with four servers.

| Run (shared machine, load about 90) | Sends before 2.8 s | Later sends |
|---|---|---|
| Release, all cores | At most 0.6 s | 0.2 to 0.8 s |
| Release, pinned to 2 cores | At most 0.4 s | 9 of 27 passed the 12 s timeout; longest gap 7.5 s |

No record is lost: those sends are `unknown`, and resolve. Where the pinned cores were themselves contended and
the cluster got about one, the flood alone cut agreement to under one block a second, before anyone paid.
The profile of such a run is flat.

A variant of the test with 1/64 of the record difficulty passed 6 of 6 runs on 2 cores. It was dropped, as it
lightens the workload and hides the fault: one server took the whole allowance, because blocks were filled in
order of arrival. Since ae50399 orders records fairly by origin, no honest send pays. In three runs of the
unchanged trace on 2 cores, in the dev profile, the slowest submit took 0.58, 0.40 and 0.52 s.

## Three ramps that ended in their first step

They came after 18 traces, each with an epoch of its own. The phones started from the founding network file and fetched one link in each round trip, which outlasted the 1.5 s of warm-up. The sends of the first second then passed the 2 s limit, and the reports said 0 sends a second. The same delay is in the first second of the runs at the default relay delay. Phones now start with the epochs that the preload knew. A real client with an old network file pays those round trips once.
