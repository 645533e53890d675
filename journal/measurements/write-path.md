# The write path at full size

## The questions that need separate machines

One machine of 32 cores cannot answer these. With 13 servers killed, 500 sends a second and no mixing at all, its load generator already started sends 0.4 s late.

1. On a weak quorum, where does a block's time go, and what does each envelope cost a server?
2. At what rate do registrations give way beside 13 liars?
3. How many sends a second are sustained with batches of the default size?
4. What does `storm`, with its uploads, take on a weak quorum?

## Method

There were 40 servers of 4 cores, 100 ms apart, with 6 relays of 4 cores and 10 load hosts of 8. The storms and the last three runs of registrations had 36 relays and 41 load hosts, of which 17 ran a storm's phones.
No machine was chosen. *Before* is fab782f9. *After* is a build with the server code of b6ab03f2, except for its watch channel. It still had the early release of penalties and the first rule for a registration's refusal, which were removed later.
Times are p50 / p99. No run lost an accepted send or gave a wrong answer.

**The hosts took up to 55% of a server's time, and that changed from minute to minute.** On the four weak servers it comes on top of the half that `weak_quorum.py steal` takes. So most runs were harsher than a weak quorum, and no two were alike.

## A weak quorum at 500 sends a second

The three builds ran in turn on one set of machines, each time for 35 s of `peak` with about 17,500 sends. *Lower priorities* are those of 4f649332, set from outside. The last row is what the weakest server lost in all.

| | Before | After | After, with lower priorities | Goal |
|---|---|---|---|---|
| A block, ms | 274; 233; 323 | **153; 177; 247** | 179; 278; 247 | 250 |
| An acceptance, s | 1.66 / 4.81; 1.44 / 2.57; 1.90 / 4.35 | **1.16 / 2.31; 1.26 / 2.46; 1.57 / 3.76** | 1.34 / 2.67; 1.69 / 3.09; 1.36 / 5.29 | 1.3 / 2.5 |
| Refused | 42; 1; 44 | **1; 2; 20** | 0; 5; 13 | None |
| Cores for the event loop's threads, on the median server | 0.58; 0.65; 0.65 | 0.34; 0.34; 0.32, and 0.21 for checks | The same | Half |
| Cores for mixing, on a weak server | 0.32; 0.47; 0.41 | 0.20; 0.19; 0.20 | 0.13; 0.02; 0.00 | |
| The weakest server lost | 63%; 60%; 55% | 50%; 54%; 62% | 56%; 69%; 64% | 50% |

So the goals for time were met in the two runs that were nearest to a weak quorum. The first two pairs favor the new build by their machines, and the third the old one. A few sends were still refused, each because its slot of 1 s had ended.

Earlier runs, on other sets of machines, were not paired. Some had the engine's log on.

| Build | A block, ms | Refused | The weakest server lost |
|---|---|---|---|
| Before | 431; 238 | 170; 21 | 62%; 55% |
| Only the faster Argon2 | 368 | 67 | 63% |
| After | 345; 294; 377 | 41; 0; 95 | 65%; 68%; 68% |
| After, with lower priorities | 165; 274; 198 | 0; 11; 0 | 51%; 61%; 51% |

| Phase of a view, from the leader's vote, in a starved run | Half of the 27 | The last, before | The last, after | The limit |
|---|---|---|---|---|
| Asked to verify | About 55 ms | 40 to 290 ms | 10 to 330 ms | 50 ms |
| Has voted | About 65 ms | 90 to 710 ms | 120 to 630 ms | 55 ms |

The last vote came from a weak server, or from one whose host took about half of its time. So the servers mostly waited: the median one computed for 42% of the time before and 48% after, and its disk was busy for a tenth.
[The decision](../decisions/weak-quorum.md) has the causes.

### Each change on one machine

These runs have 13 servers of 2 cores, of which 4 withhold and 2 lose 70% of their time, at 250 sends a second. The commits alternated on one machine of 32 cores.

| Change | A block before it, ms | With it, ms | Refused, before; with it | Note |
|---|---|---|---|---|
| The faster Argon2 (5d2e003d) | 247, 237, 217 | 212, 202, 204 | 4, 4, 4; 4, 1, 0 | The host was quiet. The load generator was up to 0.1 s late |
| Lower priorities (4f649332) | 278, 364, 195 | 377, 215, 183 | 24, 90, 4; 128, 4, 5 | The times are in the order of the host's own delays, so they show nothing |

