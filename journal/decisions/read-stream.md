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
- An overdue fresh checkpoint was at first asked for with small calls to two servers, and not with a second stream. A stream would
  bring the last records with it, but only one can be kept, so each withholding server in a row would cost 0.8 s.

## The start of a reply mailbox
The client's binary search took one round trip for each doubling of the log. The server now searches. A check of the first
record alone would let a liar start at 0, and make a phone read 140 MB of a busy period. So the client also requires that
the second chunk's first record had not expired. An old head is a second way to the same lie, since its last chunk is a valid
start. So without an unexpired record the start counts only under a checkpoint that is fresh, or later than the day.

## What stays on the device
The request has no last period and no limit. The first would show when a key runs out, and the second the state of the
page queue. The client closes a stream that owes nothing it needs.

## Thirteen liars
At full size `storm-byzantine` had a p99 of 2.25 s, 1.7 times that of `storm`. **Wrong guess:** that hedging delays stack as a phone meets several liars.
A replay at scale 0.01 with 40 servers had 171 simulated fetches over 1 s, and 167 of them got their fresh checkpoint from the small calls described
above. Those waited for a block, which faulty leaders delay, and then for another call with the records under it.

The fallback is now three mailbox streams that start at the known heads. Each has 6 kB, so all can be kept, and each brings an attestation with any later records. It starts
after 4 round trips, not 5, and after a quarter of one behind the last record, not a whole one.

Simulated phones' p99 in ms, about 2,800 fetches in each run, on 16 cores of a busy machine. The parts were not timed by themselves.

| Seed | `storm-byzantine` before | After | `storm` |
|---|---|---|---|
| 1 | 1,639 | 2,889 | |
| 2 | 1,458 | 1,001 | 634 |
| 3 | 1,548 | 1,026 | 637 |

In the run with 2,889 ms the machine's load was 188, and honest leaders' views failed for 4 s. The 120 to 150 reference phones of seeds 2 and 3 had a p99 of 2.01 and 2.46 s before, and 1.78 and 1.77 s after.
They shared their cores, and took over 2 s in `storm` too, so they give no ratio.

The relay's padding counted as link time, which by the packet trace put off the hedge against a silent server by 130 ms. It no longer does; that is in seed 3.

| Not built | Why |
|---|---|
| A second nonce from the start | Every fetch would show its mailbox to two servers |
| The relay tells the latest height | It exposes an old checkpoint early, but a liar can show a recent one and withhold the rest |
| The relay reports a silent server | By computation 100 ms sooner, since the report needs the relay's delay too |
| Several servers race for the rest of a stalled range | Liars answer first, so they would win more often. Keeping all the streams would triple large reads under overload |

## What a liar can still cost
The client's simulation in virtual time: 400 fetches of 560 records at 4.8 Mbit/s, and 13 of 40 servers with the same lie. An honest fetch takes 456 ms.

| Lie | p90 / p99, ms |
|---|---|
| Cuts, forges or reorders the stream | 587 to 717 / 788 to 843 |
| Shows an old checkpoint; withholds the fresh one | 871 / 871; 987 / 987 |
| Is silent | 998 / 1,388 |
| Stalls; trickles | 1,266 / 1,673; 1,468 / 2,278 |

Only the last row still adds up over several liars in a row.

## Decisions without I/O
The hedging and the deadlines of a read ran as futures, so they could be tested only through a simulated transport. They now take a snapshot of the time and the link, and return actions. The
same hedge serves the calls with a single response.
