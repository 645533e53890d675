# One sender for a text

## The problem

A queued note and a direct send could hold the same text at once. The note waited for the direct send's outcome, and a sync repeated padding in
its place. Each pair of their states needed a case of its own. Six were patched ([last-201](../bugs/fixed/client/last-201.md) to last-206), and
five more were known: [last-207](../bugs/fixed/client/last-207.md) and [direct-301](../bugs/fixed/client/direct-301.md) to direct-304.

## The rule

A text for one recipient has one sender at a time. The transaction that starts a send, or queues a note, decides.

| The text is | A direct send of it | Queueing it |
|---|---|---|
| Waiting in the queue | Takes it out. Each earlier id cancels the send | Queues it once |
| An unresolved upload of a sync | Fails with `NoteBeingSent` | Adds nothing |
| A running or unconfirmed direct send | Is a second send, about which a terminal and the page ask | Fails with `NoteBeingSent` |

A note that a direct send has taken is still reported. Syncs list its draft as rejected if the send ends without a record, and its entry as
possibly lost while that is neither accepted nor unconfirmed. Both follow from one mark and the entry's status, so no outcome needs a case.

## The options that lost

| Option | Why |
|---|---|
| The note waits for the direct send's outcome | An acceptance is not final, and a sync that has repeated padding may not ask what became of the first upload |
| The note returns to the queue after a refusal | "Nothing will arrive" would be false, and a send that is killed would leave later without a command |
| A direct send cancels the unresolved upload | The servers may have it |

## The cost

A refused direct send leaves a draft, which its user queues again. After an interrupted sync, the same text can be sent directly only once
a later sync has resolved that upload, or its entry is deleted. No request changes.

## The test

`direct_sends_of_queued_texts_lose_no_note_and_repeat_none` runs syncs while a direct send awaits its confirmation or has no record, kills
the send, and withholds its answer. It expects of such a text what it expects of any queued note: exactly one state after each sync, and one
delivery or a report. It used to allow two deliveries.
