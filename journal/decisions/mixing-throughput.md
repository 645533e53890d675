# The rate that concurrent batches sustain

**Problem.** At 2,000 sends a second, 40 servers of 4 cores mixed about 1,000 rows a second and were a fifth idle ([overload-1](../bugs/open/server/overload-1.md)). Mixing took 1.3 cores of each, which is 52 ms a row against the usual 34.
The goal needs 2,500 rows a second. With 2.5 cores of each server left for mixing, the limit is 2,940. All of this work is a model's.

## Method

A batch of the default size takes 45 minutes of CPU time, so neither the simulation nor one machine can run a dozen at once. The options were compared in a throwaway event model of the mixer's scheduling: its queues, turns, hedging and penalties,
with the measured costs of each operation. It had 40 servers of 2.2 to 2.8 cores, batches of 82,000 rows, more load than they can carry, and fixed times for transfers and blocks. **Its figures are no measurement of qcf.**
For 500 sends a second with 13 servers down it gave 195 to 201 s for a batch, where the real one took 192 s.

## Causes

1. **Penalties fed themselves.** A hop that waited in an attester's queue counted as its author's lateness. Within minutes 20 honest servers had a penalty, the other 20 did all the hops, and so further hops were late.
2. **The oldest batch went first,** so the wait of a later one had no bound, and no timeout could fit it.
3. **Timeouts and hedging ignored queues.** Each replaced attester repeats a verification, and decodes the input too.
4. **The same 14 servers do all hops of a batch,** and each batch drew them independently. Of 12 batches the busiest server had about 8, against a mean of 4.2.

Each row has three seeds. No change gains much alone, because any one cause fills the list of penalties.

| In the model | Rows a second | ms a row | Without it, the others give |
|---|---|---|---|
| Before | 1,420 to 1,500 | 40 to 42 | |
| Each batch starts 14 servers after the last | 1,390 to 1,530 | 40 to 43 | 1,890 to 1,940 |
| Operations run in the order of arrival | 1,480 to 1,590 | 40 to 42 | 1,860 to 2,110 |
| Timeouts and hedging count a fifth of the other batches' rows | 1,310 to 1,390 | 37 to 38 | 1,830 to 1,890 |
| Removed: a backlog suspends penalties for lateness, and ends others sooner | 1,800 to 1,890 | 38 to 39 | 2,380 to 2,520, but see below |
| All four | 2,460 to 2,520 | 33 | |
| **The first three, as built** | **2,380 to 2,520** | | |

**The fourth change was removed.** Commit 5e385f3e has its design. Under a backlog it ended a staller's penalty in most batches, and let a slow author take its whole timeout without one. A server that stalls must cost one timeout, and not one in every batch.
That commit's allowance for queues could also raise a timeout above the [12 E](../../docs/development/testing.md) that a delivery allows for a faulty server, so the timeout of the first turns is now capped there. The model was not run with the cap, which does not bind up to 9 other batches of the largest size.

The removal has a cost. The fourth change matters once the servers are slower than the timeouts assume, or the list is already long. With 1.2 cores the rate was 700 to 740 before, 590 to 660 without it, and 980 to 1,040 with it.
With 13 servers down, all four raised it from 1,120 to 1,150 to about 1,600, of a limit of 1,990.

| Not used | In the model |
|---|---|
| A window of 16 or 18 batches in place of 12 | At most 6% more, for up to half as much memory again |
| Slices before hops | 3 to 6% less |
| A larger allowance for queues with the oldest batch first | About 2,200, and only at over three times the allowance |
| Ending one penalty in every batch of a backlog | Two very slow servers return at once, and cut the rate to about 1,000 |
| Reporting each server's queue, and avoiding long ones | 5% less on even servers, since attesters change. It helped beside very slow ones. |

**Costs.** With a full window a staller costs its batch 140 s, and a straggling attester is replaced after a third of that. Batches that close together now finish together, and not oldest first.
With all four changes, four servers at a fifth of the others' speed whose lag is low still cut the model's rate to between 800 and 1,500, against 1,300 before.

**What still limits small batches.** A combiner submits a slice only once its batch is the oldest, so the servers append about one batch a second at best. The lab's slots of 1 s have batches of 1,024 envelopes, which caps them near 1,000 sends a second.
Their fixed CPU cost is no cause: 0.45 core at 500 sends a second is 36 ms a row.

## Runs on real processes

`benchmarks/mixing.py --servers 25 --threads 1 --mailbox-bits 10 --slot-s 3 --rate 10 --duration-s 48` ran twice for each build, alternately, on a 32-core EPYC. It has 17 batches of 4,100 rows. No run had a violation.

| Build | Rows a second | Busy threads of 25 | Last delivery | ms a row |
|---|---|---|---|---|
| fab782f9 | 665; 737 | 19.6; 21.1 | 92; 87 s | 29.4; 28.6 |
| All four changes | 741; 750 | 21.3; 22.1 | 83; 83 s | 28.7; 29.4 |

The build without the fourth change was not measured. The gain of 6% is within the old build's spread. Its threads were already 78 to 84% busy, and 17 batches are too few to fill the penalties or the window. **So these runs show no harm, and do not confirm the model's gain.**

## Servers that lag

With 13 servers silent, the four weakest still gave mixing 0.27 to 0.51 core while every block waited for their votes. A slow disk had the same effect ([disk-1](../bugs/open/server/disk-1.md)).
Such a server now reports its lag, and [the others pass over it](../../docs/reference/mixing.md#servers-that-lag). In the model, four very slow servers that are exempt leave 2,100 to 2,160 rows a second.

| Option | Verdict |
|---|---|
| A weak server refuses jobs | It cannot know whether 14 others can do them, and nobody would skip its turn as an author |
| A fixed threshold | An overload of all servers would exempt all |
| Twice the median lag | Thirteen liars could lower the median, and so exempt honest servers |
| **Twice the 14th highest lag** | Chosen. Liars who report a high lag can cancel the honest servers' exemptions, which restores the old behavior. |

Turns use the exemptions from their step's start. With the current ones, a combiner could stall until just before its timeout, report a high lag, and so avoid its penalty in every batch.

The threshold of 1.8 ms comes from one run at full size, whose median server had 0.5 ms and whose worst had 3.4. It has not been tuned on real hosts.
