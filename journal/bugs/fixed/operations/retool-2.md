# retool-2: `server check` and the server disagreed about files that root owns

**Found by** a model-run test of the check of write access, which had caused the first two cases.

**How it showed.** The check failed for a `lost+found` or a `snapshot.bak` in `data/mailboxes`, with which the server runs. It passed if root owned `data/damaged` or a part of the vote journal, with which the server exits.

**Cause.** It tested every entry of three data directories, whatever its name, and nothing else.

**Fix.** In those directories it tests only the names that the server uses. It also tests the directories of `damaged`, and the vote journal's partitions, files, lock and record.

**Cost.** The check has a list of the store's file names.

**Test.** `check_fails_for_a_damaged_record_and_only_for_inaccessible_entries_of_the_server`. It was not run without the fix; a script with real owners was, and failed.
