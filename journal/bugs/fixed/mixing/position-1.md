# position-1: a sender could get a receipt for the position of another record of hers

**Found by** a model's review. Two records with one fingerprint in one mailbox and batch each verify at both positions. With 4 bytes they cost 2^16 hashes, and with the 8 bytes of manifest-2 only 2^32.

**Cause.** The fingerprint depended on the record alone, so its sender could choose it.

**Fix.** It is now a hash of the record's id and of a salt, which depends on every record of the slice. Nobody knows those before the batch has closed, and a receipt must open an envelope of that batch. The salt takes the 12 bytes
that 22 entries leave in a part.

**Rejected.** Fingerprints of 16 bytes, which add over half to every manifest. The parent block's digest as the salt, which a faulty leader can choose. A hash for each entry of the sender's mailbox in her search: its time
would depend on the recipient, so she hashes once for each part.

**Cost.** No byte, and three SHA-256 blocks for each row. Receipts from unsalted manifests keep the weakness, since their entries are signed.

**Test.** `fingerprints_of_chosen_records_differ_and_depend_on_the_other_records_of_their_slice`.
