# reach-1: relays took a route that grew by just under 200 ms for overload

**Found by** a model-run test of the fix for [chain-2](chain-2.md).

**How it showed.** With 198 ms more between all relays and the servers, at 100 sends and 100 fetches a second, three runs refused 82 to 189 of about 6,800 sends. The slowest fetch took 42 to 69 s.
Steps of 190 and 260 ms refused none, and so did two runs with that round trip from the start. The host's load was 40 to 228.

**Cause.** Jitter put some probes over the target, so the limit settled under the demand and above its floor. Only the floor resets the baseline.
A real overload also holds the delay at the target, so only a change of the load tells the two apart.

**Fix.** While a relay limits, a steady delay above half the target lowers the limit at its fastest, as one above the target already did. A queue then drains, and a route becomes the baseline.
A delay under half the target suspends this test for 15 s. Relays that share a queue see that delay together, so they next drain it together.
At a host load of 155 to 160, the same script saved all 6,781 sends and the slowest fetch took 3.3 s. Without the fix it refused 125, and took 26 s.

**Cost.** A real overload is drained every 15 s or so. In a simulated queue with 1, 3 and 10 relays, utilization fell from 100% to 99.8%, and the highest delay rose from 270 to 370 ms.

**Test.** `route_that_grows_by_just_under_the_target_causes_no_lasting_refusals` in `qcf-relay`. `shared_queue_at_the_target_is_not_taken_for_a_longer_route` bounds the cost.

**Overload.** `benchmarks/overload.py`, before and after side by side, as goodput a second.

| Case | Host load | Generator's p99 delay, s | Before | After |
|---|---|---|---|---|
| `fetch 160 --relay-mbit 500` | 116; 128 | 0.1; 0.6 to 1.5 | 98; 95 | 98; 94 |
| `fetch 110 --relay-mbit 300 --duration-s 30` | 139 | 0.2 to 0.3 | 57 | 56 |
| Four runs of 30 s on those links, with a late generator | 160 to 250 | 5 to 18 | 83; 72; 54; 74 | 69; 50; 46; 70 |

The last row measures a starved host, but all four pairs point the same way, and 12 of 18,000 fetches were stale or failed after the fix against 1 before. A delay that others' use of the CPU causes may
prolong the drain. With relays at 4 Mbit/s and mixed load, two runs each completed 1,499 and 1,579 fetches against 1,459 and 1,516 before.

**On a quiet host,** cceb0ea against 95351c0. The generator's p99 delay was at most 8 ms, and every fetch was fresh. The first two rows ran side by side, on 16 cores each.

| Case | Goodput before | After | p99 wait before, s | After |
|---|---|---|---|---|
| `fetch 160 --relay-mbit 500 --duration-s 30` | 98 | 98 | 38 | 38 |
| `fetch 1200 --server-cores 2 --duration-s 10` | 496 | 479 | 15 | 15 |
| `fetch 700 --server-cores 1 --duration-s 10`, two pairs side by side and three alternating | 246; 152; 193; 165; 138 | 217; 141; 155; 138; 121 | 31; 46; 43; 44; 48 | 31; 41; 39; 40; 42 |

So with seven servers on one core, goodput during the overload is 7 to 20% lower. In the three alternating pairs the longest gap in blocks was 4.8 to 10 s before and under 0.7 s after,
so the core probably goes to consensus instead. The two commits differ by other fixes too.
