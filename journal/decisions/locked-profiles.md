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
| Two padded rows for all but downloaded data | Built first. The row doubled after 25 sends, and a message row in a profile without a notice's row was a reply |
| A larger minimum size | Only moves the limit |
| **Blocks of one size for the inbox and the vaults alike** | Chosen. Any number of blocks can be an inbox, and a commit writes only those that change |

SQLite's header also counts transactions, so a new file starts that counter at random.

Two more traces were found by reading. A queued page of a reply mailbox was 64 bytes longer than one of the own mailbox, and is now padded. And a send
had a lock file, which a kill left behind. A fixed set of lock files would limit concurrent sends, so a send now locks one byte of the directory,
with a lock of the open file description. Platforms other than Linux and Android see only their own process's sends; a transaction still delivers each draft once.

## What remains

The file system's times show the last use, and two copies of the file show which blocks changed.
