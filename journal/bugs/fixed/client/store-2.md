# store-2: no poll started while a commit held the profile

**Found by** a model-run test of a lead from [source-2](source-2.md).

**How it showed.** A poll that was due during a commit started when the commit ended, and a commit is longer for whoever holds the key.
After 400 requests to one address, `qcf watch` held the write lock for 286 ms in all, and for 94 ms at a neighbour in the mailbox (medians of 8 runs each, on an overloaded host).
The attack itself, which needs many floods, was not run.

**Cause.** There were three waits. A poll read the profile for its cursors. Without a proxy, every connection read it again to see whether one had been set, also in a fetch of several mailboxes.
And a poll waited for the commit of its mailbox's previous download.

**Fix.** While a fetch, sync or watch runs, each transaction publishes a snapshot of the proxy, the mailboxes and the cursors, from the time at which it has SQLite's lock until it ends.
No other process can commit meanwhile, so the snapshot is current. Plans and the proxy check use it, and otherwise read the file as before. Shrinking the file is now a transaction too.

A poll continues after the uncommitted downloads of its mailbox. That moves no stored cursor: the profile still rejects a page that leaves a gap, and the next poll then starts at the stored cursor.

With each `fsync` delayed by 150 ms, on real processes:

| Connections that started during a sync | Before | After |
|---|---|---|
| A watch of one mailbox for 100 s, at an interval of 1 s | 0 of 60; syncs took 39% of the time | 41 of 101; syncs took 44% |
| 8 fetches of 16 mailboxes | 0 of 146 | 49 of 128 |

In the same set-up, 12 kills of a watch, 4 of them beside a fetch, lost or repeated none of 60 notes. No connection followed another process's change of the proxy (5 runs) or its deletion of the request (5 runs).

The snapshot also lists the pending receipts, with their overdue counts and running sends. If one of those rows is unreadable, it has no list, and only collections wait.
A receipt became due during a watch's commit of 48 s. Before, 6 of 6 collections started 0.7 to 0.8 s after the commit's end. Now all 6 started 6 to 9 s after its start.

**Rejected on paper.**

| Option | Why |
|---|---|
| Plan each poll a fixed time ahead | It hides shorter waits only. A request that was just deleted is polled once more |
| Check the proxy ahead | A watch could connect directly after the user has set a proxy |
| Read through a second connection | SQLite blocks readers while a commit writes and syncs |
| Keep the last snapshot while another process has the lock | An earlier commit may have set a proxy or deleted a request since. The file's change counter cannot tell a running commit from a finished one that another follows |
| Let a fetch mark its commits as harmless, by a lock outside SQLite | That says nothing of the commits before, and earlier releases set no mark |
| Count an overdue request after it is made | Kills would then lift the limit of three requests, which keeps an entry from marking its senders |
| Record a repeated upload after it is made | The original send could call a note refused that has left |

**Still open.**

- A download waits for the commit of another process. Only shared state outside SQLite could tell it that this commit sets no proxy.
- A collection waits for that commit too. It waits for any commit before an overdue request or a repeated upload, which it must record first. By reading, a watch also starts no further collection until the last receipt is stored.
- By reading: a poll still waits if its predecessor has reached the page queue's limit or has brought a new epoch. One that starts during the commit which closes a period names that period once more, and one during the commit which ends a request's polling reads that mailbox once more.

**Cost.** Each commit of a read loads the subscriptions and open requests once more, and each transaction during a read the pending receipts. The fix caused two regressions, which are fixed: [snapshot-1](snapshot-1.md) and [snapshot-2](snapshot-2.md).
It also let a damaged request row fail every transaction of a reading process. Such a transaction now publishes no snapshot, and connections wait for it (`damaged_request_fails_no_write_that_does_not_read_it`).

**Tests.** `tests::commit_timing` and `read::pending_downloads` in `qcf-client`. `overdue_receipts_are_collected_while_a_commit_holds_the_profile` is expected to fail.

## Polls no longer wait for another process

The snapshots above are gone. Every read now [ignores a held lock](../../../decisions/profile-locks.md), and the manifest proves that it saw one commit. The wrong guess in the table above was that a second connection must obey SQLite's lock.
That closes the first item of "Still open", and the collection's wait for another process's commit. A collection that must write first still waits; it ends with the separate mixes.

`watch_polls_while_another_process_commits` was expected to fail, and now passes. `tests::locks` in `qcf-profile` covers opening and reading under a lock, and reads beside running commits.

## Collections no longer wait, if the servers mix

| Wait | Fix |
|---|---|
| An overdue request was counted first | No count. It kept an entry mix from marking its senders, and no 13 servers can withhold a manifest |
| A repeated upload was recorded first | That only matters while the original send runs, and a sync or a watch then leaves the upload to it. Otherwise the mark is a deferred change, whose sync of the directory also completes a commit that a kill has cut short |
| An acceptance was stored before the next request | A turn keeps what it learns, and the call stores it at its end |
| A watch stored its receipts before its next collection | It stores them beside its loop |

The expected failure is now part of `due_and_overdue_receipts_are_collected_while_a_commit_holds_the_profile`.

## The last wait

`qcf outbox` repeated the upload of a send that was still running, and had to commit that first, or the send could have called the envelope refused. It now leaves that upload to the send, as a sync and a watch do.
The separate mixes are gone, so nothing of this bug remains.

The price is that `qcf outbox` does not finish the upload of a suspended send. That send takes a later slot if nothing has left, and is otherwise refused with a proof, and keeps its note.
Trying the lock once was rejected: a missing upload would then show that a commit was running.

`outbox_leaves_the_upload_to_a_running_send_and_so_waits_for_no_commit` covers it.
