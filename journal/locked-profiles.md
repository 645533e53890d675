# What a locked profile shows

## The problem

Rows were encrypted one by one, beside the name of their table. `SELECT kind FROM entry` on a locked profile listed `outbox` and
`sent_draft`, so whoever seized a source's laptop learned that she had sent something, and how often.

## Options

| Option | Verdict |
|---|---|
| Keyed hashes in place of table names | An unused profile still has no rows, and a receipt has a size of its own |
| Encrypting SQLite's pages | Another C library, and the file still grows with the first send |
| Decoy rows of one size | Every change must replace a decoy in place, or row ids show the writes |
| One padded row for everything | A reporter's fetch would rewrite her whole inbox |
| **Two padded rows for all but downloaded data** | Chosen. A fetch rewrites 64 KiB, and only a send rewrites the outbox |

SQLite's header also counts transactions, so a new file starts that counter at random.

## What remains

Received messages stay rows, since an inbox of 100,000 must be paged. A source who has fetched a reply is therefore distinguishable
from an unused profile, though not by table from a reporter who got a request. The file system's times show the last use.
