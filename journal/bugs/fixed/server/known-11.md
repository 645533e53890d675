# known-11: A server could sign twice after a missing write or an unmarked restore

A known limit of [restore-fence.md](../../../decisions/restore-fence.md). Three things can be detected, and now are.

| Evidence | Before | Now |
|---|---|---|
| A peer shows a vote that the journal lacks | Held the fence until the next restart, by which the peer may have forgotten it | The server writes the restore mark |
| A certificate has the server's vote in a later view than any file of its journal | Ignored | The same. It survives a power loss everywhere, and a deleted `votes/` |
| A file is missing, or holds less than was synced | Taken for an interrupted write | Its view is lost |

The third needs a record of the synced sizes. It is written after each sync and not synced, since that would double the syncs of a vote.
A first version compared it only at a start, and so missed a file that was deleted under a running server and then written anew. Each open and each sync compares it too.

A false mark would stop a bare quorum, so a shown vote counts only once the journal is replayed, and above the engine's last finalization, below which the
journal is pruned. Nothing counts before a peer has responded in this epoch, since the journals of old epochs are deleted.

**What remains.** An image that lacks only votes that no reachable peer and no certificate shows. No message tells it from a power loss.

**Cost.** One read and one small write for each sync of the journal. A network that is restored as a whole from copies of different ages may now wait
for its operators, where it could fork before.

**Tests.** In `tests/simulation/restore.rs`, `a_restored_disk_image_is_detected_from_a_certificate_if_no_peer_shows_its_vote` and
`a_detected_restore_outlasts_its_proof_and_deleting_the_mark_ends_an_outage`. In `qcf-consensus`, `file_that_is_missing_or_lacks_a_synced_write_loses_its_view`.
The control in which a restored image does sign twice now takes its image just before the vote, since an older one is detected.
