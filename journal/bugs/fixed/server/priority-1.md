# priority-1: a shed or cancelled request for shares loses its priority

**Found by** a model's reading, and then in a model-run test as speed-302: at twice the rate that 4 servers could finish, 35 of 343 admitted registrations failed after about 110 s, while later ones took 7 s.

**Cause.** The token was spent before its step was queued. The retry then went to the queue of repeated requests, which anyone can fill and the backlog does not count.

**Fix.** A token is spent when its step starts. The queue holds one step for each token, and a retry replaces a cancelled one at its position, so it also advances in a backlog that is longer than the client's timeout. A concurrent request with the same token has no priority.

In one run of that test with the fix, none of 318 failed, and one waited for over 60 s. All runs were on an overloaded host.

**Limit.** A request that is cancelled while its step runs has spent its token. The backlog's estimate still assumes that first requests get all threads.

**Cost.** A search of up to 2,048 queued steps for each request.

**Tests.** `shed_request_for_shares_keeps_its_priority_until_a_step_has_run` and `retry_replaces_a_cancelled_request_for_shares_and_a_concurrent_one_has_no_priority`.
