# network-8: a fetch whose time budget ended early blamed the network

**Found by** a model-run test of suspended clients, as a lead.

**How it showed.** If the budget ended before the first checkpoint, the fetch exited with 1 and blamed healthy servers or the link.

**Cause.** Every download without a checkpoint counted as failed.

**Fix.** One that the budget ends before any failure of the link, or any report of an outage, counts as skipped. The fetch is then stale.

**Set aside, and wrong guesses.** Calling each such fetch stale would hide a dead relay from an app with short budgets.

**Cost.** The report omits that download's bytes.

**Test.** `time_budget_that_ends_before_the_first_answer_is_stale_unless_a_call_has_failed` in `qcf-client`.