The other changes were measured only together.

## `storm` on a weak quorum

One run each. Only the second has the 300,000 uploads, since the lab of the first could not make them.

| | Before, without uploads | After, with uploads | The limit |
|---|---|---|---|
| **An emulated phone's inbox** | 1.39 / 3.16 s | **1.32 / 2.64 s**, and 3.61 s at most | 0.74 / 0.99 s |
| A simulated fetch | 0.61 / 1.73 s | 0.59 / 8.8 s; 6 of 299,000 failed | 0.2 s |
| A block | 375 ms | 315 ms | 150 ms |
| An acceptance; refused of 30,000 | 2.15 / 5.37 s; 186 | 1.96 / 11.0 s; 111 | 0.65 s |
| A registration | 3.2 / 5.5 s | 3.0 / 21.9 s | 1.07 s |
| Uploads | | 95.9% settled, 2.4% unsettled, 1.7% failed | |
| The median server: computing; idle; taken by the host; disk busy | 65%; 26%; 5%; 5% | 68%; 26%; 4%; 6% | |
| Its cores for consensus and checks; clients; mixing; registrations | 0.74; 0.39; 0.54; 0.22 | 0.59; 0.45; 0.77; 0.19 | |
| The generator's start delay, p99 | 58 ms | 2,264 ms | |

**The goal of 1.1 / 1.5 s is missed, and the lab was a limit.** About 450 of the 1,000 phones waited for a core in both runs. In the second, one load host lost 45% of its time and one relay 56%, which probably caused the tails of the simulated operations. That was not confirmed.
The relays also limited sends there, 109 times.

## Registrations beside 13 that delay or forge shares

Each run lasted 40 s, beside 500 sends and 200 fetches a second.

| Offered a second | Build | Finished, and their wait | Refused, and their wait | Failed | A fetch | An acceptance | The worst server's stolen time |
|---|---|---|---|---|---|---|---|
| 150 | Before | 6,000; 7.7 / 32.2 s | 0 | 0 | 0.40 / 0.78 s | 1.15 / 1.58 s | 32% |
| 150 | After | 6,000; 4.4 / 25.5 s | 0 | 0 | 0.40 / 0.72 s | 1.08 / 1.51 s | 46% |
| 300 | After, with the load hosts a limit | 8,724; 21.8 / 54.3 s | 3,276; 1.1 / 40.6 s | 0 | 0.51 / 1.40 s | 1.27 / 2.20 s | 42% |
| 300 | After | 10,295; 31.1 / 62.5 s | 1,699; 0.9 / 26.3 s | 6 | 0.40 / 0.92 s | 1.19 / 1.75 s | 38% |

**The goal is missed: they give way at about 130 a second.** Fetches and sends keep their times. At 300, the median server computed for 85% of the time, with 1.5 cores in the pool, and a registration needs [7.7 ms on every server](../decisions/registration-admission.md), or 2.3 cores.
Each also needs the slowest honest server, which had about 2.4 cores in all. Too few servers refuse to end the registrations that wait for that one, so an admitted registration is not quick.
The fetches' p99 of 63 s in an earlier study did not show, in either build.

## Sustained sends

One run each, after the changes. [overload-1](../bugs/open/server/overload-1.md) has those before.

| Load | Refused | An acceptance | A block | Delivery | The median server: computing; cores for consensus, checks, clients and mixing |
|---|---|---|---|---|---|
| 2,000 a second for 30 s, with 13 killed and slots of 20 s | 0 of 67,500 | 1.40 / 1.89 s | 220 ms | 62 / 65 s | 72%; 0.36, 0.70, 0.22 and 1.17 |
| 2,000 a second for 265 s, in batches of the default size | 0 of 530,000 | 1.12 / 1.72 s | 166 ms | 351 / 406 s | 68%; 0.38, 0.66, 0.14 and 1.03, and later 1.95 for mixing |

The first eight batches each took 280 to 380 s, and the later ones were no slower. **But that is no steady state:** the load ended before the first batch did.
Mixing took 38 ms a row. So 2,000 sends a second and their cover need 2.4 cores, which with the others and the test network's tunnel is all 4. The sustained rate is probably somewhat below 2,000, and a run of 15 minutes would show it.
