# Two client tests passed only on some seeds

**Found by** a model-run review that ran the client's tests on other values of `QCF_CLIENT_SEED`.

| Test | Failed on | Cause | Fix in the client | Cost |
|---|---|---|---|---|
| `congested_network_gets_few_more_calls` | 37 of 100 seeds | A jitter of 10% either way let the fourth hedge round start before the answer at 2 s, which made 8 calls in place of 6 | The jitter only delays a round, by up to 10% | A hedge round comes 5% later on average. The latest time is unchanged |
| `one_honest_server_among_14_suffices` | 10 of 100 | 13 servers claimed overload, and the backoff of up to 6 s for each used up the timeout | For the first 13 rejections the backoff is 1.2 s at most. A relay's refusal backs off as before | If all servers are overloaded, about 5 more calls in an operation of 18 s (computed) |

**Wrong guess.** Both tests were first taken to be wrong: the bound became 8, and that lie was told by 13 of 40. An independent check judged that weaker, and the client could meet the old bounds.

**Tests.** Both have their original bounds, and pass on the seeds 0 to 299. The first now runs 30 seeds, and `backoff_reaches_the_one_server_among_14_that_claims_no_overload` runs 100.
