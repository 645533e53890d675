# An upload that names its own times

## The problem

Model-run tests showed four ways to tell a note from padding on real processes, and a review two more. They had two causes.

| Cause | Bugs |
|---|---|
| Whoever carried an upload chose when it entered a block | [liar-101](../bugs/fixed/server/liar-101.md), [liar-102](../bugs/fixed/client/liar-102.md), [sync-2](../bugs/fixed/client/sync-2.md) |
| The answer depended on the note, and the client's next step on the answer | [refuse-1](../bugs/fixed/server/refuse-1.md), [liarsync-1](../bugs/fixed/client/liarsync-1.md), [omit-1](../bugs/fixed/server/omit-1.md) |

Each earlier fix in [one-sync-shape](one-sync-shape.md) had made one more refusal look like a confirmation. This one removes the reaction.

## What was built

The client fixes the release, the answer and the close before the upload leaves, and sends it to one server. `docs/users/sync.md` has the times.

### When a note enters a block

| Option | Verdict |
|---|---|
| An upload expires 5 s after it was made | The 5 s after the last ordinary upload into a slot still hold only delayed ones. Any expiry leaves such an edge |
| A random lead before the slot's end | It blurs the edge, and leaves a tail in which a delayed upload is far likelier than another |
| Blocks take an envelope only 24 s before the slot's end | Direct sends need that time for their retries, and the watcher can still choose a quiet second |
| **The server forwards at a time that the client has chosen, and drops what arrives later** | Built. A delay changes nothing, or loses the upload |

The time is by the server's own monotonic clock, which its terms show. Agreed time jumps by up to 3 s with a fast leader, which was liar-102, and the device's clock is never used.

The slot had a second edge, which no test had shown. The lead grew with the measured round trip, so a watcher who slowed the link moved the upload into the next slot before anyone else used that.
A sync now takes the lead of a fast link.

### Which server

One random server would lose a third of the uploads beside 13 crashed servers. The server that has just given the terms is up, does not lag behind them, and has admitted the sync under its load.
It is drawn uniformly, one at a time, so liars get no larger share than before unless the relay helps them, which it could before too.

### The verdict

After a lost upload the next sync downloads manifests, for padding too. So padding must be confirmed exactly when a note would have been accepted.

| A note fails because | Padding meets the same through |
|---|---|
| It is late | The same expiry |
| The slot has closed or lost its key, or the backlog is full | The ledger's own rules, applied to five envelopes without proofs at each block. A new rule needs no change here |
| An epoch evicts it, or the client could not verify its acceptance | The epoch in the upload |
| No block comes | Two nonces |
| The server's queue is full, leaders omit it, or its gossip was lost | A wait for every envelope that the server had at the release |

The terms say in which slots the rules have room. Without that, a full backlog would make every phone download manifests.

## What cannot be removed

**A Byzantine server that gets the upload.** It must learn whether it has envelopes, unless padding is a valid envelope. That would take 4 s of work for each sync, and add 1,100 envelopes a second to the peak's 500.
It also chooses the size and time of its answer, which the relay and the watcher see. So no client can keep it from telling them. It can use the next sync for that too: [liarsync-2](../bugs/open/client/liarsync-2.md).

**The public log.** A sync's sender gets a proof that a block has her envelopes, and every server sees that block. If nobody else's envelope appears in that second, it is hers. Holding no longer creates such a second, but a quiet
network has them, and a relay can drop the uploads that pass through it.
Only padding that enters blocks would remove this. Leaders that omit an envelope for a whole hold narrow it down further, which is [omit-2](../bugs/open/server/omit-2.md).

## Costs

| | Before | After |
|---|---|---|
| From the upload to the close, 40 servers 100 ms apart (computed) | 2.7 s | 4 s, or 3.4 s with a budget of 10 s |
| A note's syncs beside 13 of 40 servers that are silent | About 1.1 (computed) | 1.0 |
| The same if they give terms and withhold the answer | About 1.1 (computed) | 2.0, and 7 at most |
| The same if they drop only notes | About 1.1 (computed) | The same |
| Syncs that download manifests beside 13 that withhold (computed) | 3% to 10% | 33% |

The counts are of 30 notes each, in `queued_note_leaves_within_a_few_syncs_beside_13_faulty_servers_of_40`, whose servers are mocks. One run of the simulation had 40 real replicas 100 ms apart, of which 13 had just crashed.
Each of its 20 notes left with its first sync, which took 7.0 to 7.4 s. A relay holds a sync's second connection for as much longer. A stall of about 1 s on the upload's way now loses it, as does
an epoch that starts during it. Uploads are no longer shed under load, since their terms are.

A sync of 0dcaf61f took about 4 s, because it closed at the first block's answer, which is what showed the note. The upload leaves after 3 s. A fixed close must then allow for the slowest way to the server, the slowest two blocks and
the way back, so a sync takes 7 s. The first margins were 1 s, 3 s and 0.5 s + `d`, which made it 8.6 s. A budget of 10 s still sends, and leaves [less time for the work](../bugs/fixed/client/sync-201.md).

## The audit

`qcf-lab audit --only-syncs` now has an observer who holds each upload beyond its release and is told whether it reached the log, and one whose server drops notes. Their controls have no expiry, confirm only padding, and upload again.
