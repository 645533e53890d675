# Mixing beside servers that stall

## The problem

The goal is a mean of 10 minutes from acceptance to the mailbox at 500 sends a second, with 13 of 40 servers dead or stalling. Dead ones were skipped already. A connected one that
stalls cost a timeout wherever it was asked, in every batch. Figures are computed for a batch of 82,000 rows, whose least timeout is 125 s, unless they say otherwise.

| Who stalls | Cost before | Now |
|---|---|---|
| Author | 6.5 timeouts in each batch, or 13 minutes | One timeout for each server, shared by concurrent batches, and one more in 16 batches |
| Author, until just before the timeout | 7 minutes in each batch | Once, since a late hop is penalized too |
| Attester | Three rounds of 42 s in most hops | One round in a batch's first hop, until its author has learned. Later hops ask the last hop's attesters. |
| Share holder | The same for each slice | One round for each combiner |
| Combiner | The longest run among 80 slices: 4 timeouts | One or two timeouts in the first batch |
| Holder of an output | 3 minutes each, 39 for 13 | Under 2 s, in the unit test of the schedule |
| Nobody: an author sends 585 MB | 31 s at 19 MB/s | 12 s at 48 MiB/s |

On 4 cores a hop should then take about 27 s, and the mean should be 7.7 minutes. **No batch of that size was run.**

Measured in simulated time, 7 servers of which 2 stall in every role, 12 small batches in a row: 8.7, 2.1, 1.9, 2.1, 2.5, 4.5, 4.3, 2.1, 2.0, 2.2, 2.1 and 2.1 s. Without
faults each took 1.8 to 2.2 s. Before, three batches beside two servers that served no blob took 15.5 s. Now seven batches, whose last closes 2 s later, take 12.7 s.

## Penalties

| Option | Problem |
|---|---|
| In the agreed state | Exact, but no block names a combiner or a slow attester, so two roles need local state anyway |
| Local, and a penalized server moves to the end of the order | Servers with different penalties refuse each other's first author, and may never agree again |
| Local, with an expiry that doubles | The clocks of restarted servers differ, and stalling servers hide among honest ones after an overload |
| **Local; a penalized server keeps its position, but nobody waits for it** | A restarted server may wait for one that the others skip, once |

The set has a fixed size and no clock. I first gave it f entries. One honest server's penalty would then release a faulty one, whose next penalty releases another, and so on through all 13. It has 20.

The order of authors was a rotation, in which 13 neighbours are 13 timeouts in a row. It is now a hash of the batch, as the combiners' was.

## The cap on authors

Nobody can tell a slow author from one that stalls, so a cap must be able to pass 13 servers. A window at the attesters loses liveness, because their turn counters differ after a
restart and the windows may never overlap. So attesters accept everyone whose turn has come, and each author stops itself three turns later. It keeps its shuffle for its next turn.
Suspending the author's future would have been simpler, but a suspended future can be handed the workers' permit, and then blocks them all.

## Transfers

An output's digest was already a hash of its slices' digests, so no format changed. The proof has a flat digest, and comes only from its author, whose turn ends if it is slow.

Parts were answered within the budget of state transfers, which lets each peer take a burst of 1 MiB or more at once. They now have their own pacer. No vote's delay was measured on a real link.

Not built: attesters could pass slices on to each other, which would cut the author's 12 s to about 2.

## Decrypting ahead

The lab measured 1.05 to 1.3 s for the decryption of a batch of 10 rows at a round trip of 100 ms. Batches were decrypted one after the other, so with slots of 1 s their backlog grew
without bound. Only the appends must be in order, so the next four batches are now combined ahead.

## CPU time

An attester keeps the output that it has verified in decoded form, and is now asked again for the next hop. That saves one of two decodings, or 8 ms of 65 for each row by the
primitives' prices. It was not measured in a server.

## What the tests show

These were seen failing with their mechanism turned off: the download past slow attesters without its hedge, the blame for check shares without their verification, and the
blame for nobody without the comparison of digests. `batches_of_consecutive_short_slots_build_no_backlog` passes without decrypting ahead too: two batches wait at most either way, at
a simulated round trip of 100 ms. So the gain of decrypting ahead is not measured.
