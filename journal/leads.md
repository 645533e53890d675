# Leads

Suspicions from model-run tests and readings. An id names the file `bug-ID.md` of a lead that proved to be a bug.

## Clients and mail

| Lead | Result |
|---|---|
| A cancelled `set_passphrase` takes effect | review-2 |
| `check_integrity()` passes with a flipped bit in a block | client-2 |
| A send that is cancelled at once leaves no draft | client-18 |
| A watch that restarts after `Locked` drops a commit | client-5 |
| Two processes store pages out of order | client-1, client-17 |
| A renewal while archive pages are queued | client-1 |
| A liar answers `CollectEmail` with junk | liar-3 |
| Idle connections hold an intake | proof-16 |
| Ticket numbers and a stranger in `Bcc` are accepted | proof-17; a real intake now answers 550 to all four |
| `l=0` and `x=0` are accepted | proof-15 |
| `Precedence: normal`, `Auto-Submitted: no (comment)` and a Latin-1 name are refused | mail-1 |
| Expired work is not repeated | proof-9 |
| A claim is resumed for 23.5 hours | proof-18 |
| One unreadable file ends `--maildir` | mail-7, proof-8 |
| No `HELO` fallback | proof-14 |
| A 5xx reply over 4 kB is retried | proof-10 |
| An X.509 v1 certificate fails | proof-13 |
| The STARTTLS certificate is read only at the start | True by the code; not run. Unchanged: no promise covers it, and registration.md says to restart after a renewal |
| A time budget that ends early blames the servers | network-8 |
| Paused relays stretch a stale fetch to 15 to 17 s | network-5 shortened it, but 15 s remain: 3 s to connect and the 12 s. client.md states that, so U2's 12 s is not met there. Not run again |
| `is_accepted` is false for a final unknown entry | By the code, the field means that a mix or the servers hold the record, which the entry has denied by then. Unchanged; client.md says so |
| Expired challenge work ends a registration | proof-9 |
| One registration on 16 servers failed at a load of 300 | Not reproduced: 5 of 5 succeeded at a load of 30 to 55. The attempt found proof-19 |
| Row ids show received messages | privacy-15, open |
| A verified sender has no look-alike warning | privacy-14 |
| A named request can be posted again under a later date | privacy-6 |
| `qcf passphrase` creates the profile unencrypted | field-92 |
| The advice to check within 60 days | privacy-16 |
| Core dumps | field-87 |
| A used profile adopts a restored codename | privacy-11 |
| A saved send exits with 1 if its output fails | client-14 |
| `--draft --edit` of a saved entry loses the note | client-14 |
| `qcf codename` beside a suspended send backs up an entry that then becomes a draft again | Read, not run. Possible once its slot has closed. The backup opens only with her words, and a restore now says that it has no outcome |
| A send uploads its backup after a deletion or wipe | Read, not run. True for a wipe, where she relies on that backup. codenames.md says that neither withdraws one |
| Ctrl-C during a wait for the profile's lock still stores the envelope | Read, not run. The send then reports `unknown`, which is true |
| One stale fetch beside a send at 32 kbit/s; user-3 and user-4 with 40 servers or at 64 and 128 kbit/s | Not tried |

## Servers

