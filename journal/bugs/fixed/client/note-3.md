# note-3: a backup's text was compressed between two steps on the wire

**Found by** a model's review of the callers of `BackupNote::new`.

**Cause.** Three of them ran after a connection had been opened. In a development build on a busy machine, the best of 15 calls took under 1 µs for a text that needs no compression,
17 to 33 ms for one that needs an excerpt, and 2 to 4 ms for that excerpt.

| Caller | What hid its duration |
|---|---|
| The commit before an upload, which then discarded the result | The commit's padding of 1 s, unless it caused an overrun |
| `qcf codename`, between the uploads of two backups | Nothing. A watcher could tell whether the next note was longer than 168 bytes. |
| A restore, which compressed each found note only to expand it again | The 500 ms before its fetch, for few backups |

**Fix.** `find_missing_backup` takes the text that its caller has compressed before its first upload. A restore compresses nothing.

**Test.** None, because virtual time does not see computation. No audit was run.

**Later.** `qcf codename` still compressed after a connection if it had first finished an interrupted upload or waited for a receipt. It now compresses the note of every
request without a saved backup before its first connection.

**Left.** A send during which the profile gets its codename compresses within the padding of its commit.
