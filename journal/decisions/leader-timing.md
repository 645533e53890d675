# What a failed leader costs, and who is blamed

## A 1.7 s gap in one storm of three

**Problem.** After 13 servers were killed, the longest gap between receipts was 0.39, 0.57 and 1.73 s. A dead leader costs 4.5 round trips, and from the third on it is skipped at once, so no order of leaders gives more than about 1.2 s.

**Wrong guess.** We blamed several dead leaders in a row. The arithmetic fits something else: two dead leaders at doubled timeouts cost 1.7 s, and that run began about 20 s after 13 servers had restarted.

**Cause.** A server doubled its timeouts when its view was more than 2f + 4 ahead of its committed view. A restarted server sees a notarization half a round trip before it sees a finalization, and in that window it looks exactly so. It then kept the long timeouts for 256 commits. That is harmless among 40 servers, but with exactly 27 left, every timeout waits for the slowest. The simulation reproduced it at the first try, once it lost the first status queries as a real restart does. The slow run itself recorded no timeout factor, so this is its probable cause, not a proven one.

**Fix.** A server counts only the views that it saw end. Its status shows the factor.

**A second weakness, found by reading.** Of more than f penalties, the f that ended last were kept. Long penalties of servers that had since recovered then gave each newly failed one a second turn to waste. The f that began last are now kept.

## Two dead leaders in a row

**Problem.** The next full-size storm had two dead leaders in a row, as a third of all must. Its gap was 1.11 s, within that goal, but it put submit to receipt at 1.30 s at p99, against a goal of 1 s.

**Choice.** A server that has cast no vote for 2.8 round trips sends a heartbeat, so after one timeout the dead differ from the waiting. The engine has no input for a dead leader. But its elector is ours: a server elects itself, proposes nothing, and so votes to nullify at once. Under load no heartbeat is ever due.

| Crashed leaders in a row, simulated with 10 servers | Time between two blocks before | After |
|---|---|---|
| 1 | 538 ms | 542 ms |
| 2 | 994 ms | 594 ms |
| 3 | 1,048 ms | 650 ms |

The first version returned early, before it noted that its election was a guess. Two of 240 random seeds then had a lagging server accuse itself of equivocation; 2215 is now a regression seed.

| Other options, none built | Why not |
|---|---|
| Shorter timeouts | The idle wait and the next section need them |
| A skip timeout below the leader timeout | The engine refuses it, rightly: a live server is silent for a whole timeout too |
| Choose the next leader among the signers of the nullification | Servers assemble different certificates unless exactly a quorum is up |
| Feed the engine an unsigned nullify vote of the leader, which it acts on before checking | It relies on an accident of the engine, and could displace the real vote |

## Liars could get honest leaders penalized

**Problem.** The promise check had argued this by reading. A simulation of 10 servers at the full 100 ms showed it: three liars sent nothing to three honest servers, answered no query, and voted only for their own blocks. In 100 blocks, 9 views of honest leaders failed.

| Delay that liars could add | Before | Now |
|---|---|---|
| The leader enters its view late, for lack of their votes | 1.5 round trips, until a lazy certificate came | 0.5: every server sends the next leader its notarization at once, one more message in 78 |
| The leader lacks the parent block | One random peer, then three every 2 round trips | 1.15: it asks f + 1 signers of the notarization |
| A voter lacks the parent and some records | One after the other, and an earlier query to the liar delayed both | 1.15: both from the leader, at once |
| An honest server is silent through a whole certification timeout | Skipped as dead after 5.6 round trips, 0.1 more | After 6, unless its heartbeat is missing too |

With all four, no honest view fails in the same simulation. They were not measured one by one. Asking f + 1 signers costs up to 14 copies of a block, but only a leader that lacks a notarized parent asks.

**Set aside.** Excusing a leader that shows f + 1 votes for its block: a liar gets those too, and could then waste every turn unpunished.

## Withheld blocks in a row

**Problem.** A faulty leader omits f honest servers, and lets its block be notarized only after they have timed out. Their engines then never ask for it. After several such leaders, the next honest one and its voters fetched one ancestor in each round trip, and it was penalized.

| Simulated: 4 such leaders of 13; failed seeds of 3 | 2,000 records a block | 8,192 |
|---|---|---|
| Before | 1 | 3 |
| Each query asks for all uncommitted ancestors | 1 | 3 |
| And a notarized block is fetched at once | 0 | 0 |

**Wrong guesses.** Asking for the ancestors was expected to suffice, but a response holds one full block. With both changes, 13 full blocks at 40 servers still cost an honest leader its turns. Executing each block on arrival, and not all 13 within that view, ended it.

## What each faulty leader costs

