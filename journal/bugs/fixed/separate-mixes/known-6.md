# known-6: one flipped bit lost a slot's sends

**Found by** a model's reading of the manual, which admitted it.

**Cause.** A file or row with a bad CRC-32 was dropped.

**Fix.** The store's correction of one bit applies to every file and row of a mix.

**Cost.** None for intact data. With more damage the correction is wrong with a probability of the file's bits over 2^32, which is 1% for an idle network's release and 20% for a full one. The damaged records are then released or refused with their groups, in place of the whole slot being dropped.

**Test.** `one_flipped_bit_in_any_file_loses_no_send`.
