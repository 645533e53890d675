# browser-2: a restore brought back a deleted reply, if its request was deleted too

**Found by.** A model-run test of the clients, on cceb0ea.

**How it showed.** After `qcf delete REPLY REQUEST` and `qcf restore` on the same profile, the reply was in the inbox again, with its session key.

**Cause.** Only the cursor of the reply mailbox kept a deleted reply out, and closing the request erases that cursor.

**Fix.** Erasing a reply, or the key of its request, whichever is first, stores a tombstone for the reply, in the rows that deleted drafts
have. A decrypted reply with a tombstone is not stored. What is downloaded does not change, and later replies still arrive.

**Other options.** A tombstone with the reply's id, or a kept cursor, would tie a cleaned profile to a record of the public log, and so to the
outbox of its sender. The tombstone is therefore derived from the request's scalar, which only the request's key and the codename yield.
Skipping deleted requests in a restore would lose their later replies.

**Cost.** One row for each such reply, until the wipe. Their number shows in an unlocked profile, mixed with that of deleted drafts. Closing a
request reads the replies of its thread. A reply whose request an earlier release closed or deleted has no tombstone.

**Tests.** `restore_brings_back_no_deleted_reply_whenever_its_request_was_deleted`,
`restore_brings_back_no_reply_that_was_deleted_after_the_end_of_polling`.
