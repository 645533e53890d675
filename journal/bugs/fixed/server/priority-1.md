# priority-1: a shed or cancelled request for shares loses its priority

**Found by** a model's reading.

**Cause.** The token was spent before its step was queued. The retry then went to the queue of repeated requests, which anyone can fill and the backlog does not count.

**Fix.** A token is spent when its step starts. The queue holds one step for each token, and a retry replaces a cancelled one at its position, so it also advances in a backlog that is longer than the client's timeout. A concurrent request with the same token has no priority.

**Cost.** A search of up to 2,048 queued steps for each request.

**Tests.** `shed_request_for_shares_keeps_its_priority_until_a_step_has_run` and `retry_replaces_a_cancelled_request_for_shares_and_a_concurrent_one_has_no_priority`.
