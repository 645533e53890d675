# node-1: A full copy-on-write disk never freed itself

A lead of a model's reading of [failed-fsync](failed-fsync.md), shown by model-run tests on btrfs. The fixes of [known-10](known-10.md) and [server-3](server-3.md) were
tested only on file systems that overwrite in place.

**How it showed.** Each start exited with "is full", and the expired periods stayed: in 1 of 1 runs with the keys on that disk, and in 3 of 3 with only the data there and a killed server.

**Cause.** A start writes the vote journal's files, and the unsynced tails of the block log and the replay index, again. On btrfs that needs space, and the failure ended the start before it
had deleted anything.

**Fix.** The journal's files are written before the first one is opened or removed, and a server with a full disk runs no engine. A log whose tail finds no space opens, and fails every change
and sync as a full disk does. The server then deletes what has expired and exits, as on other file systems.

**Wrong guesses.** A first fix wrote the journal before any operation, which included the probe for a stalled disk, and failed in 1 of 4 runs. The lead named only the journal. The block log showed only when the server was killed before the disk filled. With both fixed, 4 of 4 such runs deleted the periods at the first start.

**Cost.** None. The first engine waits for the writes that the start waited for.

**Tests.** `a_server_that_starts_on_a_full_copy_on_write_disk_deletes_its_expired_periods` in the simulation, `opens_on_a_full_copy_on_write_disk_and_confirms_nothing_until_its_tail_is_synced` in `qcf-store`, and
`first_open_writes_each_file_again_and_a_start_with_a_scan_writes_none` in `qcf-consensus`.
