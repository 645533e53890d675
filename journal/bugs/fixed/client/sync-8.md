# sync-8: a sync that lost every server midway took 24 s

**Found by** the promise check's scenario `outages` on b3127c9a. All servers were killed 0.7 s after a sync had begun, and it ended 24 s later. The limit is 12 s.

**Cause.** The profile had an interrupted upload. The sync waited one timeout for its own upload, and then another for the earlier one's manifests. On real processes, such a sync ended 23.1 s after the kill.

**Wrong guess.** That the busy host had made the link seem slow.

**Fix.** The manifests are downloaded beside the upload, from the first step after the terms, and the upload ends at a fixed time. On a slow link they still run in turn.

**Cost.** The manifests share a fast link with the read.

**Test.** `sync_that_resolves_an_upload_ends_one_timeout_after_losing_every_server`.
