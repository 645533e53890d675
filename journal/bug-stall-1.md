# stall-1: blocks stopped for over 3 s with 40 servers on one machine (open)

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

**Not fixed.** A lower threshold for doubling lets faulty leaders, who can get a block notarized late, lengthen every timeout. A candidate is to lengthen only a server's own certification timeout by its own measured sync time, which no peer controls. It was not built.

**An attempt that was set aside.** The threshold for doubling was lowered by the servers that had been down throughout the failed views, since those cannot be the faulty leaders that it allows for. One seed each, with f down, while a vote waited for two syncs in turn:

| Servers | The slow server's sync | Longest gap before | After |
|---|---|---|---|
| 40 | 200 ms | 32 s | 14 s |
| 40 | 100 ms | 5.8 s | 6.0 s |
| 7 | 100 ms | 11.6 s | 11.6 s |
| 7 | 200 ms | 15.7 s | 15.7 s |

No row reached 3 s, so it was not kept. These rows also showed that the second sync had made the stall worse, and a vote now waits for one.

**Added for a real run.** Each server logs `a view failed` unless the leader is down, and `a sync of the block log was slow` from 100 ms. The vote journal's syncs are not timed. No test checks these lines.

| Fields of `a view failed` | Points to |
|---|---|
| No `proposal_delay_ms` at any server, or a large one | The leader |
| `is_check_pending` | This server's fetch or check of the block, or its clock |
| `is_notarized`, at few servers | Those servers' disks or CPUs |

**Test.** `one_slow_disk_in_a_bare_quorum_stops_no_commits` is an expected failure with 7 servers.
