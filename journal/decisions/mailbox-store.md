# The mailbox store

## Problem

Appends are scattered: a block holds about one record for each of hundreds of mailboxes. Reads are
the opposite: 256 consecutive records of one mailbox, with a proof against any earlier length. The
goals were 10,000 to 50,000 appends a second, 1.3x disk, flat memory and cheap cold reads.

## Options

Set aside on paper, not measured:

| Option | Why not |
|---|---|
| A file for each mailbox | Up to 65,537 descriptors, and as many fsyncs in a snapshot |
| One log in block order, with an index | A page is 256 random reads, and the index grows with each record |
| An LSM tree | Compaction rewrites data that never changes, and the block log is already a write-ahead log |
| Sparse extents of 256 records | One read for a page, but an apparent size of 175 MB as soon as 2,048 mailboxes hold one record, which every copy of a directory pays |
| Partly filled extents in memory | 340 MB at 65,537 mailboxes, written again at each snapshot |

Chosen: one file for each period, with extents of 32 records. 32 is the cursor alignment, so fetches
read whole extents. Tree nodes from that level up have fixed slots inside the extents, which leaves
the extent numbers as the only index. Its durable form is an owner table before every 1,024 extents
in the same file, so the snapshot file does not grow with the logs and there is no second file to sync.

The checksum is per record, not per extent. An extent checksum would be rewritten by each append, and
a torn rewrite would destroy records that a snapshot had covered.

A snapshot takes three fsyncs (data, snapshot file, directory). Two alternating slots would save one,
but could not tell a flipped bit in the newer slot from a torn write, and would silently open an
older state whose blocks are already pruned. A second copy of the snapshot later added a fourth
([repair.md](repair.md)).

## Measurements

`examples/benchmark.rs`, release build without LTO, on a shared 32-core AMD EPYC VM with ext4 and a
load average of 15 to 25. One run each. Half of the appends are Zipf(1), one record a call, with a
snapshot every 100,000 records on the same thread. "Cold" evicts the guest's page cache only; the
host's cache is unknown, so a real disk will be slower.

| Mailboxes | Records | Appends/s | Snapshot p50 | Disk allocated | Peak memory | Cold open | Page and proof p50, warm / cold |
|---|---|---|---|---|---|---|---|
| 2,048 | 1.8 M | 266,000 | 75 ms | 1.03x | 3.7 MB | 4 ms | 49 / 290 us |
| 2,048 | 18 M | 212,000 | 101 ms | 1.02x | 6.8 MB | 27 ms | 64 / 402 us |
| 16,384 | 1.8 M | 210,000 | 203 ms | 1.11x | 5.5 MB | 4 ms | 40 / 283 us |
| 65,537 | 1.8 M | 117,000 | 418 ms | 1.46x | 14 MB | 14 ms | 38 / 265 us |

The 1.46x misses the goal: most of those mailboxes hold about 14 records in one partly filled extent.
That overhead is bounded for each mailbox, so it shrinks as the logs grow. Reading every frontier
from a cold cache takes 0.26 s at 2,048 mailboxes and 3.4 s at 65,537.

Cold page and proof, p50 of three alternating runs at 2,048 mailboxes:

| Reads | Runs |
|---|---|
| One blocking read after another | 1,100, 950, 852 us |
| **A first pass with `RWF_NOWAIT`, which starts every miss, then blocking reads** | 349, 339, 415 us |
| The same with `POSIX_FADV_RANDOM` | 426, 449, 245 us |

The first pass costs nothing when the data is cached, since it is then the read itself. I expected
readahead into other mailboxes' extents to hurt; turning it off made no difference beyond the noise,
so it stays on.
