# What a faulty peer may cost

Fixed quotas later replaced the refunds, the adaptive limit and the allowances of this entry; see [passes.md](passes.md).

**Problem.** In 0.1 one lying server of 7 stopped all receipts for as long as it liked. It sent responses that nobody had asked for, full of addresses, and the replica's one task decoded each with IDNA before any check. The quota counted bytes, and a byte costs anything from 0.2 ns (a record) to 80 ns (an address). The same task verified proofs of work, so a leader's invalid block of 8,192 paid records stopped a voter for 3.7 s. The replica had 33 fields and 80 methods that all reached each other, so no part could be tested alone.

## What to charge

| Option | Verdict |
|---|---|
| Bytes, with lower quotas | The costliest byte sets the quota. 6.4 MiB/s of addresses is half a core for one peer, and a quota that is safe for addresses is too small for records. |
| Measured thread time | Exact, but a simulation cannot replay it, and a starved machine would throttle honest peers. |
| A price for each kind of message, declared in a table | Wrong as soon as a handler changes, and nothing notices. |
| **The primitives count themselves, at fixed prices** | Chosen. A handler is charged whatever it called. Loops that call no primitive still need a declared price (`costs.rs`). |

The cost is known only afterwards, so a budget is a debt: work starts while the debt is below the burst. One item can overshoot, which is why every kind needs a bounded worst cost, and why the decoders limit each list and allow one change or link in a message.

On a busy machine and an unoptimized build, the real time of each kind's costliest message was 0.4 to 2.2 times its charge where that exceeds 1 ms. Decoding the largest summary is the exception: 0.8 ms metered, 5 ms real. The sender is also charged 4.6 ms for its transport.

## Shares

An equal share for each peer is safe, but too small for one that passes on most of the records, as a relay's gateway will. A shared pool that is served fairly lets 13 liars keep it busy for ever. So the share is equal, and **a committed record is refunded**. Only records that a block takes, and whose work is thereby spent, get more CPU. Reusable work does not.

One queue for each peer was the first plan. A voter's query for missing records would then wait behind its own gossip, so there are seven lanes.

Invalid work does not block its sender, although a forged signature does. Across a change of the difficulty an honest server can send work that the receiver refuses, and blocking it would drop its votes.

**Budgets alone left a cliff.** With 5 of 16 servers in the lab's `exhaust` mode, on a machine that gave each server 0.4 of the 0.7 core that it wanted, every view missed its timeout by a little and receipts stalled for 13 to 39 s. Over a third of the CPU time went to receiving and decrypting messages that admission then dropped, and each server sent the liars 25 MB of responses a second. So a peer whose dropped bytes exceed twice what an honest one can gossip is blocked, and the rates fall to a quarter while views fail.

## Records that only the leader has

A liar that gossips to the leader alone makes every voter fetch and verify those records within the view.

| Option | Verdict |
|---|---|
| Propose only what a quorum has acknowledged | Not built. The 13 liars acknowledge, so 13 honest voters may still lack the records, and their votes are needed. It halves the bytes and adds half a round trip to every record. |
| A reputation for each origin | Not built. The liar serves the next leaders well and starves one other voter, and no leader sees that. |
| Leave out an origin whose gossip is mostly wasted | First rejected, because a liar can stay below any such threshold. Added after the run on 40 machines, below. |
| **Bound what a voter may lack** | Chosen. One fetch on the critical path cannot be prevented, so it must be small and must succeed. |

In 0.1 the fetch did not succeed: while it was in flight the voter evicted other records of the block, and the retry went to random peers. A proposal now copies its records when it arrives.

**Wrong guesses.** The first bound allowed 80 ms of unproven work, never shrank below that, and grew with every record that the leader had held. With 4 flooders of 13, on a machine with twice as many runnable threads as cores, receipts stalled for 6.3 s (unoptimized build). With 25 ms that halves in late views, and gossip's checks paused during a vote's, they stalled for 3.2 s (optimized build, same load). The simulation then showed the ratchet: shared records raised the limit, and selective ones filled the difference. Longest block interval with 2 liars of 7, 1,200 shared and 300 selective paid records a second, at a third of the modelled CPU speed, one run each:

