# client-12: on a slow link, a restore never found a backup

**Found by** a model-run test of the client, with mailboxes of 11 MB and a link of 64 kbit/s.

**How it showed.** Each run read the backups' mailbox from position 0 for 15 minutes, kept nothing, read four decoys for 15 more, and told the user to run it again.

**Cause.** The search had the default time limit and stored no cursor.

**Fix.** `codename/scan.rs` stores the cursors and the backups found so far, once a second and whatever it has found. The search and the fetch of the replies have no time limit while pages arrive.
The mailboxes, decoys included, are opened only when the search has reached the end, so that their number still says nothing.

The stored search holds notes and secrets. Erasing it when it ends would make each further run read 11 MB before it continues the replies, so it stays until one of its
requests is closed or deleted, or the servers have deleted its periods.

A temporary profile cannot continue in a later run, so `codename/repeat.rs` repeats a download that the link has ended. The first attempt gave up after one download without progress,
and a test with outages of 20 s failed. A temporary profile now allows four in a row. A repeated fetch starts a multiple of 20 s after the last page, and not when decryption ends.

**Cost.** One commit a second during the search. A repeated restore shows the servers a cursor, as every fetch does.

**Tests.** `tests::restore` in `qcf-client`: `restore_has_no_time_limit_while_pages_arrive`, `killed_restore_continues_and_opens_no_mailbox_before_its_search_ends` and
`one_restore_reaches_the_reply_although_the_link_fails_again_and_again`.
