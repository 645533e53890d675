# Registrations at 300 a second, and less work for each envelope

## Problem

At full size, 76% of 300 registrations a second failed ([throughput-1](../bugs/open/server/throughput-1.md)), and a bare quorum moved at the pace of its slowest server ([storm-1](../bugs/fixed/server/storm-1.md)).
A block took 108 records with work from 27 origins. A client gave up on its notice after 12 s, and by then had sent each of its two records to about 22 servers, each of which verified and gossiped it.

## The roofline of a registration

With 13 servers down, every other one does all of this for every registration. The times are those of [registration.md](registration.md) on an idle core, with today's counts.

| Operation | Count | ms |
|---|---|---|
| Key shares: a hash to G2 and a multiplication, for 7 periods and 2 or 3 archives | 9 or 10 | 3.5 to 3.9 |
| Recomputing the notice's records: a hash to G2, two multiplications and a pairing | 2 | 2.1 |
| Proofs of work: the challenge and the two records | 3 | 1.4 |
| The notice's certificate | 1 | 1.1 |
| The token twice, the sender token, and sealing | | 0.6 |
| **Sum** | | **8.7 to 9.1** |

So 300 a second need **2.7 cores** for cryptography alone, and `shutdown` took about 2.5 of a server's 4 without them. **That goal is missed on 4 cores**, where about 150 a second can finish. That is computed, not measured.
Only the second signature of the token and two hashes to G2 are repeated work, which is about 0.6 ms. Sharing the hashes needs a wider interface through three crates, and was again not built.
The rest would take fewer keys than a registration promises, or curve arithmetic of our own.

## Changes

The runs are release builds on an otherwise idle 32-core AMD EPYC, three for each row, with a temporary switch for each change. The host was busy, and took 1 to 8% of the cores' time.

| Change | Its own gain |
|---|---|
| **Proposals name records by key**, and the quota is 16 instead of 4 (19fdfb3b) | 432 records in a block of 27 origins instead of 108, which a test of the builder checks up to 300. That is 432 registrations a second at two blocks a second. |
| **The notice is repeated** for 108 s while fresh checkpoints arrive (f4575c70) | In a test, a registration outlasts 60 s of full blocks. It failed after 12 s. |
| **Challenges have their own 128 slots**, and later steps 768, in place of 256 for all (6d2b2471) | See below |
| **Later hedge rounds ask 3 and then 2** servers after a first round of 5, not 7 and then 5 (e5701564) | 12 calls in four rounds instead of 22, for each record and for the first checkpoint |
| **A copy of what a peer has gossiped waits** 5 round trips (67c0549b) | A server sent 263, 285 and 306 kB/s to its peers, against 299, 326 and 340: 12% less |
| **Each proof is verified once** (67c0549b) | Not visible in the total: 0.41, 0.40 and 0.39 core against 0.44, 0.42 and 0.41, which is about the spread between runs |
| **Each thread reuses the memory of Argon2** (45223979) | A server's peak memory was 72 to 79 MB, against 102 to 236. The cache had made that fragmentation worse. |

The rows for the copy and the proofs are of `benchmarks/starved_server.py --stopped-percent 0 --fetches 0 --sends 400 --rtt-ms 200 --duration-s 10`. Its load generator started sends up to 0.8 s late, so its latencies say nothing.
The median acceptance was 0.2 s later with the delay in two of the three runs, and 0.05 s earlier in one. The row for memory measured an equivalent patch, in the second setting of [load-shedding.md](load-shedding.md).

`benchmarks/registration.py --rate 150 --sends 100 --fault kill --pin-cores 1 --duration-s 15` offers 5 of 7 servers two to three times what their one core can do:

| Slots | Registration p50, s | p99, s | Failed of 2,250 | Acceptance p99, s | Failed sends |
|---|---|---|---|---|---|
| 256 for all steps | 21.3, 20.7, 19.2 | 36.8, 35.6, 34.8 | 9, 3, 7 | 1.48, 1.47, 1.31 | 0 |
| By stage | 14.9, 14.4, 14.2 | 34.3, 33.8, 33.2 | 1, 2, 0 | 1.29, 1.24, 1.36 | 0 |

The lab waits 30 s for mail, where a client waits 15 minutes. That probably explains the failures, whose errors were not recorded.

## What liars can cost

- Records and envelopes share a quota of 36 for each origin, which is the sum of their old quotas. So 13 origins that gossip to the leader alone cost a voter no more verification than before. Envelopes keep 20 of the 36 beside any number of records.
- Such an origin can now make voters fetch with a record too, which it could do with an envelope already. One query fetches all kinds of payload.
- A record's key does not cover its work, so the proposal names the work. Otherwise two solutions for one record would make voters rebuild another block.
- A liar that gets an envelope first can gossip it to few servers, or behind its own backlog. That delays an honest server's gossip of it by 5 round trips, once.

## Options not taken

| Option | Why not |
|---|---|
| A quota of 32 for records, beside that for envelopes | 13 liars would double a voter's checks |
| One submission for both records of a notice | It saves calls but no proof of work, and changes a stored format |
| Share requests before challenges, in strict priority | Anyone can repeat a valid share request without limit, and would stop all new registrations |
| No gossip at all of what a peer has gossiped | A liar could send it to one server, and so suppress it |
| Gossip every 0.5 round trips instead of 0.2 | An estimated 0.04 core for 15 ms more. Not measured. |

## A test that depended on a random draw

The smaller proposals shifted the simulation's random numbers, and `consecutive_withheld_full_blocks_cost_no_honest_leader_its_turns` failed its check that the attack had worked. A faulty leader's replica lacks the twin that it proposes,
and asked a random peer for it. It drew another liar, which ignores queries, and so voted too late for the next faulty block. The attack now supplies the leader's own twins. No assertion changed.