| The limit grows with | Longest interval | Records in 8 s |
|---|---|---|
| Records held | 399 ms | 3,836 |
| **Held less fetched** | 288 ms | 2,387 |
| Held less three times fetched | 291 ms | 1,902 |

## The first run on 40 machines

The simulation passed at 40 servers, and `hostile` on real machines missed badly: a gap of 3.8 s and a submit p99 of 7.3 s. The simulation has no link capacity and no kernel, and its servers idle at far less than the 0.75 core that a real one uses at peak load.

- A view took 190 ms with 13 servers silent, and 330 to 450 ms as soon as voters had to fetch, although the CPU was half idle. Bounding the fetch was not enough, so a leader now leaves out up to f origins that waste more than 100 records a second. Muting them was the other option. It saves more CPU, but ends the evidence, so the flood returns at each expiry. A liar whose few exclusive records all get committed is still not caught.
- Each honest server sent the liars 35 to 70 MB of responses a second, which the equal shares allowed. The share had been sized for one peer that transfers the state. Responses now have one pool of 12 MiB/s, divided among the peers that are asking, so a lone transfer keeps its rate.
- 0.49 of a core for 13 peers was too much beside the network's own cost. It is now 0.27.

With these changes and lower reading rates, one run had no violation, a gap of 2.8 s and a submit p99 of 2.7 s. The gap came from liars whose block had ended: they flooded for a second, were blocked again, and their leftovers were proposed for 10 s. A blocked peer is now left out for a minute. The onset of a flood cost two views, since 13 bursts arrive at once, so the bursts were halved.

A model's review of the code found that a faulty leader could raise every honest leader's limit: the held counts came from its proposal, whatever block was committed, and included work that nobody had verified. They now belong to one digest and count verified work only, one commit raises the limit by one step, and the work in a block has a cap.

That cap was 250 ms for all origins together. But refunds let four liars with work to spare make every server verify 900 records a second, so each origin now gets an n-th of 100 ms. One run then had, while service was expected, a gap of 1.3 s and a submit p99 of 1.53 s. The price is that one honest server passes on only 27 paid records a second at 40 servers, or 330 with work that verifies in 50 µs. A sender of thousands a second must spread them over many servers.

## Honest load

In the simulation at 40 servers, one run each, no record was fetched or dropped at 14,000 records a second through all servers (p99 0.36 s) or at 4,000 a second through two (0.35 s), nor, before the limit on each origin's work, at 13 servers with 800 paid records a second through two (0.36 s). The first second, in which blocks grow, had a p99 of up to 0.46 s.

## More faults of this kind

A record without work was evicted after 6 round trips if the allowance was used up, which a flood keeps it. The flood also slows blocks, so an honest record was evicted while its block was on the way, and its client paid for nothing. Eviction now also waits for four commits.

A record belonged to whichever peer gossiped it first, or added work to it. A faulty gateway could thus put a client's record behind 4,000 of its own at every leader, and the client's retry at an honest server was dropped as a duplicate. A second sender now takes the entry if that halves its rank. Moving it to any shorter queue would let two liars pass it back and forth.

A faulty leader could send a right header with wrong record keys. The next leader then asked the block's voters for records that never rebuilt it. Only the proposer is now asked for records, and everybody else for the block.

## Not solved

The leader order is known in advance, and a faulty leader's view costs up to 0.6 s. In 400,000 shuffles of 13 faulty servers among 40, 1 in 18 had five of them in a row and 1 in 79 had six. No order avoids such runs for every set of 13. An order that nobody can predict would make each attempt cost penalties, and needs randomness in the certificates.