| Lead | Result |
|---|---|
| a clock over 200 years off | A bug: server-4 |
| `damaged/` is removed at any snapshot; every server `Outdated`; a tail after a failed fsync | liar-2, known-12, failed-fsync |
| the snapshot after a start or a transfer blocks commits, and so the fence | True, and within C17's 15 s. With 32,768 mailboxes, 300 ms added to each sync of the data disk and a host load of 60, a killed server was active after 3.5 and 3.6 s, and a wiped one after 10.1 s. Without the delay, six starts at a load of 100 to 145 took 0.4 to 2.4 s. The 18 s start was not reproduced |
| C21's 408, 413 and undecodable requests were not tested | 413 had a test. 408 has one now (`request_whose_body_stalls_gets_status_408`), and it passed at once. Undecodable sealed requests were only read: 422, or the rejection `Invalid` |
| lying peers and roster changes were not tested | Not repeated on real processes. Other model-run tests covered them, and the simulation does |
| O15: 23 and 32 s to stop after SIGTERM | Not reproduced at that size. Six stops with 32,768 mailboxes at a host load of 100 to 145 took 0.2 (three times), 1.6, 2.9 and 7.7 s. In each slow one a thread waited in the kernel's write throttle (`rq_qos_wait`). A stop waits for the running snapshot. No time is promised, and the unit's SIGKILL after 30 s is safe. operations.md now says what a stop waits for |
| A stalled key disk | Every open and sync below the key directory was blocked for 60 s. The server showed `recovering`, kept 52 threads and 32 MB, followed the chain, and was active within 1 s afterwards; a send that needed its vote was saved. With a change during the stall it showed `active`: server-5 |
| `synced-sizes` is cleared; missing files before the oldest are ignored | Bugs: server-7 |
| a server vanished without a log line after a pause | Not reproduced: 102 pauses of 0.05 to 20 s and random restarts on 7 servers with 8 s periods, with exit codes recorded. None exited or logged an error |
| after the last resort, an adopted finalize vote keeps the server from nullifying that view | Only read. It needs over f faults, a lost journal, and a notarization that no running peer has. The server is then right not to contradict its vote. Adopted and held votes are only in memory, so restarting the peers that show the vote, and then the server, would end it |
| a stale `synced-sizes` of a removed epoch | A false error, fixed with server-7. It named only an ended epoch, so it cost no current view |
| `erase_abandoned_keys` with unreadable terms | Read: it erases only a directory in which the damaged terms are the last file. A read error is returned |
| an index rebuild after `deleted-before-N` needs a peer | True, by reading, and in core-5. To stop a network it takes a full disk and a damaged replay index on every server. Not tried |
| f servers dead and one more on 200 kbit/s stall the network | Not tried. That link is far below docs/capacity.md, so it is a fault beyond f. See cluster-1 |
| A user quota on a disk that holds both directories | Not tried. `statvfs` does not show one, so by reading the vote journal can fail before the expired periods are deleted (server-3). The server exits with the cause |

## Mixes

| Lead | Result |
|---|---|
| A mix rewrites `network.toml` at each start, and so fails on a full disk | Fixed by mix-5. On a tmpfs with 0 bytes free it started, and exited with "the disk is full" when its open slot ended. That is M5, but it serves no stored receipt until space is freed |
| Erasing collected answers needs space | Gone with mix-3 |
| An offer that no longer verifies stops the start | mix-12 |
| No upload is repeated without a quorum; three relays for a mix; a subtraction that panics | transport-3, transport-2, transport-1 |
| The lowest pass limit leaves no room | operator-18, slot-2 |
| An exit learns an epoch late without relays | No bug with default periods. An exit with an accepted send was paused, a change applied, all relays killed, and the exit resumed. It had the epoch after 13 s, no record expired, and the receipt verified. Periods of seconds can still lose the group |
| An outage of 9 minutes at a period's end | mix-7 |
| `qcf mix --counts` and a subdirectory; an empty `network.toml` | mix-13; mix-5 |
| `change submit` of an applied change, with a network file of that epoch, exits with 2 | Not changed. The message says that the network is at that epoch |

## Not tried

All are from reading, or were seen once.

- A backup can leave after its entry was deleted or its profile wiped, and `qcf codename` can back up an entry that later becomes a draft again.
- Repeated read errors report an intact profile as damaged.
- `qcf status` may skip its receipt probe if the quorum is lost midway. A mix's status has no state for a stalled disk.
- A damaged `keys/network.toml` together with a lost network file or data directory.
- A block of 0.2.0 that drops pass counts, and is notarized but not final at the upgrade.
- A relay with 128 kbit/s to the servers keeps its clients, whose commands took 10 to 15 s.
- One of 3,578 sends was refused for want of a fresh checkpoint, with two relays and up to two of 7 servers faulty, at a host load of 76.
- A start rewrites the vote journal's files, which may fail on a full copy-on-write file system before any period is deleted.
- Eight `Message-Instance` headers with 6,300 tags each cost 0.1 s of CPU for one mail.
- A paused exit may use up a slow sync's timeout. A refused resend whose original was saved may say "safe to send again".
- A watch's wait for the profile's lock can change which poll is skipped on a slow link.
- A full listener may evict a connection as idle while its response is still buffered. The client downloads each intake's copy of a proof, and at about 17 kbit/s then gets no checkpoint in time.
- A `release-N` file of another identity key fills an exit's window until it expires.
- In an outage, a fetch at 32 kbit/s took about 90 s and 285 kB, against 6 s and 22 kB without one. With a round trip of 6 s it had not ended after 240 s. The host's load was 65 to 94.
- Repeating a `change submit` that changed both relays and servers may say that nothing was submitted, although it has applied.
- After a catch-up, a server may log final views as lost.
