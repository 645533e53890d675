# last-207: a refused direct send ends a queued note whose upload a sync has repeated as padding (open)

**How it showed.** A model-run test killed a sync before its upload, and ran another in the same slot while a direct send of the text had no record
yet. That send was then refused. Nothing arrived, the queue was empty, and syncs reported the note as possibly lost.

**Cause.** The repeat is padding while a direct send is pending ([last-201](../../fixed/client/last-201.md)). Once it is confirmed, no sync may download
that slot's manifests, so none learns whether the first upload arrived.

**The fix to try.** The repeat cancels a direct send that has no record yet, and uploads the note. That does not help once the send has a record.

**Test.** An expected failure: `queued_note_arrives_if_a_direct_send_that_runs_during_its_repeat_is_refused`.
