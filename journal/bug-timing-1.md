# timing-1: the start of an upload shows how long its commit took (open)

**Found by** a model-run `qcf-lab audit` of 95351c0, at a host load of 100 to 200. It exited with 1: "Request or reply? From sizes and timing" had an AUC of 0.543 ± 0.011, and the goal is 0.52.
The other questions met their goals. Under that load most slots had more cover than the default, so the watched source's figures do not replace those in docs/privacy.md.

**Cause.** A send stores its envelope between its reservation and its upload, so that it is durable before it leaves. A watcher sees that time. Two more runs of 10,000 pairs, with a patched audit that ranks single features, were as busy:

| Run | AUC | Median time before the upload, request and reply |
|---|---|---|
| As in the audit, for two kinds of request | 0.518; 0.521 | 30.8 and 29.4 ms. It was the strongest feature, with 0.521 by itself |
| Without the fetches; the reporter's profile sends both | 0.505 | 23.6 and 23.1 ms |
| Without the fetches; the source sends the requests | 0.504 | |

In the audit the two kinds come from different profiles, and only the reporter's fetches. So the difference may be that between two profiles more than between two kinds. The 0.543 did not repeat. No run was on a quiet host, or of an earlier release.

**Wrong guess.** That a request writes more pages. Sixteen requests of one profile changed 146, and sixteen replies 149.

**Left to try.** Start the upload a fixed time after the reservation. That would delay every send, and the audit's slots of one second have no room to show the result. It was not built.

**Test.** `upload_starts_at_the_same_time_after_a_short_and_a_long_commit` is expected to fail.
