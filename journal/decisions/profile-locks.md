# A profile's locks lose no note and overrun no budget

## Problem
Any process may hold SQLite's lock for any time: during a commit on a slow disk, or while its system has suspended it. Every call waited for that lock, for up to 20 s.
That showed as five bugs: [store-2](../bugs/fixed/client/store-2.md), [budget-1](../bugs/fixed/client/budget-1.md), [third-4](../bugs/fixed/client/third-4.md), [binding-5](../bugs/fixed/client/binding-5.md) and [phone-5](../bugs/fixed/client/phone-5.md).

## Options
Only the last was built. The others were judged on paper, so they have no numbers.

| Option | Verdict |
|---|---|
| One owner process, to which the others forward | A suspended app serves no socket, so its extension could neither ask it nor take over |
| SQLite's write-ahead log | Readers never wait. But deleted rows stay in a second file for as long as a suspended reader prevents a checkpoint, a read-only disk needs another path, and writers still wait |
| A writer publishes its snapshot in a second file, or a hash of it as a byte lock | It needs the writer's cooperation, and byte locks exist only on Linux. A process that starts during the commit has no snapshot |
| **Read without the lock, and defer the writes that must not wait** | Chosen |

## The design
**A read waits for no lock.** It tries SQLite's lock once, which also rolls back a killed commit. If the lock is taken, it opens the file as `immutable`, so that SQLite ignores locks and journal.
The manifest already proved that every row belongs to one commit, so a torn read fails and is repeated. A commit changes the file only between two of its syncs, and only that moment delays a read.
A second look at the manifest after the read proves that no commit ended meanwhile. Opening a profile reads its header in the same way.

**A write that must not wait is deferred** to a sealed file beside the database, which needs no lock. The next transaction of any process applies and erases it. Drafts and the confirmation of listed messages use that.

**Any other write can be cancelled** while it waits, and a fetch or sync does that 2 s after its budget.

This removed the published snapshots with their slot and request counts, the separate list of pending collections, and the watch's read lock and output timeout.

## Costs and limits
- The issue asked for less code, and there is more: the engine grew by several hundred lines, part of which fix [profile-3](../bugs/fixed/client/profile-3.md) and [profile-4](../bugs/fixed/client/profile-4.md).
- A read could see a commit that a kill then undid, and waited while a writer wrote its pages. Since [batch-4](../bugs/fixed/client/batch-4.md) it reads the journal's pages in place of the file's.
- Each transaction lists the profile's directory. An unlocked read opens two connections. Neither was timed.
- A deferred file shows that something was deferred, though not what. One that a kill has cut short stays until the wipe.

## What failed
- The first version applied deferred files until none was left. A test that deferred changes without a pause starved it. A call now applies them once.
- A wipe's mark was first reset by the client that had zeroed the file. A client that only waited for the lock would have reset it before the suspended writer saw it.
