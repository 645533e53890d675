# client-2: one flipped bit made a fetch fresh and complete without a saved message

**Found by** a model-run test of the client, which flipped bits in the two index pages of `profile.db`.

**How it showed.** In 52 of 712 flips, `qcf fetch` exited with 0 and `is_complete`, without the saved tip or reply. The cursor had passed the record, so a repair of the index did not bring it back.

**Cause.** Each row was authenticated alone. A row that SQLite's index hid read as absent, and absent meant that the user had deleted it.

**Fix.** Format version 5 has a manifest (`profile/manifest.rs`): one sealed value with the index and nonce prefix of every row, by table and in order.
Every read and write goes through it. A listed row that is missing or has another nonce is damage. `check_integrity` now also opens every row.

| Option | Verdict |
|---|---|
| Compare `list` and `get` for three tables before a fetch | Covers only those tables, and not [a torn copy](field-88.md) |
| `PRAGMA integrity_check` before each fetch | Reads the whole file each time, misses a torn copy and a flip under a running watch |
| Vaults for every profile | Blocks and queued pages still need a version |
| **A manifest** | Chosen. One mechanism for every table |

Two hazards came with the new version. 5 is one bit away from 4 and from 1, and the upgrade from 1 creates an empty inbox; the upgrade therefore starts by creating
the manifest's table, which fails if it exists. And a running process of an earlier release would write rows without the manifest; the upgrade changes the header's key check, which stops it.
The first draft of the upgrade opened every row. That would have locked out a profile with one damaged block, so it checks only the structure.

**Cost.** 40 bytes for each row, rewritten in every commit: 1 kB in an ordinary profile, and 1 MB with a full page queue of 256 MiB. The format version rises to 5.

**Tests.** `tests::damage::flipped_bit_in_an_index_hides_no_request_and_no_reply`, `check_of_integrity_finds_a_flipped_bit_in_a_message` and `flipped_bit_in_the_format_version_repeats_no_upgrade` in `qcf-client`.
