# snapshot-1: a failed poll left its mailbox `checked`

**Found by** a model-run test of the fix of [store-2](store-2.md), which caused it.

**How it showed.** With syncs of 400 ms and two of four servers paused, 4 of 8 watches called the profile complete after a stale poll. `qcf sync` then skipped the mailbox until its due time. Nothing was lost.

**Cause.** A failure keeps a check that was stored after its plan, since a concurrent call has made that one. A poll is now planned before its predecessor is committed, so the predecessor's check counted as concurrent.

**Fix.** A poll also carries the due time of its watch's last check, and its failure invalidates that check. In the same test, 8 of 8 mailboxes were then `unfinished`, and `sync` read them.

**Cost.** None on the wire or on the disk.

**Test.** `failed_poll_invalidates_the_uncommitted_check_of_its_predecessor` in `qcf-client`.
