# One owner for the state of a queued note

## The problem

Model-run tests of 0dcaf61f found a dozen ways in which the queue lost, repeated or misreported a note. A note's state was the presence of a
row, which six files deleted or tested. Why a note had left the queue was known only to the call that removed it. The tests ran one command
at a time, so none had a deletion, a backup or a second tab between two syncs.

## The options

| Option | Verdict |
|---|---|
| A check in each command | It fixes the finds, and leaves their cause |
| More variants of `DraftStatus` | Every app that matches `Unsent` to edit or send a draft would change its behavior |
| **`QueueState` beside it, with rows that one file owns** | Chosen |

`send/queue_state.rs` alone stores the state: waiting, uploading, edited, rejected or replaced. A note leaves the queue by its acceptance,
by a command that reports the result itself, or with a stored cause. A sync reads its report from that state, so a result that nobody saw
loses nothing. `send/lost_notes.rs` does the same for [notes that the servers had accepted](../bugs/fixed/client/abandon-1.md).

None of this changes a request. The added steps run in the commit that every sync makes before its upload, or after its connections have
closed.

## The test

`tests/queue/model.rs` runs 50 random steps for each seed on one profile. It queues, repeats, edits and cancels notes, deletes replies,
sends backups, abandons keys and restores the file. Its syncs run in pairs, are killed, and lose their uploads or answers. After each whole
sync, every note must be in exactly one reported state. At the end, each has arrived once or is reported, and neither a cancelled text nor
its backup has left. A second test adds direct sends of queued texts, which are accepted, refused or unconfirmed, and copies of the profile.
Their absence had hidden [last-201](../bugs/fixed/client/last-201.md).
