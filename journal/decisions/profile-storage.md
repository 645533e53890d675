# Profile storage, and why pages are spooled

Pages are now decrypted from memory [as they arrive](../../docs/reference/reading.md#decryption-and-commits), the spool is called the page queue, and an encrypted profile hides its rows ([locked-profiles.md](locked-profiles.md)).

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
can fall between the arrival of a page and its transaction. The spool's bound has [its own entry](spool-bound.md).

For the same reason a fetch with nothing new still downloads from the aligned cursor. Skipping would save up
to 13.5 kB, but would show that this phone has fetched since the mailbox's last record.

## A race in the outbox
A send may conclude that its record never left the device while `qcf outbox`, in another process, submits
it from the disk. The resolver therefore marks an entry first, and a send that finds the mark reports
`unknown`, not `refused`.

## Size
A profile with 100,000 messages of 200 bytes has 57 MB. In a development build on a machine at a load above
100, listing them took 0.9 s, of which 0.3 s is SQLite's integrity check, and `qcf inbox` took 1.9 s as text.

Release binaries, median of 5 alternating runs at a load of about 40, with 100,000 messages:

| Command | Before | After | Change |
|---|---|---|---|
| `qcf inbox --json` | 1.13 s, 245 MB | 0.87 s, 134 MB | Serialize straight to text, without a tree of values |
| `qcf inbox` | 1.07 s, 122 MB | 0.96 s, 139 MB | Copy the runs between escapes; a 16 MiB page cache |
| `qcf reply` with a short id | 1.21 s | 0.92 s | Check the file's integrity only if no id matches |

The changes were timed together, and all three commands have the cache. `send`, `fetch` and `outbox` take the same
time with 10 and with 100,000 messages. The rest is reading and decrypting each row, with no hot spot above 10%.
A short id needs that scan because the index holds keyed hashes of the ids; a full id does not.

## Scanning on several threads
Release binaries, old and new alternately on 32 shared cores at a load of about 35, with 100,000 messages. Times are
ms, as the median and range of 5 runs (3 for the deletion).

| Command | Before | After | Change |
|---|---|---|---|
| `qcf inbox` | 1,167 (1,038 to 1,447) | 765 (728 to 852) | Other threads decrypt while SQLite checks the file; escaping copies only text that it changes |
| The same on 2 cores (3 runs) | 1,194 (1,188 to 1,277) | 939 (888 to 959) | |
| `qcf inbox --json` | 1,179 (1,078 to 1,230) | 838 (781 to 904) | The same |
| `qcf reply` with a short id; 650 with a whole id | 1,240 (1,171 to 1,339) | 741 (667 to 954) | The scan decrypts in parallel |
| `qcf delete` of 10 short ids | 5,461 (5,101 to 5,774) | 230 (222 to 239) | One scan and one transaction instead of ten of each |
| `qcf inbox --last 50` | | 9, as with 10 messages | New: it reads one page |

The two changes to `qcf inbox` were timed together. What remains is SQLite's integrity check (about 270 ms), formatting,
and page faults for 45 MB of output. Comparing the row ids of the index with those of the table might replace the check
for a listing; it was not built, since `--last` serves the person who reads and the full listing serves only exports.
Changing the passphrase of that profile takes 2.6 s, and is rare.

## Segments and an index
With one row for each message and each mark, every filter decrypted the whole inbox, and a bulk action made several
lookups for each message at random places in the file. [Hiding replies](locked-profiles.md) needed rows of one size anyway. So messages
now fill blocks of 16,000 bytes, and an index of 63 bytes for each holds its marks, thread and deadline. A process keeps the index until
another one writes. An index beside the old rows was not built: it would not have hidden replies, or shortened a deletion.

Release binaries with 100,000 messages, old and new alternately on 16 shared cores. Times are ms, as the range of 3 runs.

| Command | Rows | Blocks |
|---|---|---|
| `qcf mark read --unread` | 1,660 to 1,990 | 168 to 179 |
| `qcf delete --read` | 3,516 to 3,866 | 472 to 494 |
| `qcf inbox --unread --last 50` | 162 to 201 | 31 to 40 |
| `qcf thread` with a short id | 177 to 208 | 45 to 54 |
| `qcf inbox --search` | 102 to 115 | 85 to 109 |
| `qcf inbox` | 522 to 757 | 486 to 562 |
| The `qcf fetch` that stores them | 4,863 to 6,046 | 5,395 to 5,568 |
| `qcf inbox --last 50`, which now loads the index | 15 to 18 | 31 to 36 |
| `qcf delete` of one old message, which now rewrites the index | 6 to 8 | 111 to 134 |

The file shrinks from 55 to 38 MB, and its upgrade takes 0.9 to 1.0 s. Leaving gaps in the index would remove the last cost, and was not built.
