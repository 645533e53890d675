# restore-mailbox-1: a restore's reads showed that its backups had decrypted

**Found by** a model's [comparison of the promises](../../../measurements/promises-0.4.md) (W2).

**How it showed.** A restore of five requests that had named one random mailbox made eight reads of four different mailboxes. One that found nothing made four.

**Cause.** Each restored request had its own subscription. That hid nothing once requests could share a mailbox, since decoys never do.

**Fix.** A restore groups the requests by their mailbox's prefix, and pads the number of groups. A group of several has one `Mailbox::Shared` subscription, with the periods and the schedule of a decoy.
Requests that the profile has sent itself no longer count, since the restore opens no mailbox for them. The subscriptions are created in the order of their prefixes, and no longer with the decoys last.

| Option | Why not |
|---|---|
| Let decoys repeat a mailbox at random | Their distribution would have to match that of real sources |
| Share the subscription of the group's first request | After that request's deletion, its id would stay in the profile and in warnings, or queued pages would need a new key |
| Use `Mailbox::Random` | It is read at every sync and without an end, unlike a decoy |

**What remains.** A request that a later restore adds may have a reply before the cursors, so its mailbox is read from the start. Servers that link both restores see that, as they saw a decoy replaced in release 0.3.

**Tests.** `restore_reads_a_mailbox_once_however_many_requests_named_it` was seen failing without the fix. `request_that_joins_a_shared_mailbox_gets_its_earlier_reply_and_outlasts_the_others` covers later restores and deletions.