Simulated with 13 faulty servers of 40 that give honest leaders no vote, a round trip of 90 ms, and 25 submits a second at honest servers. One run each, from the start of the attack.

| Faulty servers | Run | Mean view of a faulty leader | Longest gap | Submit p50 / p99 | Excluded: faulty, honest |
|---|---|---|---|---|---|
| Only withhold votes | 8 s | 68 ms | 0.25 s | 0.27 / 0.41 s | 11, 0 |
| Forge votes and certificates | 8 s | 80 ms | 0.55 s | 0.28 / 0.68 s | 13, 0 |
| Flood with votes, records, groups and queries | 8 s | 338 ms | 1.4 s | 0.47 / 2.0 s | 9, 0 |
| Send heartbeats, and propose nothing | 16 s | 446 ms | 1.4 s | 0.32 / 1.6 s | 13, 0 |
| Vote for blocks that they never supply | 16 s | 596 ms | 1.9 s | 0.42 / 2.1 s | 13, 0 |
| Get their blocks notarized late | 60 s | 495 ms | 3.8 s | 0.63 / 3.4 s | 0, 0 |

All but the last end with the first rotation, so their p99 is that of the onset. The last went on, within one timeout for each leader.

## Blaming late leaders

A penalty needs agreed evidence, and a late notarization leaves none in the chain. But servers can create it: if f + 1 honest ones nullify a later view of that leader at once, the chain skips it.

| Option | Verdict |
|---|---|
| The time of the next block | A faulty next leader chooses it |
| Blocks carry their ancestors' finalizations | A new format, and the faulty servers can complete a certificate late |
| Blame in any view, and skip the leader's next | Liars could keep one server's wrong blame alive: its missing vote lets them make that view late for another |
| **Blame only in odd views, and skip only even ones** | Chosen. A wrong blame ends with the view that it costs. |

The same simulation, in six periods of 30 s, one run each:

| A view is late after | Longest gap in each period | Blocks | Faulty leaders excluded at each period's end |
|---|---|---|---|
| Never | 1.8, 2.7, 2.8, 2.7, 2.9, 1.7 s | 654 | 0 |
| 6 round trips | 2.2, 1.8, 1.0, 2.0, 1.0, 1.8 s | 960 | 5 to 12 |
| **10 round trips** | 2.2, 2.3, 1.8, 1.8, 1.3, 1.3 s | 755 | 3 to 6 |

No honest leader was excluded at the end of any.

**Wrong guess.** Six round trips cover every honest view on paper. In `hostile` with 40 servers on 16 saturated cores, servers then skipped honest leaders in 15 views, and those penalties displaced the liars'. At ten it was 4 views. The lower limit would not bound the gap either: a leader can get an empty block finalized just before the timeout, as an idle honest one can.

## Pacing by another server's clock

A leader proposed 1.5 round trips after the time in its parent, which is the previous leader's clock. `peak` for 40 s on 40 separate machines, whose clocks agree within tens of milliseconds, one run each:

| Pacing | Time between commits: p50 / p90 | Submit to receipt: p50 / p99 |
|---|---|---|
| The parent's time | 150 / 179 ms | 452 / 542 ms |
| An estimate by the own clock: the parent took as long to arrive as its votes did | 146 / 156 ms | 438 / 517 ms |
| The same, and up to five gossip messages without the 20 ms spacing | 146 / 161 ms | 440 / 529 ms |

The estimate is wrong where distances differ, as the parent's time is where clocks do, so a leader takes the earlier of the two. The spacing stays, as lifting it gained nothing.

From proposal to readable commit took 191 ms at the median, of which 150 ms are the three hops. Each of the two block syncs took 4 ms. Without any pacing a view would last 131 ms, which would save 8 ms of mean wait for 12% more CPU time.

## A resumed server voted in old views

The promise check paused f servers for 8 s, resumed them and at once killed f others. Receipts stopped for 4.1 s. The resumed replicas had fetched the missed blocks within 0.5 s, but their engines went through every queued view, with syncs for each. A replica now replaces an engine that is more than 8 views behind its committed state. With 15 ms added to each sync, the next send took 4.4 to 5.0 s before and 1.3 to 1.8 s after. The simulation has no pause and no slow sync, so no test in the repository covers this.

## Idle CPU

A profile of an idle server is flat: 36% kernel, mostly scheduling and 160 socket calls a block, and the rest spread over signatures and the runtime. The engine also creates, syncs and deletes one journal file in each view. The 2.5 cores for 40 idle servers therefore need half the blocks. Waiting longer while few records are pending would do that, but cover must look like any request, so every request on a quiet network would wait too: about 70 ms more for each of its two blocks, computed. We keep the latency; a real server idles at about 0.1 core.
