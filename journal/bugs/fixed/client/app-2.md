# app-2: a page that outlived a wipe deleted the next profile's journal

**Found by** a model-run test of long-running clients.

**How it showed.** `qcf ui` kept running after `qcf wipe`. In a new profile in that directory, commands failed with I/O errors, and one kill damaged it for good.

**Cause.** The old connection held the unlinked file, but SQLite finds a journal by its path. It took the new profile's journal for its own, and deleted it.

**Fix.** Each use of the connection first compares the device and inode of the path with those from the open, and fails with `Removed`. So does Wipe on the old page, which would have destroyed the new profile.

**Set aside, and wrong guesses.** Truncating the wiped file does not help: SQLite deletes the journal of an empty database.

**Cost.** One `stat` for each transaction.

**Test.** `profile::wipe::tests::client_of_a_wiped_profile_leaves_the_next_one_and_its_journal_alone`.
