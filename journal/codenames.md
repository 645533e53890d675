# Threads and codenames

Status: built, as in [threads.md](../docs/threads.md) and [codenames.md](../docs/codenames.md). Both differ from [protocol-2.md](protocol-2.md).

| Decision | The alternative, and why not |
|---|---|
| A backup holds the request's scalar | Deriving the scalar from the codename would leave room for the whole note. But every profile would need a codename from its first send, no request would be forward-secret once that was shown, and the requests of earlier releases could not be backed up. |
| Every scalar and every backup's U is random | With a counter, a restored device cannot know of a pending or deleted request, and would repeat a scalar. |
| A backup has no outbox entry, and counts only with a receipt | An entry would need its own states in each view of the outbox. A repeated backup is harmless, and costs one more send. |
| Ten words with a checksum of 20 bits | Nine words leave 9 bits, which detect a wrong word and cannot locate it: 36 single substitutions would pass. |
| A temporary profile is SQLite in memory | An encrypted directory that is wiped at exit survives a kill, and shows that qcf was used. |
| Each follow-up has its own reply mailbox | One mailbox for a thread needs fewer reads. But it would be polled for as long as the thread lives, and the end of polling would show each follow-up. |
