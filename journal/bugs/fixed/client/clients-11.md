# clients-11: one interrupted sync blocked the queue of a device that syncs rarely

**Found by** a model-run test of 0dcaf61f, with a round trip of 650 ms and a budget of 10 s every 3 hours. After one killed sync, a queued note had not left 10 syncs later.

**Cause.** The work window took the whole budget, although no note could leave. The manifests came only after the upload.

**Fix.** A sync that resolves an earlier upload has no work window, and downloads the manifests from the first step after its terms. Both depend only on that upload, which padding has too.

**Cost.** The manifests share a fast link with the read.

**Test.** `rare_sync_with_a_budget_of_10_s_resolves_a_lost_upload_on_a_long_route`.
