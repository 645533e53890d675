# Hot addresses

## Problem
The busiest unlisted reporter gives each of her thousand neighbors 248 MB in 8 hours at the peak (computed). A listing as a desk applied only to a later period, so up to 30 days late,
and nothing told the operators which mailbox to look at.

## Options for the listing
The servers never see a recipient, so a listing is only an agreement between senders and the owner. The difficulty is the owner's cursors: one for each period, valid for one log.

| Option | Verdict |
|---|---|
| Shorter periods | Multiplies keys and tables, and two hours would still need periods of one |
| A list in the agreed state that every sender downloads, like the revocations | No epoch, but 31 kB for each send with 1,000 desks, and readers would need it too. A transition is 423 bytes, once |
| Layouts that start at a slot | A new format, and only 4 layouts fit. It waits for the horizon: 100 minutes, which leaves 20 of the two hours |
| The own mailbox follows the address, and the old cursors move to a second subscription | Symmetric for delisting. But the own mailbox changes its log under downloads in flight, in other processes and in a watch's uncommitted polls |
| **Each address keeps one mailbox for the whole period. A listing redirects only requests, and adds a subscription** | Chosen |

The chain of epochs already has each list with its time, so no format changed, and released configurations mean what they meant. Senders use the new list at once.
A sender with an old list is harmless, since the old mailbox is still read. Notices and replies never move, so no registration can race a listing.

The price: a new desk reads two mailboxes until the period closes, and a desk of a whole period leaves only with the next.

## Result
In the simulation with real replicas and clients, default slots and 60 requests a slot, the neighbor downloaded 66 records in the slot before the listing, 37 in the slot in whose middle it came, and 11 in the next. Cover has a mean of 8.

## What I got wrong, or did not build
- I first planned to fix a period's desks at its start, as archives do. Its slots open 100 minutes earlier, so a listing in that time would have hidden the requests that were already accepted.
- The order of messages was (period, position), which means nothing across two logs: a follow-up would have shown as a new request. Two logs of one period are now ordered by slot.
- A long note can have one part in each mailbox at a period's end, so its missing parts wait for the earlier of both checks.
- A withdrawn listing could end its read at the first record that is much later. That is unsound: after an outage a notice can precede the delayed batches. So an offline device reads to the present.
- The simulation's neighbor got twice the cover that I expected. The harness's own clients send 5 records a second; the test now pauses them.

## Finding the mailbox
Three times the median alone fires all the time on a quiet network: with a mean of 2, some of 8,192 mailboxes always have 7. So a mailbox also needs 8 standard deviations and 16 records above
the median, which only matters below a median of 32. Each server keeps seven samples of the lengths in memory. A client could verify the same from the manifests, but that is 23 MB for a peak hour.

## The limit on desks
It is the 192 KiB of a change, shared by all layouts. Each month with a listing used to add a layout with a copy of the list, so a network that listed monthly had room for 1,250 to 1,650. A listing now edits the
layouts in place, which leaves 5,000, or 2,500 around a change of the mailbox bits. I did not build an encoding of each layout as a difference. It would only lift the 2,500, and it would let a delta exceed one message.
Beyond 1,000 desks the phones gain little, while the egress to the desks grows linearly: see `docs/operators/capacity.md`.

## A desk's three days
1,750,000 records with 233,000 requests, on 32 virtual cores of an idle AMD EPYC machine, with 4 servers on loopback. Commits 66e0056b and f478928b alternated on one cluster.

| | Calls | Seconds in all |
|---|---|---|
| A window of 256 MiB | 3, of which two exit with 5 | 55.0, 55.2, 52.2 |
| A window of 1 GiB for a listed address | 1 | 51.8, 52.2, 55.7 |
| Floor: 600,000 records without a request took 17.4 s; scaled | | 50.9 |

The gap was not time but the stale result: a script that fetches once had less than half of the three days. The change gains no measurable time. The floor is 0.93 ms for each record and virtual core, against 0.6 ms for one
pairing on a core by itself; I did not find out whether shared physical cores explain that. Only fewer or faster pairings would help, as [cheaper-reads.md](cheaper-reads.md) says. Phones keep 256 MiB, which bounds what a flood costs them.

`benchmarks/interfaces.py` found nothing that a person would wait for beside a send and a restore. With 100,000 messages the page took 15 to 80 ms more for each view of the inbox than in abece70, on another machine. I did not trace that.
