# Checked leads

Suspicions from model-run tests and readings, with what became of each. An id names a file under `journal/bugs/`, which has that bug's current state. [Leads](../leads.md) has those that nobody has tried.

## Clients and mail

| Lead | Result |
|---|---|
| A queued page is tried with old keys while a restore adds a request | restore-keys-1 |
| A watch whose download ends stale prints a revoked sender as verified | True by reading, and unchanged. The request was saved before the revocation, so a timely poll would have printed the same. The watch labels the download stale, and the inbox is corrected. Waiting for a fresh end would hide named requests for the length of an outage |
| An ordinary `register` finishes a revocation of 0dcaf61f with its stored key | True by reading, and unchanged. A copy of that profile can finish it for a day whatever the original does, and could before the upgrade. A new `--revoke-others` cuts it off |
| The page's entry of an abandoned note has no button to send it again | page-301 |
| An expired renewal replaces a relay's valid certificate | https-104 |
| A proxy that offers only NTLM is said to refuse the password | https-108 |
| An interceptor of a relay that is listed by address gets the request for the greeting | True, by reading, and unchanged. It holds only a random session id. A client whose ClientHello the relay does not recognize needs that request, and an interceptor can always cause that case |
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
| A time budget that ends early blames the servers | network-8 |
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
| A backup can leave after its entry was deleted | outbox-1 |
| `qcf codename` can back up an entry that later becomes a draft again | outbox-2 |
| Ctrl-C during a wait for the profile's lock still stores the envelope | outbox-3 |
| A refused resend whose original was saved says "safe to send again" | outbox-4 |
| A paused exit uses up a slow sync's timeout | No bug found. At 32 kbit/s, with 8 unanswered receipts ahead of 2 answered ones and each of 4 mixes paused in turn, the first sync collected both answered ones. A sync took up to 33 s |
| `is_accepted` is false for a final unknown entry | Seen on real processes, for a request that had arrived and whose receipt was 8 days old. The outcome is `unknown`, and client.md states the field's meaning. Unchanged |
| The lost reports send-2 and send-3 | Not recovered. A fresh reading of the send path, the search and the restore found nothing beyond outbox-1 to outbox-4 and the next row. 226 sends on real processes, under random signals, suspensions, link failures, lock holders and concurrent commands, had no false outcome, lost note or double delivery, after the fixes |
| A signal while a resumed send turns its entry into a draft: it might report `unknown` for what is then a draft | Not reproduced in 5 aimed tries, or in those 226. The report and the entry were both `unknown`. By reading, the commit would have to end between the signal and the exit, and the draft is then listed |
| Repeated read errors report an intact profile as damaged | store-1, which covers retest-1 |
| A watch's wait for the profile's lock can change which poll is skipped on a slow link | store-2, in part still open |
| The lock change of source-2 has no test | It has one now, which fails with the earlier watch.rs |
| Another layout of the page queue helps known-2 | No, by reasoning: the disk and the decryption time are the same |
| A process that is stopped in a commit for over 5 s, or any commit outside Linux and Android, writes over a wipe's zeros | phone-5, which lists what remains |
| IMAP: one `LIST` line with extended data | imap-1 |
| IMAP: "Too many simultaneous connections" and `NO [INUSE]` | imap-2 |
| IMAP: a `PREAUTH` greeting | imap-2: the error now names it. Such a server still cannot be used if it refuses a login |
| IMAP: a folder name in NFD | Fixed with phone-6; tested on Dovecot in the interop test |
| IMAP: four `BYE` greetings, or four `NO [UNAVAILABLE]`, after a lost connection | Held before and after, on the sixth connection. With `--timeout-s 30` the backoff outlasts the command, which names the failure |
| IMAP: the mock's 16 other behaviours (8-bit texts, refused `ID`, `LIST` and `SEARCH`, odd names, bare codes, unsolicited responses) | Held before and after |
| Eight `Message-Instance` headers with 6,300 tags each cost 0.1 s of CPU | intake-2. Timed in the test build, not on real processes |
| Other superlinear parsing of a mail | 52 patterns in 19 headers, the text and nested parts: `DKIM2-Signature` and the search at each multipart level, both fixed in intake-2 |
| In an outage, a fetch at 32 kbit/s takes minutes | link-1. It always ended stale, after up to 319 s |
| One stale fetch beside a send at 32 kbit/s | No bug. With 40 servers, 43 of 48 such fetches were stale; all 48 got every reply, and all sends were saved. In the outputs read, the one unchecked mailbox was that of the new send, as reading.md says |
| user-3 and user-4 with 40 servers | Both pass: 12 of 12 replies in 101 and 119 s, sends accepted in 8 and 11 s, and the first sync collects 8 of 8 receipts. Not tried at 64 and 128 kbit/s |
| Paused relays stretch a stale fetch to 15 s | network-9 and dial-1 |
| One of 3,578 sends was refused for want of a fresh checkpoint | Not reproduced: 3,539 of 3,539 `qcf send --no-wait` were accepted while two of 7 servers and one relay were paused and another relay was cut from the servers, in turns of 3 to 25 s, at a host load near 100. The lead came from the load generator's shared connections, which were not run again |
| `Client.open` with a key accepts an unencrypted profile | key-1 |
| The output of `qcf codename` is refused as `--codename-file` | By the code, the advice counts as words, and the error gives their number. Unchanged |
| "JNA: could not detach thread" | 150 rounds of calls and cancellations on each Kotlin dispatcher (JNA 5.13, OpenJDK 17), and the random stress of fetches and key changes. No bug of the library. 0 lines on the default and a single-thread dispatcher, 432 on `Dispatchers.Unconfined`. The JVM's thread count stayed at 13, and no listing or key was wrong. Likely cause, not confirmed in JNA: the coroutine resumes inside the wake callback, so its next callback is nested. docs/users/bindings.md advises another dispatcher |
| The undo of a cancelled change of key under a held lock | Another process held the write lock during the undo. The same bug as binding-1, and fixed with it |
| The undo under an I/O error | A directory in place of SQLite's journal; no real EIO. Reported by the next call, and repeated. Tested in `test_bindings.py` |
| Base64 bodies in a UTF-16 file give no code | letter-1 |
| The rule on ticket numbers knows four English nouns, and no bare `#123` | A limit of the design: charset-2 |
| A false first email whose DNS lookup hangs | letter-2 |
| A replayed mail costs CPU time on the client threads | letter-3 |
| A lone surrogate in a Kotlin note | Repeated. UniFFI's generated code throws before the library runs, and Python raises `UnicodeEncodeError`; no draft was stored. Unchanged, and now in docs/users/bindings.md |
| A fetch listener that throws at its last progress | No bug. A throw at each progress of `fetch` and `sync`, the last included, ended the call with `Internal`, and the next fetch listed all 41 messages. A repeated fetch never reports `decrypted_count == total_count`, since it downloads up to 31 old records; the bindings now say so |
| A cancelled change of key ends a second client's watch | Repeated with 2 s between the change and its undo. The error is true at that time, as after a kept change. The same client then fetched, and all 41 messages were listed once. Unchanged, and now in docs/users/bindings.md |
| "unable to open database file" beside a wipe | handle-1 |
| A slow reader with every note and `is_complete` false | No bug. 2 of 36 watches with syncs of 700 ms were killed with 1 and 135 untried records, which the inbox named. Each next fetch was complete. The original run was not traced |
| A failed undo on a real full disk | No bug. A tmpfs was filled between the change and its undo, 90 times. The 40 failed undos were reported, the new key opened an intact profile, and the undo succeeded once there was space |
| The page's wipe skips its second question at a read error; `AUTH LOGIN` with an unusual prompt | wipe-1; smtp-1 |
| A registration whose twin finishes first; lying intakes' tokens; an upload's last attempt; a proxy that hangs after its first connection; "overloaded" without a quorum | upload-1 to upload-5 |
| Text for `--draft --edit` of a deleted draft; a resend's second question; a profile that is opened during a wipe | stored-1 to stored-3 |
| "Safe to send again" after an erased resend; a restore's secrets; a line break in the bindings' passphrase | stored-4 to stored-6 |
| An mbox with two byte order marks; `ada@paper.com.Thanks` | paste-1; paste-2. `paper.com.Best` and `paper.deDanke` still get no hint |
| A proof in UTF-16 is refused with a false cause | No bug. With a byte order mark or a named byte order it registers. The test's library had altered the body. Big-endian text that is labelled `utf-16` and has no mark is refused |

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
| a stale `synced-sizes` of a removed epoch | A false error, fixed with server-7. It named only an ended epoch, so it cost no current view |
| `erase_abandoned_keys` with unreadable terms | Read: it erases only a directory in which the damaged terms are the last file. A read error is returned |
| A block of 0.2.0 that drops pass counts, and is notarized but not final at the upgrade | No bug. Four servers of cf182ff with a saved send were killed in the view of their first block after the slot's expiry, and upgraded: twice before its notarization, and six times after it. All 8 times they were active with new blocks in 3 to 8 s. After the last, a send was saved and a fetch had both notes. That the block dropped counts follows from its time, and was not read from it |
| A start rewrites the vote journal's files on a full disk | A bug on btrfs, also for the block log: node-1 |
| A damaged `keys/network.toml` with a lost network file or data directory | No bug in 16 runs at epochs 1, 2 and 5, on founding and later members, with and without the data. With the founding's network file, the server was active within 5 s, kept its keys and wrote the file again. Without any network file it exits with 2 and names it, and `export-network` fails too. Another server's copy then suffices |
| After a catch-up, a server logs final views as lost | Not reproduced: 24 kills while the engine pruned after a jump, 12 of them with the `synced-sizes` from before. A newer file always existed. No real power loss |
| f servers dead and one more on 200 kbit/s stall the network | True in 5 of 5 runs with 4 servers, 3 relays and 4 mixes; not fixed. Without any client such a server sends 190 to 260 kbit/s, most of it to relays, so the link is a fault beyond f. Blocks then come in bursts, with pauses of a minute and more. With only its peer traffic at 200 kbit/s (it uses 33 to 45) the network kept its full pace, and with everything at 500 kbit/s all 40 commands succeeded. Progress would take a priority of votes over responses to relays, which is a feature. docs/operators/capacity.md now gives the limit |
| A start on a full copy-on-write disk marks replayed blocks as saved | No bug. The mark only keeps the committer from appending a block again. Every vote appends and syncs its block, which such a log refuses. A server whose vote was needed was killed 5 times with an unsynced tail, and started 15 times with ENOSPC injected for the block log: no block was committed, and no note was lost. Not run on btrfs |
| SIGTERM with a stalled sync of the vote journal | True, also for the block log, and as operations.md says: the process keeps its lock until the write ends. Meanwhile it showed `recovering`, 8 of 8 sends and fetches succeeded, and a second process was refused. It exited with 0 within 0.1 s of the stall's end |
| A new server that reaches only f peers | From its start, it was not ready. Cut off later, or with f + 1 peers, it was: journal-1 |
| A restored key directory from before a reshare | No bug in the server, with or without the mark and the data directory. It erased the old share, followed without voting, and after a reshare gave a share that a registration needed. operations.md told the operator to wait for `active` before that reshare, and is corrected |
| Recovery from a clock of 1970 | No bug. One, two or all of 4 servers started in 1970, and one or all stepped to it. They were active with new blocks within 1.2 s of the correction, and no note was lost. A clock before 1970, which only libfaketime gave, ends the process with a panic; it recovered at a restart |
| The timeout factor stays at 2 at 8 times `round_trip_ms` | True, and the slow pace did not repeat. With f of 4 or 7 servers down and round trips of 600 to 880 ms, a block took 1 to 1.2 s on average. The step itself cost one gap of 7 to 13 s, in which 2 of 5 runs had a refused send. At 1,000 ms the factor became 4. No packet loss was emulated |
| Attestation retries in a stall | journal-2 |
| The alert rules' `for:` timers in a crash loop | journal-3 |
| A repeated submit of a handover | No bug: six at once, and again with the departed or the new server stopped, with later network files and after later reshares, all reported epoch 1. A rival reshare was reported as superseded. Without a quorum and with the first network file it exits with 1, as documented |
| With periods of 10 s, 81 receipts matched no log | A gap in the checker's samples. In a new run, samples every 5 s missed 528 of 3,090 receipts, and samples every 0.5 s found all on all four servers. The first history was not kept |
| An ended epoch replaces `synced-sizes`; a follower's lost view; a share that cannot be erased; an oversized `network-id`; an export beside 0.2.0 | signer-1 to signer-5 |
| `is_clock_wrong` lasts after all clocks step together | No bug. With 40 servers it lasted 3 to 5 s, while blocks continued. Only the status, the log and a handover's readiness depend on it |
| A large change with 40 servers ends "unconfirmed" | Lack of CPU time. With enough cores 21 of 21 applied at the first submit. On 2 or 4 cores, 5 of 5 needed a second, also without desks: the timeouts double after 25 to 35 s |

