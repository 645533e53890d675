# A review of the queue, the shape of a sync, deferred syncs and unlocked reads

A model that had not written the code read it at dfe2af71, and used the command line on a cluster of four servers. Unless a line names a run, it rests on reading alone.
It found two ways in which a relay alone could break P11: [sync-1](../bugs/fixed/client/sync-1.md) and [sync-2](../bugs/fixed/client/sync-2.md). Both make an honest server refuse a note, which padding never is.

## Exactly once

No way to lose or repeat a queued note was found, apart from a copied profile, which the manual names. A secret leaves the stored work in the transaction that stores its envelope,
that commit syncs its directory, and a note that returns to the queue gets new records and new secrets.

| Run | Result |
|---|---|
| Five notes, one of them long; eight pairs of concurrent syncs, killed after 0.3 to 4.2 s; then plain syncs | Each arrived once, in the order of the queue |
| A deletion 0.2, 0.8, 1.6 and 3 s into a sync | The first cancelled its note. The others said that it was too late, and their notes arrived once |
| Another process held the profile's lock for 7 s | That sync reported `storage`, and the next sent the note |

The eight of those syncs whose output was kept each sent 3,623 bytes and received 38,194, with a short note, a long one or padding.

## What else can tell a note from padding

None of these was measured then. They became [sync-3](../bugs/fixed/server/sync-3.md), [sync-4](../bugs/fixed/server/sync-4.md) and [sync-5](../bugs/fixed/server/sync-5.md).

- A lying leader can leave envelopes out of a block that has nonces. The answer to a note then comes later, also from an honest server.
- An honest server that lags behind the terms' beacon or key refuses only a note.
- A flood of copies, as in sync-2.

The first read of a random mailbox that has replaced one starts at a full hour and not at a cursor, so its size can differ once.

## Deferred syncs

Only a `sync` of all due mailboxes can be deferred. The page's Sync now is one, which the manual had denied. The page's inbox comes from a watch, which is never deferred.

## The VFS

No unsoundness was found. The file's state is written before SQLite gets its methods, and freed once. A failed open leaves no methods, and the thread-local is cleared on both paths.
No callback can panic on a journal's bytes, whose loop always advances. The version that ends a read is not a counter, so a commit that is rolled back cannot pass for the next one.
Neither Miri nor a sanitizer was run.

## Changed tests

| Commit | Test | Verdict |
|---|---|---|
| 96540c5f | The promise check's `has_warning` | **Weaker.** A warning for the random mailbox excused a missing message of any mailbox. It no longer excuses one of the own mailbox. It still excuses a reply in a second recipient's, since the output names no request |
| 96540c5f | `sync_of_an_unregistered_source_learns_the_time_from_the_servers` | It no longer has a sync without a due mailbox, which such a profile cannot make any more, and takes the due time from the mailbox and not from `get_next_sync_ms` |
| 96540c5f | `sync_collects_a_receipt_once_it_is_due_and_says_when_that_is` | As strict |
| 259373d9 | `send_is_refused_only_with_a_proof_once_a_concurrent_command_may_have_uploaded_it` | **Narrower.** It sets the mark of a repeated upload itself, where a real second command did. No test now reads the mark that `repeat_upload` sets |
| 32fbb117 | `a_note_that_was_queued_before_a_revocation_reaches_only_the_owner` | As strict, but it no longer collects a receipt |
| 05029519 | `measure_upload_delay` | The same bounds. The work now takes no virtual time |
| 9c9bfacb, 6e526d33, e11a231e, 484381d9, 3329514c | | No assertion was removed or loosened |

The tests of the shape compare the times and sizes of requests and the bytes of responses, but not the time at which a connection closes.
