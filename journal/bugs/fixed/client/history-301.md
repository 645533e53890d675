# history-301: after any abandonment, an interrupted sync drops a long queued note

**How it showed.** A model-run test on real processes killed a sync under a healthy key. The next one listed the note as possibly lost, and never sent it.

**Cause.** That sync deleted the row with the note's key number before it resolved the upload, and then assumed key 0.

**Fix.** The row stays while the entry is uploading.

**Test.** `lost_upload_under_a_later_key_than_the_abandoned_one_returns_to_the_queue`.
