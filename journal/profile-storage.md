# Profile storage, and why pages are spooled

## Problem
A profile must survive `kill -9` and concurrent commands, stay quick at 100,000 messages, delete for real,
and optionally be encrypted. And nothing that a server sees may depend on what decrypts.

## Storage options
| Option | Verdict |
|---|---|
| One file, replaced atomically | Not built: each fetch would rewrite the whole inbox |
| Append-only log with a lock | Not built: deletion needs compaction, and recovery would be our own code |
| Copy-on-write key-value store | Not built: old pages survive a deletion |
| SQLCipher | Not built: a second crypto library, and two code paths |
| **SQLite, rollback journal, `secure_delete`, each row sealed** | Chosen |

A write-ahead log would save syncs, but keeps deleted rows in a second file. Rows are sealed with or
without a passphrase, so there is one code path and the tag doubles as a checksum. A test flips a bit
pattern at every 23rd byte of a profile: each read fails or returns the original rows. SQLite treats an
empty file as a new database, which would turn truncation into an empty inbox, so the file is built under a
temporary name and an empty one means damage.

## The cursor
The first design stored the cursor together with the messages of each decrypted page. That leaks. A match
costs more than a miss (a subgroup check, and a pairing check for a named request), so after a fetch that
the phone's 30 s cut short, the start of the next fetch tells how many records matched. A sender can
amplify that with a thousand named requests. Back-pressure from decryption to the download leaks the same
through the pace.

So verified pages and the download cursor are stored first, and decryption reads from that spool. The cost
is one transaction before the first decryption, and writing and overwriting each page once. One test blocks
the only decryption thread and sees the cursor reach the end; another compares all requests and their times
between a reporter and her neighbour. A dependency remains: both stages share the file's lock, so a kill
can fall between the arrival of a page and its transaction.

For the same reason a fetch with nothing new still downloads from the aligned cursor. Skipping would save up
to 13.5 kB, but would show that this phone has fetched since the mailbox's last record.

## A race in the outbox
A send may conclude that its record never left the device while `qcf outbox`, in another process, submits
it from the disk. The resolver therefore marks an entry first, and a send that finds the mark reports
`unknown`, not `refused`.

## Size
A profile with 100,000 messages of 200 bytes has 57 MB. In a development build on a machine at a load above
100, listing them took 0.9 s, of which 0.3 s is SQLite's integrity check, and `qcf inbox` took 1.9 s as text.
