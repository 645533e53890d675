# privacy-7: after a passphrase change, a locked profile showed how it had been used

**Found by** a model-run test of privacy, which hashed SQLite's pointer map of locked profiles.

**How it showed.** The map had one value for each of: unused, one note, two notes, registered.

**Cause.** A change of key made each row of the vaults a row of the file and packed it again, so the order of freed and reused pages followed the rows.

**Fix.** The vaults are encrypted again in memory (`profile/reencryption.rs`). That is not enough for a first passphrase, whose rows were in the file, so the row ids are then
renumbered and `VACUUM` rewrites the file. The upgrade to format version 5 does the same, for profiles that were changed earlier. The rewrite is a transaction of its own:
if the disk is full or the process is killed just then, a first passphrase keeps the old layout until the next change. Its failure is not reported, because the key has changed.

**Cost.** A change of key writes the file twice, and holds it in memory once.

**Test.** `tests::damage::layout_after_a_change_of_key_is_the_same_for_every_use` in `qcf-client`.
