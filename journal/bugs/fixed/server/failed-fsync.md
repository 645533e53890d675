# failed-fsync: Unwritten pages counted as synced after a failed fsync

A lead of a model-run reading of the block log. The test behind [history-2](../separate-mixes/history-2.md) showed it on a mix, and named the vote journal too.

**Cause.** After a failed fsync, Linux keeps the pages in its cache and marks them clean. The next process read them, called fsync, which had nothing to
write, and took them for durable. A power loss could then take a block or a vote that the server had confirmed.

**Fix.** A start writes the block log's tail, and each file of the vote journal, again before it syncs them. Period files need nothing: a start cuts them back to
the last snapshot, which follows a successful sync.

**Cost.** A start writes about 8 kB for each view in the journal.

**Tests.** `writes_an_unsynced_tail_again_before_it_counts_as_synced` in `qcf-store`, and `first_open_writes_each_file_again_and_a_start_with_a_scan_writes_none` in `qcf-consensus`. Both check for
the write. Neither makes a real fsync fail.
