# One stream in place of pages

## Problem
A cold fetch on the reference phone took 1.9 s for 560 records and 2.2 s for 970, and its link was busy for a quarter of
that. The client asked for a head, then for one page to try the server, then for the rest, and for the records under the
fresh checkpoint. Each step cost two round trips and two relay delays, 300 ms, and the relay held each page whole.
In the full-size storm the reference phones waited 2.44 / 3.15 s.

## What proves a chunk
| Option | Bytes for 970 records | What the relay sees | Server's work |
|---|---|---|---|
| A range proof in each chunk, unpadded | Up to 14 kB in a log of 500,000 | The proofs' lengths, which spell bits of the log's length | 31 proofs |
| The same, padded to the deepest log | 32 kB, or 51 ms of the link | Nothing | 31 proofs |
| Only the hashes that the client lacks, as in Bao | 1 kB | The trailing zeros of each position | One pass, and state on both sides |
| **One index with every chunk's root, and one proof** | 4 kB, padded | Nothing | One proof. The store already keeps each extent's root |

These sizes are computed. Only the last was built. A chunk is the store's extent of 32 records, which is also the
cursor's alignment, so the server hashes only the log's last, partial chunk.

## One stream of any length, or several
An endless stream needs back-pressure from the phone to the server, which would let a server measure the phone's link.
So a stream has 2,048 records at most, the relay holds it, and a large read is a pipeline of streams. Opening all of them
at once would interleave them on the link: records are decrypted in order, so two that end together leave 2,048 records,
or a second, after the last byte. The session therefore requests a range only when the expected records would take less
than 6 round trips, and the relay serves the oldest stream first.

## Telling a slow server from a slow link
The paged download compared latencies between servers, with four constants and a probe schedule
([fetch-hedging.md](fetch-hedging.md)). The relay now marks when it has forwarded all that it holds, so the client
counts only the time in which its link is idle. That clock stops while other streams fill the link, which needs one more
rule: a stream that a later, equally long one overtakes is late. In the simulation, 45,000 records at 40 Mbit/s with one
stalled stream take under 3.3 s with that rule and 3.73 s without, against a floor of 3.05 s.

## Hedging
- The head's delay was 3 round trips. At the default relay delay the first chunk takes 200 ms plus two exponential
  delays of 50 ms, so by computation 41% of healthy fetches would open a second stream at 300 ms, and 1.7% at 500 ms.
  A second stream also shows the mailbox to more servers. The delay is now 5.
- A stream wins only with verified records. If heads sufficed, a server that shows them first and sends nothing would
  cancel the honest attempts.
- An overdue fresh checkpoint is asked for with small calls to two servers, and not with a second stream. A stream would
  bring the last records with it, but only one can be kept, so each withholding server in a row would cost 0.8 s.

## The start of a reply mailbox
The client's binary search took one round trip for each doubling of the log. The server now searches. A check of the first
record alone would let a liar start at 0, and make a phone read 140 MB of a busy period. So the client also requires that
the second chunk's first record had not expired. An old head is a second way to the same lie, since its last chunk is a valid
start. So without an unexpired record the start counts only under a checkpoint that is fresh, or later than the day.

## What stays on the device
The request has no last period and no limit. The first would show when a key runs out, and the second the state of the
page queue. The client closes a stream that owes nothing it needs.

## What a liar can still cost
The worst lie is an old checkpoint with nothing after the cursor, followed by silence. By computation the client notices after
0.5 s, gets a fresh checkpoint elsewhere in 0.7 s, and only then downloads: 1.5 s more than an honest fetch. Without a clock it cannot tell
such a checkpoint from a quiet mailbox.
