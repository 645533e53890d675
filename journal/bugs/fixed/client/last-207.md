# last-207: a refused direct send ends a queued note whose upload a sync has repeated as padding

**How it showed.** A model-run test killed a sync before its upload, and ran another in the same slot while a direct send of the text had no record
yet. That send was then refused. Nothing arrived, the queue was empty, and syncs reported the note as possibly lost.

**Cause.** The repeat is padding while a direct send is pending ([last-201](last-201.md)). Once it is confirmed, no sync may download
that slot's manifests, so none learns whether the first upload arrived.

**Fix.** [One sender for a text](../../../decisions/one-sender-for-a-text.md): the direct send does not start, and a repeat is never padding.

**Test.** `direct_send_does_not_start_while_a_sync_has_an_unresolved_upload_of_its_text`.
