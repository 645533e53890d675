# test-1: too few seeds, and tests that failed now and then

**Found by** a model-run review of the tests.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| CI passed with [review-1](bug-review-1.md), which 7 of 54 new seeds showed | The simulation ran 4 seeds | It runs 50, and names each that fails | `random_faults` |
| Two client tests failed on other seeds | Their bounds were unsound | [bug-test-1-client.md](bug-test-1-client.md) | The same two |
| The promise check ended as `unproven` on a busy host | It shared the cores with three test lanes | It has a phase of its own in `.ci/run` | None: it is the order of the checks |

**Cost.** CI takes longer by the promise check's time.
