# Refusing the same registrations at every server

## Problem

With 13 faulty servers, a registration needs all 27 others. Each shed challenges at random once 128 waited, and each client repeated them for 108 s ([throughput-1](../bugs/open/server/throughput-1.md)).
So nobody was ever refused. Every registration held codes from some servers and waited for the rest, and all finished or failed together, long after the burst.

## Design

[The reference](../../docs/reference/registration.md#overload) specifies it. Each part has its reason:

| Part | Reason |
|---|---|
| The rank is the Argon2 hash of the work's first counter | Every server computes the same, in one evaluation. A hash of the claim or of the counters could be ground for free. Another draw costs another solution, which is a quarter of the work. |
| The limit on the rank falls linearly from 2 to 5 s of backlog | It has no state, so a stall leaves no lasting refusals. A lower start would refuse the burst that follows a slow block. |
| The backlog counts only the first request for each issued token | Anyone can repeat a share request without limit, and would otherwise stop all new registrations. |
| Four queues share the threads by time | In one queue a registration waited behind the shares three times. In strict priority, the standing queue of shares would starve the admitted challenges. |
| The client needs more than 14 servers that refuse | Two of them are then honest. With 13 faulty servers a slow 14th costs only time, also if it refuses as overloaded. |

## Runs

`benchmarks/registration.py LAB --servers 19 --pin-cores 1 --rate 200 --sends 100 --fetches 50 --fault shares --duration-s 15` offers 3,000 registrations to servers that can finish about 60 a second.
Release builds ran alternately on an otherwise idle 32-core AMD EPYC, three times each. Before is fab782f9, and now includes the savings below.

| | Before | Now |
|---|---|---|
| Failed, after a median of 32 to 35 s | 86, 3, 29 | 0, 0, 0 |
| The median registration, s | 49.2, 43.6, 45.6 | Refused |
| Refused | 0 | 1,977, 2,019, 1,915 |
| The time until a refusal, p50 / p99 in s | | 0.75 / 2.7, 0.74 / 2.2, 0.85 / 3.4 |
| Acceptance of a send, p50 / p99 in s | 1.08 / 1.57, 1.04 / 1.46, 1.04 / 1.52 | 0.92 / 1.59, 0.93 / 1.55, 0.91 / 1.53 |
| A fetch, p50 / p99 in s | 0.34 / 0.87, 0.32 / 0.94, 0.33 / 1.01 | 0.26 / 0.90, 0.26 / 0.98, 0.26 / 0.86 |
| The relay's cores | 0.64, 0.63, 0.63 | 0.34, 0.33, 0.35 |

These runs did not record the latency of the admitted registrations, which the script now reports, and none had dead servers. The cost is that a burst which used to finish within a minute is now partly refused, and its users must come back. A refused user also gets the mails of the servers that admitted her.

**The fetches' p99 of 63 s at full size did not show here,** and its cause is not proven. It is about twice the 30 s for which a relay queues a read. A relay that limits its load counts the later requests of registrations, but refuses none of them.
Before, every waiting client repeated its challenges and asked for a checkpoint every 3 s, which nearly doubled the relay's CPU time above. The relay is unchanged.

## CPU time

| Change | Saves on each server |
|---|---|
| A token that this process has issued is not signed again for comparison | One signature in G1 |
| The notice's two records and the shares hash each identity once | Two hashes to G2 |

Together that is about 0.6 ms by the times in [registration-throughput](registration-throughput.md). With `--servers 4 --pin-cores 4 --rate 250 --duration-s 8 --fault shares`, in the same runs:

| | Before | Now |
|---|---|---|
| The busiest server's cores, for all its work | 2.98, 2.82, 3.03 | 2.85, 2.89, 2.79 |
| Registration p50 / p99, s | 1.45 / 1.76, 1.37 / 1.77, 1.40 / 1.68 | 1.25 / 1.47, 1.30 / 1.53, 1.26 / 1.54 |

The difference in cores is within the spread between runs, and the two savings were not timed apart. The latency probably fell because challenges and tokens no longer wait behind shares.

**A budget of 5 ms is out of reach.** The 9 or 10 key shares take 3.5 to 3.9 ms. The notice needs four Miller loops, three final exponentiations and four multiplications in G1, which is 2.8 ms.
The two tokens, the signatures of the device and the sealing take 0.5 ms, and the three proofs of work 0.7 with the Argon2 library that has vector code. That sums to **7.5 to 7.9 ms** on an idle core, computed from single operations.
So 300 a second need 2.3 cores for cryptography. The runs above used 11 ms for each registration in all, with consensus, mail and transport, on busy cores.

| Idea | Result |
|---|---|
| Skip the checkpoint's certificate | It is verified once for each block already. The remaining one is the sum of the tokens, which differs for each registration. |
| blst's faster paths | Its multiplications use the endomorphisms already. It has no fixed-base table in constant time, and the G2 points differ for each address, so lines cannot be kept. |
| Verify the certificates of queued requests in a batch | An estimated 0.55 ms, under load only. Not built. |
| Fewer periods, or one record for a notice | About 0.4 and 1.1 ms each, but a weaker promise |

## What remains

- **Unequal servers leave a band.** A registration that at most 14 servers refuse looks like one that liars and one slow server refuse. If it needs them, it waits for up to 108 s and is admitted if their backlog falls meanwhile. Otherwise it ends for lack of a quorum, and the next call asks for the missing mails. The runs above used the earlier rule (last row below), so their times until a refusal are too low for this band.
- **Slow mail delays the feedback.** Servers admit everything until the first shares are requested. The lab's mail is instant, so the oscillation with real mail has not been measured.

## Options not taken

| Option | Why not |
|---|---|
| Relays admit registrations | A relay can trust only the 14th-highest backlog, which beside liars is that of the median honest server. The slower half would have no bound. |
| A fixed or measured rate of challenges | A challenge needs no mailbox, so about 50 cores could take the whole rate. |
| End the call on any refusal once no quorum is left | One liar that claims overload, 12 silent ones and a slow honest server would fail a registration. |
| End the call once the refusing and the failed servers are more than 13 | Built first. It refused within 12 s beside dead servers, but one slow server could end a registration: with 1 of 4 dead and another starved, 9 of 34 ended as overloaded. |
