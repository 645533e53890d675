# The seeded simulation

## Design

The replica takes time, randomness and tasks only from its runtime, so the simulation runs it
unchanged. A wrapper gives each server its own vote storage and clock skew. The data directory is
real, on `/dev/shm`: an in-memory store would have been a second implementation that tests nothing of
the first. A crash copies only what was synced. A seed costs about 2.5 s of CPU, mostly BLS.
[simulated-costs.md](simulated-costs.md) has the costs of work and the Byzantine servers, and
[mutation-testing.md](../measurements/mutation-testing.md) what the tests catch. The figures below precede both.

## What it found

The first 100 seeds passed. Of seeds 100 to 899, 23 failed.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 20, among them 114 and 230 | An honest server was blocked | A server that has not committed a leader penalty expects the wrong leader. When the true leader's block is notarized, its engine blocks the expected one as an equivocator, for 30 s. | Blocks are ignored for a leader that was elected more than 4 views above the committed one |
| 114 and 230 again | The same, after that fix | The lagging server had proposed, wrongly. On each restart the journal replayed that vote, and the engine blamed the *true* leader. | Blocks are also ignored until the commits are 16 views past the replayed votes |
| 737 | A quorum made no progress | The configurations were only in the data directory. A wiped server fell back to the founding roster, and refused the new member that could have told it more. | They are kept in the key directory too |
| 510 | Double signing | The simulation's fault: an aborted task was polled once more, and voted after its disk had been copied | A crashed run's messages are discarded |
| 760 | A quorum made no progress | The test asked the impossible. Only two servers had seen the roster change finalized, both were down, and the "quorum" counted the new member. | A new member counts only beside a founder that knows the new roster |

The last two changed the test. [promise-check.md](promise-check.md) reviews them.

The first two fixes gave a peer immunity, which forgers of certificates then used to stall the network.
A peer is now blocked only on evidence, never on the engine's accusation. Three seeds were kept as
regression tests for them. Once work took time, neither those nor seeds 0 to 79 failed with the
accusation restored, so a scripted run replaced them: a seed is no lasting test.

## Long run

Seeds 0 to 999 with all five changes (commit "Keep the chain of configurations in the key directory")
passed: 20,000 drawn faults, of which some were skipped to stay within f, 111,519 blocks, 1,618
configuration changes, 117,797 receipted records and 964,930 recorded votes. From the return of a bare
quorum to the receipt of a new record took 1.4 s at the median, 4.8 s at p99 and 5.4 s at most, in
simulated time. That includes restarts and state transfers, and misses the 5 s goal in 3 seeds.

## Can it fail?

Each row breaks the replica on purpose, and runs the default tests and seeds 0 to 19.

| Mutation | Seeds that fail | Default tests that fail |
|---|---|---|
| The fence lifts at once | 1 | The restored disk image |
| No fsync before a vote | 10 | Both random runs |
| The index of recent records is not rebuilt at a start | 2 | The damaged files |

## Limit

If the whole disk is restored, the network is stalled, and no peer that answers holds the forgotten
vote, the server votes again: it cannot tell this from a power loss everywhere. A test shows this, and
is the positive control of the two tests in which it does not. Random runs therefore restore a whole
image only while nothing else fails.
