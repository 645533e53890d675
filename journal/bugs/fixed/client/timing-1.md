# timing-1: the start of an upload showed how long its commit took

**Found by** a model-run `qcf-lab audit` of 95351c0, at a host load of 100 to 200. It exited with 1: "Request or reply? From sizes and timing" had an AUC of 0.543 ± 0.011, and the goal is 0.52.

**Cause.** A send stores its envelope between its preparation and its upload, so that it is durable before it leaves. A watcher saw that time. Two more runs of 10,000 pairs, with a patched audit that ranks single features, were as busy:

| Run | AUC | Median time before the upload, request and reply |
|---|---|---|
| As in the audit, for two kinds of request | 0.518; 0.521 | 30.8 and 29.4 ms. It was the strongest feature, with 0.521 by itself |
| Without the fetches; the reporter's profile sends both | 0.505 | 23.6 and 23.1 ms |
| Without the fetches; the source sends the requests | 0.504 | |

In the audit the two kinds come from different profiles, and only the reporter's fetches. So the difference may be that between two profiles more than between two kinds.

**Wrong guess.** That a request writes more pages. Sixteen requests of one profile changed 146, and sixteen replies 149.

**Fix.** `pad_commit` starts the next step on the wire one interval after the commit began: 1 s, or a quarter of a shorter slot. A commit that overruns it is padded to 2, 4 or 8 intervals, so a watcher learns only
that power of two. The padding takes half of the time until the upload's deadline at most. It covers each commit between two steps of a send: before the first upload, before a repeated one, and before and in the send of a backup.
It lies above the interface of `send/path`, so it holds for every path.

**What failed.** The first version computed the upload's deadline before the padding. A device that slept during it then uploaded to a closed slot, which `send_that_is_suspended_at_any_time_before_its_upload_takes_a_later_slot` caught.

| Option not chosen | Why |
|---|---|
| Upload first, and store afterwards | A kill would lose the only means to get the receipt, and the user would send the note twice |
| Commit before the reservation | The time from the offer to the reservation would show it. Each failed reservation would cost a commit and its reversal |
| One fixed delay without doubling | A commit that overruns it would show its exact duration |

**Cost.** A send is accepted 1 s later, and one with a backup 3 s later. On a local cluster with slots of 1 s it is 0.25 and 0.75 s. A send that is stopped in that time stays in the outbox, and a later call uploads it.

**Test.** `upload_starts_at_the_same_time_after_a_short_and_a_long_commit` failed before. The audit was not run again.

**Later.** If the servers mix, a backup leaves with its request, so a send has one padding. It starts when the work ends. See [done-at-accepted.md](../../../decisions/done-at-accepted.md).
