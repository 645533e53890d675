# ledger-1: One bad sector stopped a server at every start

Found by a model-run test on ext4, with a device that fails the reads of one block until it is overwritten.

**How it showed.** With the bad block at the end of a period file, or in any file of the vote journal, each start ended with an I/O error. At the end of the block log, the first did.

**Cause.** The store overwrote a file's last block only up to the file's size. The kernel reads a block before such a partial write, and before a truncation, which had no
handling at all. The simulated disk accepted both. The vote journal took every read error for fatal.

**Fix.** A write or truncation that meets a bad block overwrites all 4,096 bytes, restores the size, and runs again. That excludes the file's other writers, since the restored
size would cut off a concurrent append. The mixes' files share this code. The vote journal reads an unreadable page as damage, so its view is lost and the page is rewritten.
It does not use the store's reader, whose zeros would look like a page that was never written.

**Cost.** Each write takes an uncontended lock.

**Tests.** `FaultyDisk` now fails both calls, which made `unreadable_blocks_are_rewritten` fail. New are `opens_and_appends_with_an_unreadable_last_block`, and
`an_unreadable_page_loses_its_view_and_an_unreadable_header_is_corrected`, which injects the error below the journal's reader.
