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
