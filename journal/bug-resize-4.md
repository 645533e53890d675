# resize-4: flipped bits in a large `synced-sizes` hid a lost vote (in part open)

**Found by** a model-run test of the fix for [recheck-5](bug-recheck-5.md).

**How it showed.** After a restart and in an outage, the record exceeded a sector. With the newest vote page zeroed and one bit flipped at offset 512 of the record, the server signed twice in 2 of 2 trials.

**Cause.** Bits were corrected only in the first sector, and any other wrong checksum of such a record counts as a torn write.
The record was believed to fit a sector while views are finalized, but the engine prunes nothing for about 16 views after a start.

**Fix.** One flipped bit is corrected in the whole first page, which holds about 250 views.

**Cost.** Loading a damaged or torn record computes up to 32,768 checksums, where it computed 4,096.

**What remains.** Two or more flipped bits in a record of over one sector, or one after its first page, still count as a torn write. If the same disk also lost a vote, the server can sign twice.
A checksum for each sector would tell the two apart, and needs a new format.

**Tests.** `flipped_bit_in_the_second_sector_of_the_record_hides_no_loss`, seen to fail without the fix. `two_flipped_bits_in_a_record_of_over_one_sector_hide_no_loss` is expected to fail.
