# State transfer and repair

## Problem

A wiped server must fetch 1.8 million records (590 MB) from peers of which a third may lie, and vote
again within 30 s.

## Options

The first version copied 64 logs at a time, each with one query after another. Reading it showed
these faults; it was replaced before it was measured, so there is no figure to compare with.

| Fault | Change |
|---|---|
| A peer that answered just before the timeout held a log for 20 round trips, on every turn | Each peer has a fixed share of the batches, and an idle peer repeats the oldest outstanding one |
| One query for each log: 98,000 for three periods of 32,769 small logs | A batch holds up to 128 pages of any logs |
| A hot log came from one peer at a time | Pages arrive in any order into a window of 256 batches, and are appended in order |
| Only peers that had been heard at the start were used | Every member is asked |
| Nothing was durable before the end | The store syncs after each 131,072 records, under its previous metadata |

Repeating a batch after a fixed delay would double the traffic on a slow link, where every answer is
late. So a batch is repeated only when the window has no other left.

The periodic sync exposed a flaw in the store's interface. Deleting periods was a call of its own
before the snapshot, and a sync between the two would have published the deletion with metadata that
still named those periods. The deletion is now an argument of the snapshot.

A corrupt store was at first refilled whole, by the same transfer, because repairing single pages seemed a
second recovery path for a rare event. That was wrong: see [repair.md](repair.md). Only a store that cannot be
opened is still refilled. Its files are moved and not deleted, because a bug
that made every server see corruption would otherwise erase every copy.

## Measurement

`qcf-lab replay` with 7 servers, 1.8 million records in 2,048 mailboxes, 100 ms round trip and 500
sends a second; server 1 is killed, wiped and restarted twice in each run. It was a development build
(our crates at `opt-level = 1`) on a 32-core VM that other jobs overloaded, and before the later cap of
8 MiB/s for each peer.

| Load average | Restart to active | Sends that failed, of 30,000 | Load generator's start delay, p99 |
|---|---|---|---|
| 100 to 200 | 14.0 s, 15.0 s | 84 | 1.5 s |
| Up to 370 | 17.0 s, 28.9 s | 16,670 | 2.8 s |

The checker counted 9 and 9,486 refused sends as violations of P5. The generator itself ran seconds
late, so CPU starvation is the likely cause, but these runs cannot separate it from the transfer's
own effect on sends. That needs a run on an idle machine.

## Filling the link

A copy was capped at 94 MiB/s from 39 peers, and at 62 MiB/s from the 26 honest ones. Cover alone fills 47 GB, which then
takes 12 minutes. Each limit had been sized for faulty peers, and charged an honest transfer too.

| Limit | At 40 servers (computed) | Change | What faulty peers gain |
|---|---|---|---|
| The rate at which one peer is read | 2.4 MiB/s a peer | Pages that were asked for are refunded once they verify | Nothing |
| A peer's part of the CPU time for reads | 10 ms a second | Few readers share the third that f peers could take together | One can take what 13 could |
| The response rate for one peer | 2.4 MiB/s; 8 in a small roster | 12 MiB/s for pages, and up to 48 in a small roster | Up to four times the bytes, below 40 servers |
| 78 batches in flight | 260 MB/s | Up to 156, while answers are timely | Nothing |
| No query was sent during an append | | They overlap, and a whole extent is not read back to hash it | Nothing |

A larger fixed window was rejected: 156 batches take 17 s at 25 Mbit/s, which is past their timeout. A second
connection for bulk data would have needed its own admission rules.

`benchmarks/recovery.py wipe --backlog-hours 2`, 7 servers and 1.2 GB, alternately on an idle 32-core VM:

| | Start to voting | Other sends, submit p99 |
|---|---|---|
| Before | 27.0, 25.8, 25.7 s | 1.21, 1.30, 1.13 s |
| After | 8.6, 8.2, 8.1 s | 1.20, 1.09, 1.24 s |

The changes were timed only together, since the lowest limit hides the others. By the limits, 5 s of the 8 are the copy; hashing
the unexpired records takes about 2 s. With three peers, 4.8 GB took 44.9 s, near the 121 MB/s that 12 batches for each allow.
That would be 86% of a link of 1 Gbit/s, but the disk wrote 2.1 GB/s. No run had a shaped link, 40 servers or 20 GB.

## 20 GB

The lab's `old_records` writes expired cover whose extents alternate between the mailboxes, as in a real log. Its earlier
backlog was contiguous, which hid the cost of cold reads.

| Limit | Change | Gain by itself |
|---|---|---|
| 12 batches for each peer, and 480 MiB/s for the roster | 15, and 768 MiB/s | From three peers, 140 MB/s where 121 were allowed. At 40 servers, liars can draw 19 MiB/s from each server in place of 12. |
| A withheld batch was repeated only once a window of 86 MB was full | It is repeated once a query 3 round trips younger was answered; 280 MB | In the model of the unit test, 94 to 96% of a link of 500 MB/s while 13 peers add 0.18 to 9 s |
| The store hashed each verified record again, on its one appending thread | It takes the leaves | Not timed alone. One pass of SHA-256 is 24% of the remaining CPU time. |
| Readahead fetched other mailboxes' extents | Off | The servers read 3.0 GB in a run that copies 2.1 GB, in place of 6.4 |
| On virtual machines, each new page of the page cache is a fault in the host | Synced, expired records are evicted, so pages are reused | 140 to 270 MB/s, mostly 145, became 270 to 330 |
| 40 system calls for each page | 4 | A third less kernel time, and 17% less CPU time, in one run each on one machine |

From 12 peers into memory, the copy ran at 440 MB/s on 1.7 cores.

**On separate machines**, before the last change: 16 servers 100 ms apart, with 20.6 GB each. The peers had one core and
4 GiB, so they read from their disks. `tcp_wmem` was raised by 39 / 15, so that 15 connections had the windows of 39.

| On the wiped server, which had 4 cores | MB/s |
|---|---|
| Raw TCP from the 15 peers | 566 to 631 |
| `dd` with `fdatasync`: direct; through the page cache | 1,700; 293 |
| From the start to voting, in 76.3 and 70.5 s | 270, 292 |
| A third copy, stopped unfinished after 76 s | About 240 |

That is 45 to 49% of the link, against a goal of 70%. The machine's cores were 70% busy, more than half of it in the kernel,
which also serves the tunnel and the virtual disk; so they allow about 420 MB/s. The appending thread was probably the
limit, and the last change has not run there. The one machine for the relay, the mixes and the load was saturated with or
without a copy, and half of the 500 sends a second were refused, so the run says nothing about latency. It was not checked.

**Set aside.** A higher rate for small rosters: a server does not know its link, and a liar can pose as a wiped server.
48 MiB/s is four tenths of 1 Gbit/s, and three peers fill such a link.
