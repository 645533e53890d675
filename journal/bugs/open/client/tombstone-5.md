# tombstone-5: a reply that an earlier release deleted comes back after a restore (open, unless it was answered)

**Found by.** A model-run test of the clients, on 679d595.

**How it shows.** cf182ff deletes a reply. After the upgrade, the user deletes its request and restores on the same profile. The reply is in the inbox again.

**Cause.** That release stored nothing about a deleted reply, so no tombstone can be derived for it: its id is gone. Only the cursor of the reply mailbox keeps it out,
and closing the request erases the cursor.

**Fix, for an answered reply.** A sent follow-up holds the id of the reply that it answers, which proves that the inbox had that reply. If the inbox lacks it,
the upgrade stores its tombstone, under the key of each earlier open request of the thread.

**What was built for the rest, and not kept.** The upgrade covered the positions before each reply mailbox's cursor, or before its first queued page, with aligned ranges of a power of two.
Each range got a tombstone under the request's key, and a decrypted reply was looked up in its 64 ranges. That changed no traffic and stored no position.
It ended the case above, on real processes and in the test.

It also hid a reply that nobody had deleted or seen. cf182ff can move a cursor past a reply without storing it, after a flipped bit ([client-2](../../fixed/client/client-2.md)) or in a copy
that overlaps a fetch ([field-88](../../fixed/client/field-88.md)). Of 10 such copies of a real profile of cf182ff, 2 had skipped the reply. After the upgrade and the deletion of the request,
a restore found it in one and reported damage in the other. With the ranges, it exited with 0 and no reply in both.

A deleted and a skipped reply leave the same rows: a cursor beyond it, and an inbox without it. So any rule that keeps the one out loses the other, and showing a reply again is the lesser harm.

**Other options.**
- Keeping the cursor has the same fault. It would also tie a cleaned profile to a position in the public log, which the fix of browser-2 rejected.
- Downloading the mailbox again to find the ids has it too, and would make the traffic depend on a deletion.

**Cost.** At the upgrade, one row for each answered and deleted reply and each earlier open request of its thread.

**Extent.** It ends when the servers' retention of that reply does. docs/users/codenames.md states the exception.

**Tests.** `restore_brings_back_no_answered_reply_that_an_earlier_release_deleted` failed without the fix. `restore_finds_a_reply_that_an_earlier_release_skipped` failed with the ranges.
`restore_brings_back_no_reply_that_an_earlier_release_deleted` is expected to fail.
