# test-1: too few seeds, and tests that failed now and then

**Found by** a model-run review of the tests.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| CI passed with [review-1](../server/review-1.md), which 7 of 54 new seeds showed | The simulation ran 4 seeds | It runs 50, and names each that fails | `random_faults` |
| Two client tests failed on other seeds | Their bounds were unsound | [bug-test-1-client.md](test-1-client.md) | The same two |
| The promise check ended as `unproven` on a busy host | It shared the cores with three test lanes | It has a phase of its own in `.ci/run` | None: it is the order of the checks |

**Cost.** CI takes longer by the promise check's time.

**Three more tests that failed now and then,** each once in CI:

| Test | Cause | Change |
|---|---|---|
| `metrics_follow_requests_and_servers_...` | At a relay that had just started, the first read also waited in the queue, which is a request. It failed 33 of 300 runs on 4 busy cores | It counts exactly two requests after a first read |
| `slots_of_5_s_cross_the_end_of_a_period_...` | Every receipt came before it was due, so the checker saw no gap and called P6 not exercised | Ten successes without a gap exercise it. No limit changed |
| `wrong_clock_fails_nothing_...` | The program `faketime` found the semaphore of a killed process with its id, and printed no path | The test names the library itself, and still checks its effect |
