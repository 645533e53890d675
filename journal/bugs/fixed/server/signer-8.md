# signer-8: the import of a vote journal marked a server after a power loss, and dropped the votes of a downgrade

**Found by** a model's review of [the vote journal](../../../decisions/vote-journal.md), before its release.

**How it showed.** With an empty, zeroed or torn `synced-sizes`, the first start marked the server as restored. A power loss can do that to all servers, and 0.3.0 resumed there.
Also, an operator can move the copies away, run 0.3.0, move them back and upgrade again. That start deleted the files of 0.3.0 unread, with their votes.

**Cause.** The import took every wrong checksum for damage, and ran only if no copy was readable.

**Fix.** The import judges `synced-sizes` as 0.3.0 did. Every start takes each earlier file that the copies lack or hold with fewer votes.

**Options not chosen.** A mark that excludes only the journal's views: no server could then sign in the view of the outage. A damaged `synced-sizes` as a warning to 0.3.0: a mere attempt to downgrade would mark every server.

**Cost.** The import has the limits of 0.3.0: it sees no lost write beside a record that looks torn. Beside a copy it reports no damage of earlier files, since an interrupted removal looks the same.

**Tests.** `record_after_a_power_loss_or_a_full_disk_marks_no_server` and `votes_of_a_downgrade_are_imported_beside_the_earlier_copies` failed before. `remaining_files_of_an_import_replace_no_vote_and_mark_no_server` guards the second fix.
