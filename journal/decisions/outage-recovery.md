# From a restart of all servers to the first block

**Problem.** After an outage at full size, the first receipt came 10.5 s after the 27th server restarted, and every fresh fetch waits for that block. Most of it was the start itself, and some was dialing (`peer-connections.md`). This entry is about the rest, from an open data directory on.

**Method.** The simulation with 40 servers, one-way delays of 45 to 50 ms and 200 records a second. All lose power within 80 ms, and 60 s later a random 28 start. A connection takes five one-way delays. The figure is the time from the 27th start to the first commit of a block that was proposed after it, for six seeds. The floor is 0.5 s: a connection, a status query and a block.

A timeline of each run showed four kinds of waste.

| | Waste | Change |
|---|---|---|
| Q | Each server waited 1 s for blocks that nobody could sign. If it learned of a later checkpoint meanwhile, that commit started the second again. | A status says whether its sender is fenced or stalled, and at which height. A quorum of those is a stall. |
| P | The status query at the start was lost, since no connection was up, and the next came 0.3 s later | A fenced server repeats an unanswered query at each tick |
| A | The engine that replaces the fenced one took every peer for alive, so the first dead leader cost a timeout | Peers that have sent nothing start as silent |
| C | Servers stopped in two different views. A certificate is repeated only with the second nullify vote, after 0.85 s, and the later view then timed out too. | A server sends its last certificate when its fence is lifted |

| Changes | Seeds 1 to 6, ms | Mean |
|---|---|---|
| None | 1825, 2594, 2024, 2535, 1935, 2034 | 2158 |
| Q | 1985, 1985, 1365, 2044, 1495, 1255 | 1688 |
| A | 1824, 2605, 1684, 2575, 1935, 2034 | 2110 |
| C | 1825, 1345, 2044, 1214, 1935, 2034 | 1733 |
| Q, P | 1154, 1625, 1105, 2045, 1124, 1214 | 1378 |
| Q, P, A | 1154, 1625, 715, 2045, 1124, 1214 | 1313 |
| Q, P, C | 1144, 584, 1115, 624, 1124, 1224 | 969 |
| **All** | 1144, 584, 715, 624, 1124, 1224 | **903** |

P gains nothing without Q, whose second hides it. With exactly 27 servers, the last 2 s late, the range fell from 1.43–2.15 to 0.69–1.31 s. With starts 60 ms apart and the first leader killed, it fell from 2.00–2.33 to 0.89–1.37 s.

With 13 unoptimized processes on a busy machine, of which 10 restarted, the first receipt came 1.6 and 1.5 s after their start.

**Does Q weaken the fence?** The stall rule's guarantee comes from the journal and the restore mark, which are unchanged. The second of silence did two things for a server that was restored without a mark. It made a running network lift the fence by a nonce; a quorum's reports exclude a running network more surely than silence does. And it let peers beyond the fastest quorum show a forgotten vote. So reports count only after 4.5 round trips, when every peer within `round_trip_ms` has answered. A peer that needs between 4.5 and 10, as after a lost SYN, is now overtaken.

**What failed.** A new engine drops the votes that arrived before it had replayed its journal. Delivering the held votes to it again changed nothing at first, since it drops those too. Delivering them half a round trip later gave means of 925, 1089 and 1201 ms in the three settings, against 903, 1099 and 1182. It was removed.

**Left.** If the outage interrupts a view's notarize votes, the replayed engines wait for its certification timeout: the 0.6 s between the two groups of results. The engine has no input that ends a view in which it has voted. A clock that jumps would do it, but relies on the order in which the engine reads it. Repeating the journaled votes fails if the leader is among the dead. Signing from the start and holding the votes back is unsafe, since a certificate would carry them.
