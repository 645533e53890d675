# resize-4: flipped bits in a large `synced-sizes` hid a lost vote (open for the import of a journal of 0.3)

**Found by** a model-run test of the fix for [recheck-5](recheck-5.md).

**How it showed.** With the newest vote page zeroed and two bits flipped in a record of over one sector, the server signed twice.

**Cause.** One checksum cannot tell that damage from a torn write, and a torn record had to be ignored so that a network can restart after a power loss.

**Fix.** Nothing depends on that difference any more: a torn copy and a damaged one are both replaced from the other ([vote-journal.md](../../../decisions/vote-journal.md)).

**What remains.** The import of an earlier journal still ignores a record that looks torn ([signer-8](../../fixed/server/signer-8.md)).

**Tests.** `faults_of_two_files_lose_no_vote_unnoticed` replaces the expected failure `two_flipped_bits_in_a_record_of_over_one_sector_hide_no_loss`.
