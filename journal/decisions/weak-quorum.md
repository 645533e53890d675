# A starved server's vote

**Problem.** With 13 servers silent, every block waits for the slowest of the 27. `benchmarks/weak_quorum.py` makes that repeatable on 40 machines: blocks took 233 to 431 ms, and up to 170 of 20,000 sends were refused.
[The write path](../measurements/write-path.md) has every run. All of this work is a model's.

## Cause

The engine's log (`QCF_LOG=trace`) dates each step of a view. A healthy server voted 5 to 10 ms after it was asked, and a weak one after 100 to 450 ms. A build that timed the event loop showed why:

1. **Each job that the loop started cost it a time slice.** The woken thread had the loop's priority, and took its core for 3 to 4 ms. Serving the work queues took 300 to 480 ms of each second, against 70 on a healthy server.
2. **Completions went before inputs,** and each started another job. So the loop read the votes that endorse a block about 55 ms late.
3. **A hop's certificate shared jobs and workers with envelopes.** One endorsed vote waited 40 ms more for it.
4. **The lag was under-reported.** A tick followed 50 ms after the last, and so locked to pauses with that period. It showed 2.2 to 4 ms, where such pauses cause 6.

## What an envelope costs each server

| Part | Before | Now | The least |
|---|---|---|---|
| Four evaluations of Argon2, as profiled | 0.53 ms | About 0.2 ms | 0.18 ms on an idle core, and only 14 servers must make them |
| 13 decodings and the proof | 0.11 ms, computed | The same | The same, on 14 servers |
| All that grows with the rate, from the threads' time | 0.76 ms | 0.33 ms | 0.29 ms if every server verifies |
| The threads of the event loop and the engine at 500 a second | 0.72 core | 0.35, and 0.24 of low priority | About 0.15: 15.7 ms for each block, and 0.06 for attestations |

Those threads now take as much at 2,000 sends a second as at 500.

## Changes

Checks of gossip, and a voter's checks of work, run on four threads with a niceness of 5. The loop reads its inputs after every event. Required proofs have their own jobs, and the ticks' intervals vary.
Beside these, [Argon2 takes half the time](argon2-library.md), and [a lagging server does not mix](mixing-throughput.md#servers-that-lag).

**Cost.** Four more threads. On a host that other processes saturate, the checks get a third of the share that they had. The simulation has no priorities, so only real processes test that part.

| Option | Verdict |
|---|---|
| `SCHED_IDLE` for mixing and registrations, set from outside | No gain in one run: 532 ms against 431. The checks were what delayed the loop |
| A niceness of 7 for clients, 12 for checks and registrations, and 17 for mixing (4f649332) | Removed. It seemed to help in three runs, but the hosts had taken less time in those. Alternating runs showed no gain |
| Only 14 designated servers verify | The others would wait for the endorsement, which adds half a round trip to every block. It saves 0.1 core at the peak. Not built |
| Servers vouch for envelopes in their gossip | The same saving, for about 70 ms more until an acceptance. Not built |
| Sync the block while its proofs are checked | It would hide about 8 ms of a weak server's running time, but a faulty leader could fill the block log for free. Not built |

**Wrong guesses.** I expected the gossip's messages and the choice of leaders to matter. Together they were a few percent of the profile. I also expected priorities to protect a vote from the host, but the host stops a core whatever runs on it.

## What stands in the way

- **A vote passes about 20 hand-overs between threads and two syncs.** Where the host takes half of the time, each can wait for a core, however little the server does. The journal's writes in memory need no thread of their own.
- **A weak server still serves its whole share of reads,** 0.39 core in a storm, since its lag stays below the 5 ms at which shedding starts. It could shed whenever it is exempt from mixing, which compares it with its peers.
- **Slow blocks look like overload.** Beyond about 300 ms, hedging triples the waiting requests, and relays limit sends at the ordinary peak.
- **Slots of 1 s leave a send 3 s.** One whose first servers are all silent can miss that, and is refused. Default slots leave 24 s.

**Tests.** `an_endorsed_vote_waits_for_no_check_of_work_that_precedes_a_required_proof` and `only_the_threads_of_the_pool_get_the_low_priority`. Neither was run without its change. The order of inputs and the ticks have no test of their own.
100 seeds from 520000 on passed the six seeded simulations on b6ab03f2. A model that had not written the changes read them and ran them with kills and pauses, and found no defect in the voter or the loop.
