# Threads and codenames

Status: built, as in [sending.md](../../docs/reference/sending.md#threads) and [codenames.md](../../docs/users/codenames.md). Both differ from [protocol-2.md](protocol-2.md).

| Decision | The alternative, and why not |
|---|---|
| A backup holds the request's scalar | Deriving the scalar from the codename would leave room for the whole note. But every profile would need a codename from its first send, no request would be forward-secret once that was shown, and the requests of earlier releases could not be backed up. |
| Every scalar and every backup's U is random | With a counter, a restored device cannot know of a pending or deleted request, and would repeat a scalar. |
| A backup has no outbox entry, and counts only with a receipt | An entry would need its own states in each view of the outbox. A repeated backup is harmless, and costs one more send. |
| Ten words with a checksum of 20 bits | Nine words leave 9 bits, which detect a wrong word and cannot locate it: 36 single substitutions would pass. |
| A temporary profile is SQLite in memory | An encrypted directory that is wiped at exit survives a kill, and shows that qcf was used. |
| Each follow-up has its own reply mailbox | One mailbox for a thread needs fewer reads. But it would be polled for as long as the thread lives, and the end of polling would show each follow-up. |

## A replayed token

The recipient knows a thread's token, and could send it to an address that she suspects. The first fix compared each arriving follow-up with
the profile's sent requests, and so missed a request that was restored later. Now the recipient is hashed into `thread_id`, in a second step, so that
stored ids could be upgraded without their tokens. "Follow-up" used to mean the record's kind, which anyone can choose; it now means that the inbox
held an earlier request of the thread.

## What a restore shows

A restore kept every page in memory, and then read one mailbox for each backup, from that request's day. Trials are symmetric, so they now run on each page as it arrives.

| Option for the reads | Verdict |
|---|---|
| Leave them to a later `qcf fetch` | The same leak, later |
| Replies go to the backups' mailbox | The reporter could link a source's separate tips by it, and requests from before the codename have other mailboxes |
| Grind each scalar until reply mailbox i follows from the codename | Fails for the same earlier requests, and when the layout changes |
| Decoys with random start days | Real requests are mostly recent, so the day tells them apart |
| Exactly 8 or 16 mailboxes | 100 to 390 MB, computed from the cover rate, and still a limit |
| **A multiple of 4, all read from the start of retention and polled for 31 days** | Chosen. It costs 57 to 115 MB in place of about 13 to 25, and shows only whether there are more than four requests, which only a holder of the words can cause |
