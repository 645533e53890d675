# A queue for reads, and a relay past its CPU capacity

## Problem
With the stream, `outage-storm` at full size gave 1.31 / 5.7 s on emulated reference phones. The servers answered
1.2 s after the restart, but every relay limited operations from 1.9 to 9.5 s. Phones that came in the second second
waited longer than those of the first, and a fetch made 24 calls at p99.

## What failed
The first design parked each read at the relay until its server or a quorum returned. That released 12,000 reads
at once onto cold connections. Clients had hedged while parked, and hedged again when the first chunks were late.
The limit also counted streams that only waited for a block. New phones were then refused, and their random
backoff of up to 6 s made the tail.

## Options
| Option | Verdict |
|---|---|
| A shorter backoff, or `Retry-After` | On paper: each retry costs a relay CPU time, and the order stays random |
| Queue the sealed requests | On paper: a client cannot tell the queue from a silent server, so it hedges |
| **Queue the operation, before it names a server** | Chosen. Its wait is link time, so it neither hedges nor times out. It costs a round trip, only while there is a queue |

A gateway accepts connections before its server serves, so the queue opens on the probes' word and not on the
connections. A waiting client pinged every 0.4 s, which for a full queue would be 40,000 pings a second; the
interval now doubles. A phone still makes three handshakes during an outage, because one relay's word that all
servers are down must not be believed. The relays are idle then.

## Result
A quarter-size `outage-storm` on separate machines, its first 20 s, one run each. With 138 reference phones their
p99 is the second slowest, so the simulated phones' figure is the steadier one. The parts were not measured by
themselves.

| Relays | Reference phones' p99, before; after | Simulated phones' p99 | Calls at p99 |
|---|---|---|---|
| 10 | 2.16; 2.73 s | 2.00; 1.61 s | |
| 6 | 4.05; 3.29 s | 2.88; 2.08 s | 17; 4 |
| 3, 92% busy | Not run; 5.6 s, none failed | | |

## Backoff in a long outage
`outage-storm` leaves no time in a client's backoff. At scale 0.03 on one machine the servers voted 0.82 s after their restart, and the slowest simulated fetch took 1.25 s:
that, plus one ordinary fetch.

A phone that came over 6 s before the restart did lose time. The relay had let it go on, so it called every server and then backed off by up to 2 s. It now
joins the queue again. With phones that came 7 to 8.5 s before the restart, the p50 / p99 fell from 9.5 / 12.1 s, which is their timeout, to 9.2 / 10.0 s. One run each, at scale 0.02.

## CPU overload
This first design was replaced by the wait notice of the next section.

A refusal costs a handshake, a third of a whole read. So a saturated listener stops accepting, and the excess waits
in the kernel. `cargo bench -p qcf-relay --bench overload` offered one relay thread 3,000 reads a second for 5 s,
twice its capacity. Three runs on an idle 32-core AMD EPYC, before the queue existed:

| | Served a second | Refusals and failures | All served after |
|---|---|---|---|
| Accepting everything | 1211, 565, 1103 | 2,771; 150,869; 15,845 | 11.4, 25.0, 13.6 s |
| Pacing the accepts | 1441, 1363, 1509 | None | 10.2, 11.0, 9.9 s |

At 6,000 a second neither finished within the run's time limit, and the cause was not found. Its 30,000
connections exceed both the kernel's backlog and the client's range of ports.

That bench is gone. It ran the relay and its clients in one process, where the clients held all 20,000 descriptors, and
every `accept` failed with `EMFILE`. A relay by itself stays below its limit.

## Twice the capacity, on real processes
`benchmarks/overload.py` with 7 servers, 3 relays and simulated phones that read 880 records. Release builds, on 7 to 16 cores of
a machine that was busy with builds, so a core's capacity varied by a third between runs. Each cell is one run. Capacity is the rate at
which the backlog was served after the load.

| Saturated | Before: served a second; capacity | After |
|---|---|---|
| The servers' one core | 220 of 1,200 offered; 450 | 350 of 700; 330 |
| A link of 1 Gbit/s | 177 of 380, and 150 in the first 8 s; 197 | 189 and 191 of 400; 198 |
| The relays' one core | No result: the phones' hedged dials used up the load generator's descriptors | 746 and 886 of 1,800; 920 and 1,020 |

No fetch failed in the runs that have a result. The three changes were not measured by themselves.

| Problem | Change | Set aside, on paper |
|---|---|---|
| Limiting began after about 0.9 s, and clients hedge after 0.5 s. The hedges were seconds of work, during which the limit fell to its minimum | Reads are limited after two late updates. The limit does not fall while the load is above it | Refusing sends as early: a burst would lose them |
| Connections waited in the kernel's backlog, where a client cannot tell overload from a dead link. It dialed every relay, and by the code gave up after 12 s | The relay accepts them, delays the handshake, and sends a wait notice | A handshake for all and then the queue: a quarter of a read each, so two thirds of the goodput |
| In order of arrival, everyone waited until the backlog was gone, which takes as long as the overload lasted | A read that has waited for 3 s gives way to later ones | Newest first: it lengthens the tail of a short burst, such as the one after an outage |

From 5 s after a load of 8 to 10 s, new fetches took 0.5 to 0.9 s at each second's median and 1.5 s at most, against 0.32 and 0.6 s on an idle
network. They return to that once the backlog is served: until then the path keeps its target delay of 200 ms, and the queue costs a round trip.