## Mixes, relays and tools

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
| A `release-N` file of another identity key fills an exit's window | exit-10 |
| A mix's status has no state for a stalled disk | exit-11 |
| A full listener evicts a connection as idle while its response is buffered | It happens, and cost only time. Four fetches of 185 kB at 32 kbit/s through a full relay (24 connections, a new idle one each 0.4 s) each reconnected once or twice, and were fresh after 50 to 73 s, against 46 s. Unchanged. Not tried: a single relay that has no idle connection for the reconnect |
| A relay with 128 kbit/s to the servers keeps its clients | True, and no promise covers it. With 7 servers and three relays, all 64 fetches and sends succeeded, also eight at a time. A fetch took up to 8 s, and a send 4 to 20 s with slots of 5 s. Registrations were not run again |
| `qcf status` may skip its receipt probe if the quorum is lost midway | Repeated, with exit code 0. Fixed: tool-1 |
| Repeating a `change submit` may say that nothing was submitted | Repeated with a new relay that had stopped. Fixed: tool-2. A change of both relays and servers was not run; it fails in the same check |
| `change submit` of an applied change exits with 2 | Repeated. Fixed: tool-2 |
| A link between two mixes, or from an exit to the gateways, passes only small calls | chain-1 |
| A failed resolver at an exit; an exit that reaches f gateways or fewer | chain-1. Not run on real processes: one test fails every new connection to the gateways, and another checks the boundary |
| A relay logs "overloaded" without a refusal | Repeated once in chain-2's control, at a host load of 129: all three relays limited for 4 to 8 s, all 3,438 sends were saved, and no fetch took over 1 s. No bug: limiting starts after 0.2 s above the target, and refusals only after 0.5 s and at the limit. What delayed the probes was not traced |
| Sends that start just before a relay's overload take 70 s | No bug. The load generator waits for a receipt without a timeout, and its collection is refused while the overload lasts: a median of 41 s with an overload of 30 s. Three `qcf send` of that time ended `unknown` after 24 to 27 s |
| Two uploading connections overload a link under 41 kbit/s | pacer-1 |
| An exit with a stalled disk confirms an existing key | True by the code, for 10 s after a request has needed the disk. Senders who reserve meanwhile may end `unknown`, as docs/mixes.md says. Not run |
| With 40 servers an exit at 256 kbit/s is wrongly `blocked` | hop-1, whose runs found hop-2. An entry's first batch on such a link can block it for 30 s, as mixes.md says |
| A block is zeroed after one failed write and one failed read | hop-3 |

## Ended with the separate mixes

Each was seen once, and never traced.

- One of 6,049 sends was refused as two relays and a mix failed at once, and one with a stalled mix and three impaired relays. The host's load was over 55.
- Two mixes at 256 kbit/s under 5 sends a second gave 565 saved, 380 refused and 52 unknown sends, and lost no batch.
- With three mixes, one cut off and two relays impaired, 6 of 2,449 sends were refused at the faults' onset, on an overloaded host.

The lead that `server run` relied on the service manager to disable core dumps became service-1.
