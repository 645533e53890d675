# stall-1: blocks stopped for over 3 s with 40 servers on one machine

**How it showed.** Twice on a shared disk, far from any injected fault. Once in a tmpfs for 3.4 s with 13 servers cut off, when six healthy leaders' views failed in a row.

**Simulation.** 40 servers, 50 ms one way, 13 crashed at once, then 14 s; one seed, at 648bdc41.

| The other 27 | Longest gap | Commits |
|---|---|---|
| Healthy | 0.57 s | 92 |
| One is paused for 1 s | 1.25 s | 90 |
| All sync in 60 ms | 0.76 s | 30 |
| One syncs in 100 ms | 1.46 s | 20 |
| One syncs in 200 ms | **14 s** | 0 |

**Established, in the simulation.** In the last row, most views of live leaders had 27 notarize votes, 1 nullify vote and 26 finalize votes. One server passes its timeout before it has the notarization, and so may not vote to finalize. With 13 down, that vote is needed. No timeout had doubled on the observed healthy server after 14 s. By reading, the healthy servers count those views as timely, and the slow one waits for 2f + 4 = 30 failed views. That slow adaptation is qcf's. A single pause does not cause a run of failures: the views recovered at once.

**Not established.** That the real stalls had this cause: no real run was repeated. Six views in 3.4 s fit the certification timeout of 0.55 s, and so one late server or a starved host. Stalls on the shared disk with all 40 up were not reproduced; slow syncs at more than 13 servers would fit, but were not simulated above 60 ms.

**The first plan.** A lower threshold for doubling lets faulty leaders, who can get a block notarized late, lengthen every timeout. A candidate is to lengthen only a server's own certification timeout by its own measured sync time, which no peer controls. It was not built: the healthy servers time out too, since they need the slow one's vote.

**An attempt that was set aside.** The threshold for doubling was lowered by the servers that had been down throughout the failed views, since those cannot be the faulty leaders that it allows for. One seed each, with f down, while a vote waited for two syncs in turn:

| Servers | The slow server's sync | Longest gap before | After |
|---|---|---|---|
| 40 | 200 ms | 32 s | 14 s |
| 40 | 100 ms | 5.8 s | 6.0 s |
| 7 | 100 ms | 11.6 s | 11.6 s |
| 7 | 200 ms | 15.7 s | 15.7 s |

No row reached 3 s, so it was not kept. These rows also showed that the second sync had made the stall worse, and a vote now waits for one.

**Cause,** from a trace of every engine's events with 7 servers and 200 ms for each sync.

1. The engine syncs after every entry, so a view cost the slow server five syncs: the block, two votes and two certificates. It fell behind while nobody needed it.
2. It then voted in each of the 4 to 14 views that it was behind, although it had verified their finalizations. That alone stopped blocks for 4 to 6 s.
3. With a vote that takes 500 ms of the 550, views failed in runs, and the timeouts doubled only after 2f + 4 of them.

**Fix.** A notarization or nullification waits for no write; the next vote's write includes it. A server signs nothing in a view whose finalization it has verified. And the timeouts double once the
leaders that timed out and the silent servers are more than f together, which faulty leaders alone cannot cause. That replaces the count of views.

Longest gap in the 30 s after f servers crash, in the simulation, one seed each. Each column adds one change, but the last replaces the one before.

| Servers | Sync | Before | Fewer syncs | No needless votes | Doubling after 2 timeouts | After 4, 8, 16 (chosen) |
|---|---|---|---|---|---|---|
| 7 | 100 ms | 11.6 s | 2.5 s | 0.7 s | 0.7 s | 0.7 s |
| 7 | 200 ms | 16.4 s | 6.9 s | 2.7 s | 2.7 s | 2.7 s |
| 7 | 300 ms | | 7.4 s | 7.4 s | 3.5 s | 6.0 s |
| 7 | 400 ms | | 12.5 s | 12.8 s | 6.8 s | 9.5 s |
| 7 | 800 ms | | Over 30 s | | 19 s | Over 30 s |
| 40 | 200 ms | 14 to 32 s | 3.0 s | 3.0 s | 2.5 s | 2.5 s |
| 40 | 400 ms | | | | 6.6 s | 8.5 s |

The first column's figures other than 16.4 s are from the earlier runs above. Every view still needs three syncs of the slow disk, so one that takes 300 ms or more stops blocks for over 3 s until the timeouts have grown.

**What failed.**

- Not syncing finalizations either removed the lag, and left gaps of 7.1 s at 200 ms without the sooner doubling. It was dropped, because a start after an epoch's end may need that certificate.
- The first version of the doubling counted the views that a starting engine replays, so a restarted server doubled its timeouts at once and signed for reads 0.8 s later. `a_read_needs_a_quorum_and_no_leader` caught it.
- A wiped server that follows the chain sooner asked one peer for the same ancestor twice, which another test forbids. A query now names the last block that its sender has executed, and the response ends there. A height in place of that digest would cost a round trip at each fork.
- Doubling after two timeouts let passing faults lengthen the timeouts, after which faulty leaders stalled one victim for 3.1 s in seed 10 of the random faults.

**Added for a real run.** Each server logs `a view failed` unless the leader is down, and `a sync of the block log was slow` from 100 ms. The vote journal's syncs are not timed. No test checks these lines.

| Fields of `a view failed` | Points to |
|---|---|
| No `proposal_delay_ms` at any server, or a large one | The leader |
| `is_check_pending` | This server's fetch or check of the block, or its clock |
| `is_notarized`, at few servers | Those servers' disks or CPUs |

**Test.** `one_slow_disk_in_a_bare_quorum_stops_no_commits` has 7 servers. It was seen failing without the first change, and without the second.
