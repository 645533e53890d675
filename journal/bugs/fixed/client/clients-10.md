# clients-10: a sync beyond its time budget reports an empty queue

**How it showed.** A model-run test of 0dcaf61f suspended a watch during a commit. `qcf sync --time-budget-s 10` printed `queued_count: 0`
beside a queued note.

**Cause.** The command line replaced a missing result by its default, and the library did the same after a failed read of the profile.

**Fix.** `upload` and `stands_out` are null, with a warning, whenever the state is unknown. The state of the queue is read in one
transaction.

**Cost.** A script must allow for the null.

**Test.** `sync_beyond_its_time_budget_reports_no_state_of_the_queue`.
