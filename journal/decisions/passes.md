# Passes, slot changes and fixed quotas

## The problem

A slot releases 300,000 records at once, and they must be saved within 90 s. They have no work that a server can check, because
the entry checked it. The replica was built for single records, and three of its defences had been turned against honest servers:

| Defence | Attack | Effect |
|---|---|---|
| The flood detector counted evicted gossip as waste | A client raced free records for one mailbox at 13 honest servers | 38 of their 200 paid submits got a receipt in 3 s |
| One adaptive limit on a block's paid records | Each liar gossiped 4 records to the next leader alone | A hot mailbox fell from 300 to 112 records a second |
| The price changed with the epoch | Operators raised it during sends | Up to 31 sends ended `unknown` |

## What a pass covers

| Option | Cost for each record | Problem |
|---|---|---|
| A signature on each record | 64 bytes, and 69 µs on each server: 21 s of CPU for a release | Slower than the 17 s floor of the writes |
| A signature on a Merkle root, and a path in each record | 296 bytes on top of 337 | Nearly doubles gossip and the block log |
| A signed list of ids, shared by the records of a block | 32 bytes | A liar gossips each record alone with the whole 4 kB list |
| **A group that a block takes whole** | 0.6 bytes and 0.5 µs | One record that is already saved would void the other 127 |

The figures are computed. The design had the pass as a third tag of a submission's work. Groups are a second list in the body
instead, so `Submission`, which profiles store, is unchanged. A proposal names 128 records in 80 bytes.

A sender knows her own record, and any server sees a group before it is committed. Either could save one record first, with work.
So a block skips a group's repeats, and still counts them against the pass limit. It needs one new record, or a leader could use
up the limit by repeating a group.

An exit signs a second time to address a group to one server. Without that, a liar could submit the same four groups to every
honest server, fill all their queues, and cut the rate to about 1,500 records a second (computed).

The limit needs a count for each unexpired slot in the agreed state. A stateless rule was considered, in which a pass names its
index in the release. It bounds nothing, since a lying exit signs one index many times.

## When a change applies

My first version had the proposal name the first slot of its new settings. A proposal is valid for 7 days, so that slot had to lie
7 days ahead, or the proposal could become too late while 27 operators approved it. Now the block that applies the change derives
the slot from its own time, and puts the old settings and the draining mixes into the configuration. Operators only edit
parameters, and a lying mix loses its slots 40 to 50 minutes after the change.

A record with work has the price of the slot that its expiry names. So no change voids work, and the rule that excused a peer's
invalid work after a rise is gone.

## Quotas

Each server is an origin, with a fixed quota of 40 / n groups and 40 / n records with work in an honest leader's block. The flood
detector, both adaptive limits, the counts of records held in advance and the refunds are deleted. One rule remains, which depends
only on the view numbers: a block halves for each late view.

The other candidate was to propose only groups that a quorum has acknowledged. It was not built. Liars acknowledge everything,
give a group to 14 honest servers and withhold their votes, so 13 honest voters still fetch. That halves the leader's worst upload
and adds a message between each pair of servers. Fetching ahead from any holder would remove it, at the price of more machinery than was
deleted.

**The cost of fixed quotas:** 13 liars with a supply of groups make each voter fetch 560 kB, where the adaptive limit allowed 176 kB.
The leader then uploads 15 MB, which takes 120 ms at 1 Gbit/s and would fail the view at 100 Mbit/s. That is computed: the simulation
limits each connection's rate, but not a server's uplink.

In the simulation, a release of 40,000 records at a round trip of 70 to 90 ms, from the first submission to the last verified receipt:

| Servers | Liars | Records a second | Longest gap between receipts of records with work |
|---|---|---|---|
| 7 | 0 | 30,500 | 340 ms |
| 7 | 2 | 15,400 | 432 ms |
| 40 | 0 | 29,900 | 339 ms |
| 40 | 13 | 8,500 | 663 ms |

The liars withhold their votes, and gossip a lying exit's groups to a fifth of the honest servers. The goal needs 3,333. The last row
misses the bound of 10,000 that the test sets for 7 servers. These are single runs in virtual time, which a seed repeats exactly.

## What failed

- **Deleting the cache of evicted records, while records still expired from the mempool after 100 round trips.** On a network with a
  round trip of 3 s, nothing was committed in 300 s. Leaders propose the oldest records, which voters had just evicted. Eviction by age
  is now gone too: queues are bounded, and every valid entry gets its turn.
- **A simulated exit that gave up on a server after 1.5 s.** With 2 liars of 7 it reached 6,300 records a second, because it went
  back to them. Avoiding such a server for 3 s gave 15,200, but only 5,300 with 40 servers, where an honest server's full window
  probably takes longer than that timeout. Sending the group to a second server, and leaving the first request open, gives the table above.
- **Groups on the gateway's slow thread.** Every request over 8 KiB went there, and 32 costly changes fill its queue, so any client
  could have stopped all releases. The gateway now opens a request before it chooses the thread.
- **A default slot length in decoded parameters of version 1.** A released network with periods of 60 s then failed the rule that a slot
  fits in a period. The published vectors caught it.
