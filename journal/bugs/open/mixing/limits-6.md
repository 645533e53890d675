# limits-6: a backlog of batches takes five times the memory that is planned for mixing

**How it shows.** In a model-run test on 4 servers, 13 queued batches of 82,000 rows took them to 1.7 to 2.2 GB, against 0.64 GB for one batch. Beside the 2 GB for everything else, that exceeds the planned 3 GB. No server was killed.

**Cause.** Batches of up to 2^20 rows in all are shuffled at once. Each keeps its decoded input and output, of 1.9 kB a row each, and the next author's secret of 2.1 kB. The plan counts one batch.

**Options, not built.** Each trades memory for throughput in just the overload in which [that is short](../server/overload-1.md), and needs a run on 40 machines.

| Option | Cost |
|---|---|
| A limit of about four full batches | A batch's hops are sequential, so servers may idle. Two batches of the largest size would no longer overlap. |
| Keep decoded rows and secrets only for the oldest batches | The others decode each input again, at 50 µs a row, and prepare nothing. |

**Test.** `batches_that_are_shuffled_at_once_fit_the_planned_memory` is expected to fail.
