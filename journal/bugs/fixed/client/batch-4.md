# batch-4: a listing showed a message of a commit that was then rolled back

**How it showed.** In the promise check's `links`, on a host with 155 runnable tasks on 32 cores, `qcf inbox` listed a request, and 0.8 s later did not. The next sync downloaded and listed it again, so
nothing was lost. A fetch in between started from the advanced cursor, and ended `stale`. The rules `delivery` and `prefix` reported it, once in about 25 runs of different scenarios.

**Cause.** A read that [found the lock held](../../../decisions/profile-locks.md) used the file as it was, and ignored the journal. The manifest proved that the rows were of one commit, but not that this commit was finished.
A fetch was killed after it had written its pages and before it had deleted its journal. While one process rolled the commit back, the others read it.
The same held for the envelope of a killed send, and for the header of an unfinished change of the passphrase.

**Fix.** An unlocked connection reads through a small read-only VFS, which takes each page from the synced segments of the journal if it is there, and the file's size from the journal's header.
A journal can appear after the connection has opened. The second look at the manifest, which already followed each read, covers that: a page is written only after its journal is synced, so a
second connection finds that journal, or else the commit has ended. Opening a profile reads its header twice for the same reason.

A read no longer waits while a writer writes its pages either, or while it is suspended between them.

| Option | Why not |
|---|---|
| Wait for the lock whenever a journal exists, or when the manifest is that of the running commit | The wait shows how long a commit takes, and so what decrypts. A suspended writer blocks every read. |
| Wait only for a journal without a holder of the `RESERVED` lock | It leaves the read beside a writer that is killed afterwards, and `F_GETLK` does not show the locks of the reader's own process |
| Copy the file into memory, and roll the copy back | It needs no unsafe code, but each read costs the file's size, which includes the page queue |
| A private mapping of the file, patched from the journal | A commit that shrinks the file ends the reader with SIGBUS |

**One reader keeps the old view.** After it has deferred a change, a process checks the profile's key. It must also refuse a key that a running commit is about to replace, so it ignores the journal.

**Cost.** About 130 lines of unsafe glue, since rusqlite has no wrapper for a VFS. Each connection reads 4 bytes of every journaled page, which was not timed.

**Tests.** In `qcf-profile`, both seen failing without the fix: `unlocked_read_sees_no_commit_that_will_be_rolled_back` and `read_beside_a_suspended_writer_sees_neither_its_rows_nor_its_key`.
The first version of the former paired the finished file with a journal from the middle of its commit, which no kill can leave.
