# sync-6: leaders that omit envelopes for longer than the hold show a note

**Found by** the fix of [sync-3](sync-3.md), which left it.

**How it shows.** A server holds the answer to an upload for 2 s at most. If every leader in that time omits the envelopes, a note's answer is later than padding's, and the sync's watcher sees that.

| Round trip between servers | Stalling leaders in a row that it takes | Share of the views, with 13 of 40 (computed) |
|---|---|---|
| 100 ms | About five | 0.2% |
| 300 ms | About two | 10% |

The leaders must work with the watcher. They could also tell him at what time a server gossiped an envelope, which the manual names as a limit.

**Why it first remained.** Only blocks of f + 1 distinct leaders prove that an honest one had its turn. That takes 3 to 5 s at 100 ms, three times that at 300 ms, and far longer under overload. A client
does not know the servers' round trip, so it would give its note to further servers meanwhile, and each may be a liar. [one-sync-shape](../../../decisions/one-sync-shape.md#the-hold) has the other options.

**Fix and test.** Those of [omit-1](omit-1.md). The test had been expected to fail, with 5 of its 64 notes answered late.
