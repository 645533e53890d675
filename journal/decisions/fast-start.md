# A start that reads no record

## Problem

An intact server took 9 to 10 s to vote after heavy writing, of which 7.5 s hashed recent records into the replay index.
With mixes a record lives for an hour, so that index has 1.8 million entries at peak. Reading records also made one
unrepairable record stop every start. And the consensus library's runtime calls `syncfs`, which once waited 100 s
for another process's writes.

## The index

| Option | Verdict |
|---|---|
| Hash on more threads | A server has 2 cores |
| Build it while already running | A voter cannot accept a block without it |
| Write it into each snapshot | 50 MB, twice, every 10 s |
| Sorted runs, searched in place | Loads fastest, but senders choose how many runs one expiry has |
| An embedded key-value store | A second recovery path, outside the tests of power loss |
| **Append each commit's entries to a log of the block log's format** | Chosen: 28 bytes a record, and one more fsync for each snapshot |

A missing entry lets a record be saved twice, so the start does not trust the log. The snapshot holds a sum over the
index, which commits maintain at one multiplication a record. Any difference leads to the old rebuild. With that check
disabled, the test of damaged indexes found one record at two positions.

The snapshot also holds each log's frontier, about 1 MB at 2,048 mailboxes. Reading the frontiers of a 9.7 GB log took
only 0.23 s cold, so the reason is the damaged record and not speed. The comparison of the logs with the checkpoint
moved to a background task.

## The journal

| Option | Verdict |
|---|---|
| Log a line before `syncfs`, or demand a separate volume | The wait stays |
| Fork the library, or override the symbol | A fork to maintain, or unsafe code |
| Start on a directory in memory, and swap in a symbolic link | If that link is removed, votes go to memory in silence |
| **Implement the library's storage interface, and give its runtime an empty directory in memory** | Chosen. The format was already pinned for the repair of damage. |

One thread runs the operations in order, which also separates them from the blocking pool. A test runs the same
operations on both implementations and compares results and files. It corrected one guess: the library's file storage
reports a short read as an I/O error, and not with the variant that is named for it.

## Measurement

Release builds with and without the changes, alternately on an idle 32-core VM whose disk writes 2.1 GB/s.

| From the start to voting | Without | With |
|---|---|---|
| `benchmarks/recovery.py restart`: about 1.8 million entries, an idle disk, 12 restarts | 2.46 to 3.58 s | 0.86 to 1.17 s |
| 4 idle local servers, while `dd` rewrites 8 GB on the same file system | 1.94, 3.95, 3.66 s | 0.14, 0.18, 0.13 s |

Both changes were removed together. The first row has no competing writer and the second no records, so each shows
mainly one of them. The load is still linear in the unexpired records, and was not timed beyond this size.
