# operator-4: an unreadable share was erased

**Found by** a model-run test of the operator's tools. A server that started with an intact `roster.key` of format version 2, or with one flipped bit, overwrote and removed it at its first snapshot.

**Cause.** An unknown version and a bad checksum were one error, and `erase_retired_keys` took that error to mean a key of another ceremony.

**Fix.** A later version is an error of its own, which ends the server. A read tries each bit of a file that fails its checksum, and the server rewrites a corrected file at its start. Damaged keys of the current roster version stay until a later roster starts.

**Cost.** Only for a damaged file: one SHA-256 of the file for each of its bits. `erase_retired_keys` runs at every snapshot, so it only verifies the checksum.

**Test.** `key_files` of `qcf-ceremony`, and `check_names_a_flipped_bit_of_the_share_and_a_restart_corrects_it`.
