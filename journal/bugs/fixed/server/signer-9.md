# signer-9: a damaged `votes.sequence` hid a lost write

**Found by** a model's comparison of [the vote journal](../../../decisions/vote-journal.md) with that of 0.3.0, before its release.

**How it showed.** One copy had lost the write of a vote, and the other copy and `votes.sequence` held garbage. The start reported no loss. With garbage in its record, 0.3.0 marked the server as restored.

**Cause.** An unreadable sequence counted as 0, so any readable copy was current.

**Fix.** Without the sequence, a start that finds damage needs every copy to be readable.

**Option not chosen.** A mark for every damaged `votes.sequence`: damage of that one file on all servers would stop the network.

**Cost.** A server with a damaged copy beside a damaged sequence file waits for a block of the others, also if it has lost nothing. A power loss does not cause that, since the sequence file fits one sector.

**Tests.** `lost_write_is_noticed_if_the_other_copy_and_the_sequence_file_are_damaged` failed before.
