# Bounding the spool without showing what decrypts

The spool is now called the page queue, and holds only the pages that are not decrypted [at a commit](../../docs/reference/reading.md#decryption-and-commits).

## Problem
A fetch stored every page before decrypting it. On a 20 MB tmpfs and a mailbox of 100,000 records (33 MB), three
fetches of release 0.1 in a row failed with a full disk and left a 17 MB profile. SQLite also kept the freed pages.

A bound is easy. The difficulty is that it must not connect the download to decryption, whose cost depends on matches.
Best of 200 runs on one server core, with 40 signers:

| Record | Time |
|---|---|
| Not for this key | 0.55 ms |
| A request | 0.60 ms |
| A notice, forged or not | 1.6 ms |
| A named request | 1.7 ms |

So a sender can make one reader three times slower than her neighbours.

## Options
| Option | Verdict |
|---|---|
| The download waits for room in the spool | Its pace names the reader |
| A fetch downloads what fits beside the leftovers | In 30 s slices its size names her instead |
| The download runs at the worst-case rate | Hides everything, and makes every large fetch many times slower |
| Split decryption into a constant-time filter and a deferred rest | The filter could pace the download, but its matches need an unbounded store again, and the pace would show the device's speed |
| Overflow into memory | The cursor that survives a kill depends on how far decryption came |
| **A window, and a backlog that drains at the worst-case rate** | Chosen |

The backlog counts spooled records, less 1 for each 15 ms and thread of a time budget or of a running watch: nine
times the worst case above, for a phone's core in the background. A fetch without a budget clears it, since it will
decrypt everything. A download may fill the backlog up to the window, 256 MiB or a quarter of the available disk. The
credit comes before the work, so the real spool stays below two windows, and that is also enforced. Ordinary fetches
never meet the limit.

Clearing the backlog whenever the spool is seen empty would be faster, and is the same leak again.

## Result
The same mailbox and tmpfs, with a development build:

| Profile | Fetches until fresh | File after each |
|---|---|---|
| New | 8, of 12,544 records each but the last | 32 kB |
| The one that 0.1 left, with 3.8 MB free | 5; the first only decrypts | 32 kB |
| New, on a large disk | 1 | 32 kB |

The file uses incremental vacuum, once the spool is empty and 1 MiB is free. A file of version 1 is rewritten at that
moment instead of during its migration, which must succeed on a full disk.

## What remains
`docs/reference/reading.md` lists the cases in which the next download still depends on decryption. No bounded spool can avoid
them all: a reader who decrypts more slowly than records arrive must at some point download less.
