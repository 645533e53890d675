# revoked-reads-1: a server could recognize a revoked device

**Found by** a model's [comparison of the promises](../../../measurements/promises-0.4.md) (W3).

**How it showed.** A revoked device sent the same cursors at every fetch. The public list has the minute of each revocation, so a server could also match the cursors to an entry.

**Cause.** It dropped its mailbox's pages, so that it would lose no request for which it lacked the key.

**Fix.** It moves its cursors, and stores the pages untried. They enter the page queue at the first fetch after it has registered again. Until then it keeps the key of each named request whose reply they may hold, and the parts of unfinished notes.
A held period that the servers have deleted by that registration gets a warning, since its new key can no longer be had.

| Option | Why not |
|---|---|
| A second cursor, to which it returns when it registers again | That return shows the time of the revocation just as well |
| Read everything again then, like a new device | A desk would download up to two periods of the desk mailbox |
| Leave the pages in the page queue | A queue that is not empty holds up the messages of other mailboxes, and the erasure of keys |
| A table of its own | A locked profile shows the names of its tables, and so would show that it is registered and revoked |
| Try the pages with the old keys too | A message that the user deletes would return at the second trial |

**Cost.** The profile grows by what it downloads: about 200 kB a day for a quiet mailbox (computed), until its keys end. Beyond one window of the page queue it moves no cursor, as before.

**Tests.** In `revoked_reads.rs`. `a_revoked_device_has_the_cursors_of_any_other_before_and_after_it_registers_again` was seen failing without the fix. The other covers a held reply and a deleted period. None fills the window.
