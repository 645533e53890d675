# client-5: a failed output still counted its messages as listed

**Found by** a model-run test of the client.

**How it showed.** After `qcf sync --json` on a full disk, or `qcf watch` into a closed pipe, no fetch showed the tips. The watch ran on without an error.

**Cause.** The last commit marked the messages as reported before anything was written, and write errors were dropped.

**Fix.** A commit now only *claims* the new messages, with the number of a lock that the call holds on the profile's directory (`profile/listing.rs`). The command confirms them once its output is written.
A claim whose lock is gone is void, so a kill needs no cleanup. A watch whose output fails exits with 1, and one whose output is blocked ends 5 s after a signal.

| Option | Verdict |
|---|---|
| Print, and then mark | Two concurrent commands would list one message, and `watch --json` holds its messages for hours. The promise check requires one listing |
| Mark, and undo on a failure | Does not cover a kill |
| Print within the transaction | A blocked output would lock the profile |
| **A claim under a lock** | Chosen. The mark keeps its one byte |

A lead of the same test, a watch that restarts after a lock timeout and drops a running commit, has the same fix: the next commit takes over its claims.

**Cost.** A call that lists a message makes one more commit, except a `Client::fetch` that returns directly after its last one, which confirms them there. Where locks of open file descriptions are missing (macOS, iOS), two processes at once may both list a message.

**Tests.** `listing::message_of_a_failed_or_killed_output_is_listed_by_the_next_fetch` in the end-to-end tests, and `tests::listing` in `qcf-client`.
