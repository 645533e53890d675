# Two client tests passed only on some seeds

**Found by** a model-run review that ran the client's tests on other values of `QCF_CLIENT_SEED`.

| Test | Failed on | Cause | Now |
|---|---|---|---|
| `congested_network_gets_few_more_calls` | 37 of 100 seeds | The bound was 6 calls. Rounds of 1, 3, 2 and 2 start after 0, 0.5, 1 and 2 s with a jitter of 10%, and the first answer comes after 2 s | The bound is the schedule's 8. A fifth round would still fail it |
| `one_honest_server_among_14_suffices` | 10 of 100 | 13 of 14 servers claimed overload. That is beyond f, so the client rightly backs off to one server at a time | That one lie is told by 13 of 40. The 16 others are still told by 13 of 14 |

The client was right in both, and is unchanged. Both tests pass on the seeds 0 to 299.
