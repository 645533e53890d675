# Making server mixing the default, and upgrading to it

## The problem

Every new network had to mix on its servers, and a network of 0.3 had to get there without a mix process of the new release, because those are about to be deleted.

## How operators ask for the change

| Option | Verdict |
|---|---|
| A flag of `qcf change propose` | It would be needed once, and be dead as soon as the mixes are deleted. A network could also stay on the weaker path by omission. |
| Servers switch by themselves once all run the new release | The parameters are agreed state that operators approve, and clients learn them by a transition. It would need a second mechanism. |
| **Every proposal makes the switch**, unless it edits the mixes and leaves one | Chosen. 0.2 did the same for the parameters of 0.1. The approvers read it in the proposal. |

`qcf cluster up --mixes N` stayed as a hidden option, for the promise check and the mixes' own tests, until the mixes were deleted.

## Half the cover

Two mixes each added 4 cover records to a mailbox in a slot of 600 s. The servers add the setting once, so the same settings would give 4 in place of 8.

- The default settings move to 1,200 s. My first version moved only those, and would have halved the cover of a network with, say, 300 s and 60 an hour. Such settings now double their cover.
- New settings apply only beyond the offer horizon, since notices in flight depend on the slots. So the first five slots after the change keep 600 s. My first version gave them 4 cover records: for up to
  50 minutes, sends were less private than before or after, while the warning before a send, which reads the parameters, stayed silent. I found that by reading, as a local cluster has almost no cover.

| Option for those slots | Verdict |
|---|---|
| Apply the new slots at once | It would renumber slots for which passes and notices exist |
| Double the cover in the stored slot history | A mix that still runs would add more than it has reserved room for |
| **Double it in `get_mixing_slot`**, for slots before the first configuration of version 4 applies | Chosen. It stores nothing, and no later change alters it. |

## Sends in flight

A block still takes a pass for a slot that had a route, for an hour after that slot. Refusing passes at the change would let a search prove a pending send refused at once, and not after an hour. But it would lose
the sends of operators who keep their mixes running, and add a rule that only matters for an hour. So a search waits for that hour.

My first `qcf cluster up` asked the user to stop a running cluster. With the binary of 0.3.0, that lost the accepted send that was in a mix. It now waits until each mix has reported no envelope and no backlog.
`pending_records` cannot be part of that test, since an idle mix that still has slots always awaits cover.

The outbox told the sender of such a send that "the network has it", and to run the command again. It now says that the send is from before the upgrade, and offers the search.

## What the tests depended on

Of 251 end-to-end tests outside the mixes' own module, 8 failed on the new default. Six named a mix or its words. Two relied on it silently: one needed the mixes' idle cover to fill a disk, and one expected no
table after the periods had expired, while envelopes stay for 80 minutes.

## Deleting the mixes

6a11993a and its parent delete `qcf-mix`, the client's path through it, and the relays' routes. The commit before those has the last working mixes. Since then every proposal makes the switch.

| A pending send of 0.3 opens as | Verdict |
|---|---|
| A pending entry of its own kind, which no call collects | It keeps a second case in every function of the outbox, the backups and three interfaces |
| `Unknown`, like a send of 0.1 | My first version. That status is not final, so the note could not be sent again before a search had refused it. Six ported tests failed. |
| **`Unresolvable`**, which is what 0.3 stored when an entry mix had no answer | Chosen. Only the decoder knows the old variants. |

With the binary of 0.3.0, a running cluster with a send and its backup in the mixes was upgraded by `qcf cluster up`. The send arrived, and a search found its receipt.

The section above on sends in flight no longer holds for passes. No request carries a group, so no mix can deliver after the upgrade, and the ledger refuses groups once the servers mix. Otherwise
an old exit's key and one faulty server could add records without work for two hours. A search still waits for the record's expiry, since a server without the change would take it.

### What stays: groups inside the replica

The executor needs groups for stored blocks. The mempool, gossip, compact proposals and `Query::Groups` still carry them too, on a network whose servers do not mix yet. That is only for the simulation:
groups are the bulk load of its tests of transfers, repair, retention and exhaustion, at up to 1,600 records a second, and the only valid payload that fills a block with 8,192 records.

| Replacement | Verdict, on paper |
|---|---|
| Records with work | A block takes 128, so 850 a second. A full block needs 4.9 s of verification, and is never notarized, so the tests of withheld full blocks would lose their subject. |
| Envelopes | The right one. Each test then needs a mixing key and a whole batch of real shuffles, and its times and sizes change. |

Whoever ports those tests can delete `Payload::Group` and all that names it under `replica/`, and make voters refuse a block with a group.

### The quota of records with work

It was one record for each origin and block at 40 servers, or 180 a second with 13 down, and a registration has two. It is now four, with 128 in a block at most. The lane for changes allowed a peer
only 5 verifications a second, so gossiped records now share the lane of envelopes. That lane has two workers, so up to 16 more records of a peer are verified after its first invalid one.
The rates are computed, and the simulation's tests of exhaustion pass with 7 servers.
