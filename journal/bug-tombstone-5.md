# tombstone-5: a reply that an earlier release deleted comes back after a restore (open)

**Found by.** A model-run test of the clients, on 679d595.

**How it shows.** cf182ff deletes a reply. After the upgrade, the user deletes its request and restores on the same profile. The reply is in the inbox again.

**Cause.** That release stored nothing about a deleted reply, so no tombstone can be derived for it: its id is gone. Only the cursor of the reply mailbox keeps it out,
and closing the request erases the cursor.

**Options.** None was built.
- Keeping the cursor would tie a cleaned profile to a position in the public log, which the fix of browser-2 rejected.
- Downloading the mailbox again to find the ids would make the traffic depend on a deletion, and a deletion works offline.
- A tombstone derived from the request's key and the cursor would hide the position. A restore would have to try every later position for each reply.
  This is the option left to try.

Where the earlier release closed the request too, the cursor is gone, and no fix is possible.

**Extent.** It ends when the servers' retention of that reply does. docs/codenames.md states the exception.

**Test.** `restore_brings_back_no_reply_that_an_earlier_release_deleted`, which is expected to fail.
