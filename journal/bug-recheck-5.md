# recheck-5: an unreadable or damaged `synced-sizes` let a server sign twice (in part open)

**Found by** a model-run test of the fix for [follower-1](bug-follower-1.md).

**How it showed.** In an outage, a server's newest vote file had lost its writes, and reads of the record failed for the first second. It signed another block in that view in 3 of 3 trials.

**Cause.** A read error or a wrong checksum gave an empty record, and the engine's first sync saved a new one over it.

**Fix.** The record is never synced, so ordinary events leave some bad states on all servers at once. Only the other states may fence a server.

| State at a start | Can come from | Result |
|---|---|---|
| Missing | A first start, an upgrade, a power loss | Shows nothing |
| Empty, or a first sector of zeros | A kill, a full disk, a power loss | Shows nothing |
| Wrong checksum, and a consistent header of a record of over one sector | A power loss or a full disk after 30 unpruned views | Shows nothing |
| One flipped bit in the first page | A disk | Corrected |
| A read error of under 10 s | A disk | Read again |
| Other damage, or a longer media error | A disk | The server writes the restore mark, and then removes the record |
| Another read error of over 10 s | Permissions, limits | The server exits with the cause |

An engine with a signer that later cannot load the record stops the server, so the next start decides.

**Not chosen.** Treating only the newest views as lost: without the record, nothing bounds how many files are missing.

**Cost.** A server with such a record signs nothing until the others finalize a block, so it cannot end an outage unless its operator deletes the mark. A bad sector delays one start by 10 s.

**What remains.** A second fault that leaves the record in one of the first three states, or out of date, still hides a lost write. A record of zeros beside a vote page of zeros is also what
a power loss in a first vote leaves, so no rule on these files can both fence that server and let a whole network restart. It would take a synced record, at two syncs for each vote, and two lost writes would defeat that too.

**Tests.** In `qcf-consensus`: `engine_waits_for_a_record_that_is_unreadable_for_a_second`, `record_that_stays_unreadable_marks_the_server_as_restored_once`,
`damaged_record_stops_an_engine_and_stays_until_the_server_is_marked_as_restored`, `flipped_bit_of_the_record_marks_no_server_and_hides_no_loss` and `record_after_a_power_loss_or_a_full_disk_marks_no_server`.
On processes: `a_server_with_damaged_synced_sizes_votes_only_after_a_block_of_the_others`. It and the first were seen to fail without the fix.
`missing_write_loses_its_view_if_the_record_is_zeroed_too` is expected to fail.
