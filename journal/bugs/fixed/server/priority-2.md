# priority-2: delegated tokens evict honest ones, and turn off admission control

**Found by** a model's reading.

**Cause.** One code for a revoking claim earns a token for any device key, and each entered the table of 65,536 tokens with priority. Their requests for shares fail in microseconds, which lowered the mean duration from which the backlog is estimated.

**Fix.** Only the first delegated token of a proof claim gets priority, and only steps that succeed enter the mean. A failed step still counts against its queue's share of the time.

**Cost.** A second entry in that table for each revocation.

**Tests.** `one_proof_gives_priority_to_one_delegated_token` and `refused_steps_leave_the_mean_duration_unchanged`.
