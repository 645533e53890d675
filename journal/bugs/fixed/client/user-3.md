# user-3: at 32 kbit/s, a watch congested its own link

**Found by** a model-run test of the clients.

**How it showed.** With 12 open requests, `qcf watch` delivered 1 of 12 replies in 240 s and the page none, and a send beside them was refused or `unknown`.

**Cause.** The fix of [client-13](client-13.md) limits the downloads of one call. Each poll of a watch is a call of its own, so nothing limited them together.

**Fix.** `read/poll_admission.rs`: once a poll shows a slow link, one runs at a time and each mailbox has one turn in a round. The first poll on a fast link ends that.
In the same test, the watch then had all 12 replies after 81 s and the page after 102 s, and the sends were accepted after 5 and 9 s.

| Set aside, on paper | Why |
|---|---|
| A queue of polls | The mailboxes would follow each other in a fixed order without gaps, which links them |
| Skipping polls without rounds | The last of 12 mailboxes would wait for 37 polls on average |

**Cost.** Below about 100 kbit/s, a round of 12 mailboxes takes about two minutes, and the polls of a watch no longer overlap. Whoever slows the link can cause that.

**Test.** `tests::shared_link::watch_reads_every_mailbox_at_32_kbit_per_s_and_speeds_up_with_the_link` in `qcf-client`.
