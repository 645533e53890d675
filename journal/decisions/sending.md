# The sender's side of the mixes

## The problem

A direct send ended within a second, so one call held all of its state. Through mixes it lasts minutes, and may span several
processes. Every reaction of the client is also visible to someone who watches its link. The old client had three that leaked:
it accepted a response of any size from a server that knew the mailbox, did work when a server asked, and searched the
recipient's mailbox after an unknown outcome.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| How a later process knows that a receipt is due | The wall clock with a stored offset; a fresh checkpoint | A checkpoint. It costs one connection while a receipt is pending, and a wrong clock cannot end the collection early. Without a quorum the mix is asked anyway, since it may hold the receipt. |
| What Ctrl-C reports | Drop the future and read the profile; pass the signal into the call | The second. A dropped call's transaction can still commit after the read, so "refused" could be followed by an upload. |
| A watch beside a running send | Both ask; the watch skips entries whose send holds its lock | Skipping. Two requests for one ticket would show that the sender runs a watch. |
| A send whose work outlasts its slot | Upload anyway; start again | Start again: nothing has left, and a late envelope would end `unknown`. |
| The time from offer to upload | As fast as possible; a random time in the slot; a power of two | The entry sees the last counter, so the exact time gives the device's speed. A random time keeps a source online for 5 minutes on average. A power of two costs 44% of the work's time on average (computed). |
| Work on several cores | A range for each thread; one shared counter | The shared counter yields the lowest solutions, as one thread would, so a proof does not show the number of cores. |
| An entry that fails for days | Ask for 7 days; give up after two failures an hour apart; stop only the automatic requests | The last. The first marks a sender on every connection. The second was built, and a model's review found that two isolated failures discard the ticket of a saved record. |
| How long `qcf send` waits | Until the slot expires; one more slot | A dead mix would block a script for an hour. |
| Progress of a random search | Solutions found; evaluations over the mean | The first has five values and the second passes 100%. Evaluations over those plus the expected rest never falls and ends at 100%. |

## The promise check

Two of its rules assumed the direct send. A sender that is killed before its upload can no longer learn that its record is in
no log, so `outbox` accepts a final `unknown` then, and checks the logs itself. The new rule `accepted` demands a receipt for every
acknowledged envelope. Receipts come once in a slot, so `stalls` keeps its 3 s and does not count that slot.

## Collecting a full slot
The first run of a full slot on separate machines saved all 346,200 records within about 60 s of its end, and then gave
almost no receipt for two minutes. Senders who were told that the slot is pending asked again every 4 s, which is 87,000
requests a second at an entry that serves about 10,000. The entry had yet to copy 1 GB of answers from the exit, and finished
that 7 s after the senders gave up. We infer that their requests starved the copy; nothing was logged. The wrong guess was
that the answers are in place before the first request, so that the retry interval does not matter. A retry after a minute ended that,
but whoever asked too early then missed the goal of 90 s.

Now each sender has a phase in a cycle of 36 s that starts at 42 s. The rate is constant, and all have asked one cycle after the answers are
in place, so those may take 54 s. A cycle of 30 s would allow 60 s, but brings 11,500 requests a second for 346,200 senders, which is about
all that those machines served. A time that the entry names was not built: it would let an entry mark one sender.
