# Mixing in the servers: where its state lives

## The problem

Every send of 0.3.0 depends on two of four separate mixes, although the network is meant to survive any 13 of 40 servers. The replacement has the ledger
accept envelopes, and the servers shuffle and decrypt them ([docs/reference/mixing.md](../../docs/reference/mixing.md)). The cryptography was settled first. This entry is about the rest: what is
agreed, what is stored where, and what each server decides by itself. Figures are computed unless they say otherwise.

## Envelopes and manifests

At 500 sends a second, 180,000 envelopes wait at any time, and the first points of 2.4 million must be remembered, so that work pays once.

| Option | Cost | Problem |
|---|---|---|
| In the control state | 70 MB in every snapshot, every 10 s | A summary is one message of 5 MiB |
| A file for each batch, and a list of points for each interval | 384 and 16 bytes an envelope | A second transfer, repair, scrub and crash recovery. A server needs the points before it votes, so they could not be fetched lazily. |
| A table for each slot in the mailbox store | 656 bytes | With slots of 1 s, 4,800 open files |
| In each period's own table | 656 bytes, for 30 to 60 days | Three times the disk, and ciphertexts that a quantum computer could trace later |
| **A table for each hour in the mailbox store, with 128 logs** | 656 bytes for 80 to 140 minutes: 2.7 GB at most at 500 a second | Half of the second record is padding |

The store needed one change, a second deletion rule. Snapshots, state transfer, repair, the scrub, Merkle paths and range reads then covered both kinds of log, and the replay index holds the first
points. The roots are in the control state and not in the header, so readers see no difference. A slot uses its number modulo 128 as its log. My first plan had 8 logs, for the five open
slots of the default, but with slots of 1 s the horizon opens 120.

A manifest entry has 10 bytes: mailbox, position and fingerprint. Sorting a whole batch by mailbox would need 4, but the ledger would have to hold every fingerprint until the last slice. With
10 bytes a slice is exactly 32 records, and one record with its path proves a position. A default batch's manifest has 164 kB on a quiet day and 820 kB at the peak. That may be worth revisiting for slow phones.

## Work

Binding the work to the slot would make a repeat a question within one slot, with no table to search. It would also make a queued note redo 4 s of work whenever a slot passes. So the work names a
beacon, and a repeat is looked up in every stored table, which are three or four.

The beacons of notices could not be reused. In a period's last hour one of them applies for up to 127 minutes, and the time for which a table must stay follows from the longest life of any work.

A submission of several envelopes is only atomic if each proof covers the others. Otherwise a liar submits the first alone, and the rest is refused as a repeat.

## Hops

The ledger holds the authors and the last output's digest and attesters. It does not know the first hop's input: one of the 14 attesters is honest, and has read it from the log.

Turns were first meant to follow agreed time. After an outage that time jumps, and all 40 servers would shuffle at once. Each server now counts its own time since it saw the step, and only while
blocks are committed. No validity rule depends on it.

The study puts penalized leaders last. Putting unconnected servers last needs no agreed state, and reacts in 20 round trips. The order continues after the last author. Starting each hop from the
batch's first server would cost a silent one a timeout in all 14 hops.

A restart needs 27 reports that the output is lost. With 14, 13 liars and one honest server with a bad link could restart a batch forever.

Peers pull blobs with the existing queries, so admission's budgets apply, and the receiver refunds each part. A separate channel or connection was not built. A peer's answers are limited to about 19 MB/s
in all, so sending a peak batch of 45 MB to 13 attesters takes 31 s, where a link of 1 Gbit/s needs 4.7. That is the first limit to remove for speed.

## Keys

A receiver's secret stays in memory, so no disk image opens a dealing. The price is that a server that restarts during a DKG has no shares of that key, and that a power loss everywhere costs a timeout. That
timeout was 3 minutes at first, which a simulated power loss during the first DKG showed as 3 minutes without any send. It now starts at three grace periods.

Voters never add up dealings, which would take about 50 ms on the event loop. Each `Ready` carries the key, and 14 equal ones make it the right one.

## What came later

The first version made a change of the roster wait for a moment without a batch. [mixing-handover.md](mixing-handover.md) has the options for that, and for abandoning a batch.

**A period's close** then followed from the time, and **concurrent authors** grew by one for each timeout, without a cap. [docs/reference/mixing.md](../../docs/reference/mixing.md) has the present rules.

## Tests

`crates/qcf-server/tests/simulation/mixing/`, and `delivers_every_accepted_envelope_under_random_faults` with 50 seeds.
