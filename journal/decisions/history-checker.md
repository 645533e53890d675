# The history checker and the Byzantine modes

The free allowance and the paged reads of this entry no longer exist; see [passes.md](passes.md) and [read-stream.md](read-stream.md).

## Problem
A client that accepts a forged receipt also reports `saved`, so outcomes prove nothing. The check needs
evidence that does not come from the party that it judges, and it must handle a full `storm`.

## Choices
- **Compare with the agreed log; do not search for a linearization.** The logs give one total order, so
  each rule is a lookup. A search was not built.
- **One reference dump of leaf hashes, and roots from the other servers.** Leaves from all 40 would be
  2.6 GB. The checker keeps every complete subtree root, so the root of any prefix costs O(log n).
- **Freshness by height.** A fresh checkpoint must be later than any that a client of the same shard held
  before the fetch began. This is stricter than "covers the receipts of this mailbox", and needs no clock.
- **Two fault timelines**: "a quorum surely worked" and "surely did not". One timeline would call either
  outcome wrong at the edge of a fault.
- **P3 and P7 get `not_observable`.** A history has no view of a server, so "holds" could never fail.

A synthetic history of 300,000 fetches with distinct cursors, 30,000 sends, 2 million records, 40 dumps
and no registration (585 MB) took 9.3 s and 5.8 s, 16 s of CPU and 700 MB. That was the dev profile, on 32
shared cores at a load average above 200.

The rules on stalls, growth and votes are in [hostile-modes.md](hostile-modes.md). They replace the window
around a leader's failure that is mentioned below.

## Wrong guesses
- *A restart ends a fault.* `chaos` at 10 servers gave 73 violations. One process took 14 s from its spawn
  to its first log line, on a disk that many builds were writing to, so four servers were down. The likely
  cause is the runtime's `syncfs`; it was not traced. A restarted server now counts as faulty until it
  answers. That left one P6 violation, which was the same outage seen through operations that outlived the
  leader's window, so the window now clips them. Both changes loosen the checker after a failure;
  [promise-check.md](promise-check.md) reviews them.
- *Any server leads within a few seconds.* Tests with a fixed liar saw no `stall` lie in 4 s at four servers.
  Views are skipped while servers start, and their leaders lose eight rotations. The liar is now `"leader"`.
- *A recovering server asks every peer.* With a small log it never asked the liar. The test's backlog now
  makes more batches than there are sources.

## The flood
Four servers, two mailboxes, 40 sends, one flooding peer, load average 80 to 185:

| Flooded channels | Failed sends | Longest gap in receipts | Honest memory |
|---|---|---|---|
| Records only | 0 | 0.9 s | 107 MB |
| Queries only | 0 | 0.8 s | 90 MB |
| Proposals, votes, certificates | 0 | 0.6 s | 89 MB |
| Records and queries | 0 | 1.2 s | 265 MB |
| All, three runs | 23, 0, 0 | 17.7, 3.4, 1.6 s | 334, 192, 180 MB |
| All, with a cap of 8 MiB/s a peer, two runs | 0, 0 | 1.0, 0.9 s | 111 MB |

Records make the blocks large, and a query for the whole chain then costs megabytes. The cap's gain is
overstated: under it the flooder's own replica falls behind, and asks for older, smaller blocks.
One flooding peer also uses up the free allowance, so honest senders pay work while it lasts.

At a load average of 285 the flood test still failed, with a gap of 12 s. Pinning the whole replay to one
shared core reproduces it: 14 to 20 views fail in a row. The guess was that a large block outlasts the fixed
timeout under every leader, so a leader halved its block for each failed view. In two runs each, 2 and 46 of 60
sends failed without that, and 15 and 0 with it, but 20 views still failed in a row. Block size is not the whole
cause, and the change was dropped. Timeouts that grow with failed views are untried.
