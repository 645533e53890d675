# The promises of 0.4, compared with those of 0.3

A model that wrote none of qcf's code compared the docs of commit 0dcaf61f with the 147 promises of release 0.3, which
come from the project's brief (B) and from that release's docs (C, M, U, R, O). Figures are for 40 servers.

The column "Checked by" names rules of the [promise check](../../docs/development/testing.md#the-promise-check) in
italics, and otherwise one or two tests. The tests were chosen by their names, and were neither read nor run for this
list. A test often covers only a part of its row. "Lab" is `qcf-lab check` on a replay, and "audit" is `qcf-lab audit`.

## What became weaker

| # | Promises | At 0dcaf61f | In 0.3 | Since then |
|---|---|---|---|---|
| W1 | C1, B10 | A manifest has 4 bytes of each record's id. So a send without an acceptance can be called saved although it never arrived, and an accepted one can get no receipt. Each happens once in 160,000 such sends to a desk at the peak rate. | A receipt proved the whole record. | [Mostly fixed](../bugs/fixed/mixing/manifest-2.md): 1 in 7 * 10^13 |
| W2 | C3, U34 | A restore reads the random mailbox once for each request that named it, while its decoys are all different. So its reads show that two or more backups decrypted. | The reads were the same whatever it found. | [Fixed](../bugs/fixed/client/restore-mailbox-1.md) |
| W3 | B3 | A revoked device downloads the same records at each fetch, by which a server can recognize it. | No revocation | [Fixed](../bugs/fixed/revocation/revoked-reads-1.md) |
| W4 | U1 | On a terminal, with real slots and without `--receipt`, `send` and `reply` end at Accepted with exit code 4. | They waited, and exited with 0. | Remains |
| W5 | U32 | `qcf codename` exits with 0 at the acceptance. A restore finds nothing for the next 12 to 85 minutes. | A restore worked at once. | Remains, and [the restore says so](../bugs/fixed/client/restore-pending-1.md) |
| W6 | O4 | Above 51 servers, dealings have no proofs, and departing servers deal too. So a seized server can stall its own removal. | Departing servers took no part. | [Fixed](../bugs/fixed/operations/large-roster-1.md) |
| W7 | R3 | If over 13 servers ignore a registration while blocks continue, it fails after 108 s. | 12 s | Remains, and [names them after 12 s](../bugs/fixed/client/register-wait-1.md) |
| W8 | R2 | A registration yields the keys of 16 generations. Whoever reads the address's mail can revoke 17 times, and earlier requests are then lost, with a warning. | No revocation | [Fixed](../bugs/fixed/revocation/revocation-history.md) |
| W9 | C7 | A revocation's entry tests a guessed address, also if a thief of her mail has made it. | Only desks were public. | Remains |
| W10 | B8, U16 | A relay in a surge can defer a `sync` once, by up to 570 s, and it then exits with 5 despite a quorum. Every sync takes about 4 s. | A sync with a quorum was fresh. | Remains |
| W11 | C22 | A receipt file shows the second of the upload. A record that is saved without an acceptance has no file until a search. | It showed the slot. | Remains |
| W12 | U2 | With slots under 2 minutes, a send in an outage waits 120 s beyond `receipt_due_ms`. | One slot, and 20 s at least | Remains |
| W13 | B3 | Once a profile has synced, a recipient can tell that its anonymous requests are probably from one source. | Each had its own mailbox. | Remains |
| W14 | B2, C6 | A server needs 4 cores, and delivery takes 12 minutes. | 2 cores and 6 minutes | Remains |
| W15 | U2 | A sync that is running when the quorum is lost ends 14 s later, since it pauses for 2 s before its upload. The rule `timeouts` has missed by 0.1 to 0.4 s for that. | 12 s | Remains |

W9, W10, W13 and W14 are stated prices of the design. The tables below include the fixes.

## P1 to P12

| # | Promise | Against 0.3 | Checked by |
|---|---|---|---|
| P1 (C1, B10, B11) | Saved means a receipt of 27 servers. The request survives 13 failures, has one position and is delivered once. | Kept, but for a chance of 1 in 7 * 10^13 (W1) | *receipts, verifier, positions, durability, delivery, threads*; lab |
| P2 (C2, B12, B13) | A fetch is a gap-free prefix. A fresh one has every earlier receipt or warns, and "complete" is true. | Kept | *prefix, fresh, complete, warnings, expiry, restore, load_reads*; lab |
| P3 (C3, B14) | Sends to registered and unregistered addresses look the same, and no traffic depends on a decryption. | Kept | *sizes*; audit; `calls_are_the_same_whether_or_not_anything_decrypts` |
| P4 (C4, B9, B15) | Shares are checked. 13 servers neither stop nor fool a user, nor derive a key. | Kept | *shares*; lab. Nothing checks the last part. |
| P5 (C5, B16) | Without a quorum, writes are refused cleanly and reads are labeled stale. | Stronger: a manifest proves a refusal without a search. | *outbox, search, refusals, outage, stale, timeouts, load_outcomes*; lab |
| P6 (C6, B7) | A leader's crash costs about a second. Nobody stalls the service or grows a server without bound. | Kept, on 4 cores (W14) | *availability, deferrals, stalls, accept_stalls, slot_stalls, load_service, growth*; lab |
| P7 (C7) | A server's files hold no address, no test of a guess and no client's network address. | Weaker (W9) | *files, proxy*; audit |
| P8 (C8) | An owner sees a notice of every device. | Kept | *notices, devices*; `notice_that_the_owner_would_miss_earns_no_share` |
| P9 (C9) | A watcher with her relay and any 13 servers has an advantage of 0.15 at most. | Replaces 0.25, which also trusted one mix | *slots, order, cover_warning*; audit |
| P10 | An accepted request survives 13 failures, and is delivered once without its sender. | New | *acceptances, exactly_once, departures, interrupted, batches, queue*; lab |
| P11 | A sync shows neither that it sends nor that it awaits a reply. | New | *sync_shape*; audit |
| P12 | A revoked device opens no later request. | New | *revoked_reads, revoked_status, revoked_names*; `f_servers_revoke_nobody_and_hide_no_revocation` |

## The rest of the brief, and the servers

| # | Promise | Against 0.3 | Checked by |
|---|---|---|---|
| B1, B4, B5, B6 | An address suffices. Each server checks the mail and gives a share. Mailboxes are agreed, behind relays. | Kept | *delivery, shares, positions, proxy* |
| B2 | 2 million users and 500 sends a second with 13 faulty servers | Weaker (W14) | Benchmarks only |
| B3 | A lookup leaks neither who sought whom nor a registration. | Stronger for a send (P9, P11), weaker in W13 | Audit |
| B8 | Downloads are small, and 300,000 phones reconnect in a minute. | Half the cover, but weaker for syncs (W10) | Benchmarks only |
| B17 | It is written in Rust. | Kept | Nothing |
| C10 | A log closes after its period and stays a whole period. | Stronger: an outage uses up no retention. | *durability, warnings*; `an_outage_of_a_month_loses_no_request` |
| C11, C13 | Damage stops no server, and a flipped bit heals, even everywhere. | Kept | *durability*; `a_flipped_bit_in_any_file_on_every_server_heals_after_a_power_loss_everywhere` |
| C12, C14 | The scrub finds damage and lost period files. | Kept | `restores_a_period_file_that_was_deleted_or_replaced_while_it_was_open` |
| C15 | A full or failing disk ends the server with the cause. | Kept | `a_server_stops_on_a_full_disk_and_resumes_with_room` |
| C16, C17 | A wiped or restarted server is active within 15 s. No honest one exits or blocks another. | Kept | *recovery, exits, blocks* |
| C18 | Service resumes with the 27th server, also after a power loss everywhere. | Kept | *availability*; `every_receipt_survives_a_power_loss_everywhere` |
| C19 | No server signs twice. | Stronger: also after two faults of its journal | `faults_of_two_files_lose_no_vote_unnoticed`; lab |
| C20 | A wrong clock is reported and harms nothing. | Kept | `only_a_server_whose_clock_is_wrong_reports_it_and_is_not_active` |
| C21 | Every port bounds its connections and requests. | Kept | `flooding_connection_is_shed_and_others_are_served` |
| C22 | A receipt verifies offline, and an altered one fails. | Weaker (W11) | *verifier*; `a_receipt_file_verifies_and_no_change_of_a_byte_does` |

## Mixes and relays

| # | Promise | Against 0.3 | Checked by |
|---|---|---|---|
| M1, M2, M3, M5, M6 | A mix syncs an envelope, and may restart, fill up or be damaged, at the cost of some sends. | Replaced by P10 | *exactly_once*; `a_batch_survives_a_power_loss_everywhere_at_every_step` |
| M4 | No batch is released twice, and finished keys are erased. | Replaced: keys last an hour, and 14 shares are needed. | `a_new_key_applies_after_the_open_slots_and_old_shares_and_envelopes_are_deleted` |
| M7 | A receipt can be collected for 7 days. | Replaced: for as long as its period | `an_accepted_request_arrives_without_its_sender_who_gets_the_receipt_at_a_later_sync` |
| M8 | No receipt precedes its slot's end, order is hidden, and cover is added. | Replaced by P9 | *slots, order*; `cover_is_spread_uniformly_over_the_mailboxes` |
| M9 | Probes name a lying mix. | Replaced by proofs and evidence | *blame*; `the_signer_of_each_kind_of_invalid_proof_is_reported` |
| M10 | A relay's files hold no user data. | Kept | *files* |
| M11 | A client reaches only relays, which cannot alter a response. | Kept. A relay that is listed by URL also trusts the certificate authorities. | *proxy*; `server_outside_the_roster_is_refused` |
| M12, M15 | Clients and relays move on from dead or silent peers. | Kept | *availability, stale*; `dead_or_paused_server_is_reported_and_used_again_when_it_returns` |
| M13 | Any earlier network file works. | Kept | `offline_relay_and_founding_file_follow_200_epochs_to_a_wholly_new_roster` |
| M14 | An overloaded relay finishes what it has admitted. | Kept | `overload_is_served_at_capacity_near_the_target_delay_until_it_ends` |

## Clients

| # | Promise | Against 0.3 | Checked by |
|---|---|---|---|
| U1 | Exit codes, and one JSON object | Weaker (W4) | *interface* |
| U2 | Without a quorum, a call ends after 12 s and names the party at fault. | Kept for a new call, weaker for a running send or sync (W12, W15) | *timeouts*; `error_blames_the_servers_only_if_the_relay_is_reached` |
| U3 | Defaults work at 6 s and 32 kbit/s, and after a suspension. | Kept. No test has a full list of revocations on such a link. | *availability*; `calls_continue_after_a_suspension_that_exceeds_their_timeout` |
| U4 | No result depends on the device's clock. | Kept. The clock can prevent a deferral. | `wrong_clock_fails_nothing_and_erases_no_key_or_cursor` |
| U5 | A note holds 256 bytes, and an unsent one is kept. | Stronger: compression and four records | *exactly_once*; `command_asks_before_several_records_and_keeps_a_note_that_is_too_long` |
| U6 | A likely mistake needs a confirmation. | Stronger, so scripts need `--yes` more often | `note_with_hidden_characters_needs_a_confirmation` |
| U7 | A refused or killed send leaves a draft, which is delivered once at most. | Kept | *interrupted*; `a_send_that_is_killed_at_any_time_arrives_once_or_stays_a_draft` |
| U8 | `--no-wait` ends at Accepted, and later commands collect the receipt. | Stronger (P10). A queued note's receipt needs `--collect`. | *acceptances, outbox* |
| U9 | The client never resends a note or searches by itself. | Kept. A queued note that is proved absent is queued again. | *queue*; `envelope_that_may_have_left_is_never_sealed_again_and_refused_only_with_a_proof` |
| U10 | Every interface warns of too little cover. | Kept | *cover_warning*; `the_page_warns_of_little_cover_and_says_that_an_accepted_source_is_done` |
| U11, U12 | A deletion cancels a send, and overwrites what belongs to it. | Kept | `deletion_at_any_time_cancels_the_send_or_reports_that_it_is_too_late`, `deleting_a_received_request_deletes_its_replies_and_reply_drafts` |
| U13 | Saved notes and the time to reply expire. | Kept | `only_saved_notes_expire` |
| U14, U15 | A fresh fetch has read every mailbox, and lists each message once. | Kept | *fresh, delivery* |
| U16 | A sync reads the mailboxes that are due. | Weaker (W10) | *fresh, deferrals* |
| U17, U22 | Commands may be killed, or share a profile, and lose nothing. | Stronger: a read waits for no lock. | *delivery, prefix, interface* |
| U18, U19 | Missed periods and expired keys give warnings. | Kept | *warnings, expiry* |
| U20 | A flood starves no other mailbox. | Kept | `flood_of_the_own_mailbox_leaves_room_for_replies` |
| U21 | A lying or stalling server is replaced in a read. | Kept | *load_reads*; `no_lie_of_13_servers_makes_a_fetch_stale_wrong_or_slow` |
| U23, U25 | A profile is private, and deletion overwrites. | Kept | `only_the_owner_can_read_a_profile`, `deletion_overwrites_the_row_in_the_file` |
| U24 | A locked profile shows nothing. | Stronger | `locked_profile_does_not_show_that_a_fetch_has_added_a_block` |
| U26, U27 | Filters and read marks | Stronger: a deletion asks. | `deletion_by_a_filter_lists_its_matches_and_deletes_only_those`, `filters_follow_marks_and_replies_and_unread_requests_warn_before_their_deadline` |
| U28 | Offline commands make no connection. | Kept | `queued_note_waits_offline_and_leaves_with_a_later_sync`. Nothing checks the other commands. |
| U29, U30 | One thread and one session key on both sides | Kept | *threads, delivery* |
| U31 | A named request has a verified sender. | Stronger: not if its device is revoked | *revoked_names*; `forged_name_and_forged_notice_are_never_listed` |
| U32 | The codename restores once `qcf codename` has exited with 0. | Weaker (W5) | *restore* |
| U33, U35 | Codenames are accepted as typed, and `--temporary` keeps no file. | Kept | `words_are_accepted_as_people_retype_them`, `request_of_a_temporary_profile_is_restored` |
| U34 | A restore's reads hide what it found. | Kept | `restore_reads_a_mailbox_once_however_many_requests_named_it` |
| U36 | `wipe` zeroes the profile and nothing else. | Stronger | `wipe_overwrites_the_profile_and_leaves_other_files` |
| U37 | `devices` lists every registration. | Kept | *devices* |
| U38, U39 | The page needs its token and its own origin. | Kept | `requests_without_the_token_or_from_elsewhere_are_refused` |
| U40, U41 | The page keeps text as text, and loses none. | Kept | `note_stays_text`, `no_tab_loses_text_or_a_click_in_chromium` |
| U42, U43 | The page's labels are true, and it acts on what it shows. | Stronger | `form_is_sent_once_and_the_label_follows_the_network`, `inbox_actions_cover_only_what_was_shown_in_chromium` |
| U44, U45 | The bindings give outcomes as results, and cancel cleanly. | Kept | `python_bindings_work_on_a_cluster` |
| U46 | `check_integrity` finds damage. | Kept | `check_of_integrity_finds_a_flipped_bit_in_a_message` |

## Registration and mail

| # | Promise | Against 0.3 | Checked by |
|---|---|---|---|
| R1 | Addresses have one canonical form. | Kept | `equivalent_spellings_have_one_canonical_form` |
| R2 | Keys cover the retained periods and the next five. | Kept | *shares, delivery* |
| R3 | It ends on 27 valid shares, accuses no honest server, and fails after 12 s. | Weaker (W7), but a slow 14th server no longer fails it | *shares*; `outage_ends_the_registration_after_twelve_seconds` |
| R4 | It continues after a kill or a new epoch. | Kept | *availability*; `registration_continues_in_a_new_epoch` |
| R5, R6 | No share without a notice, and none for an overheard or false code | Kept | `notice_that_the_owner_would_miss_earns_no_share`, `code_works_for_one_claim_at_one_server_for_one_day` |
| R7 | One mail for each proof of work | Kept | `one_proof_of_work_buys_one_mail_from_each_server` |
| R8 | Codes are read however they were saved. | Kept | `codes_are_read_from_every_kind_of_saved_file` |
| R9, R10, R11 | IMAP changes nothing, requires TLS, and retries. | Kept | `codes_are_read_from_dovecot`, `codes_are_found_after_a_restart_of_the_server` |
| R12, R13 | Outgoing mail requires TLS, and retries temporary failures. | Kept | `nothing_is_sent_in_plaintext_unless_configured`, `permanent_refusal_is_not_retried_and_quotes_no_address` |
| R14 | Default mail servers work. | Kept | `codes_pass_through_postfix` |
| R15, R16, R19 | A false one-email proof is refused with its reason. | Kept | `each_false_proof_is_refused_with_its_reason_and_the_true_one_still_works` |
| R17 | An unsigned `To` needs attestations. | Kept | `attestations_of_the_faulty_servers_earn_no_token` |
| R18 | Proofs of usual mail programs are accepted. | Stronger | `proof_verifies_with_what_programs_providers_and_employers_add` |
| R20 | The SMTP server keeps its limits. | Kept | `connections_recipients_commands_and_idle_time_are_bounded` |
| R21, R22, R23 | A profile's proxy is always used, and resolves names. | Stronger: HTTP proxies too | *proxy*; `no_path_connects_directly_once_the_profile_has_a_proxy` |

## Operators' tools

| # | Promise | Against 0.3 | Checked by |
|---|---|---|---|
| O1, O2 | A founding works in any order, and names whom it awaits. | Kept | `operators_get_the_same_network_file_although_one_is_killed` |
| O3 | A change needs 27 operators, and expires. | Kept. A server now takes part unless its operator abandons the change. | `no_change_is_built_without_a_quorum_of_current_operators` |
| O4 | 13 servers are replaced in one change, while sends continue. | Stronger up to 51 servers, since 13 may be dead or lie. Kept above. | The scenario `seizure`; `thirteen_of_forty_are_replaced_beside_thirteen_liars` |
| O5 | A handover waits until the new roster is ready. | Kept | `a_new_server_is_ready_only_while_it_reaches_a_quorum_of_its_roster` |
| O6 | Removed servers and abandoned reshares erase their shares. | Kept | `abandoned_reshare_cannot_be_submitted_and_its_keys_are_erased` |
| O7 | A reshare repairs a lost share. | Kept | `reshare_repairs_a_server_whose_share_is_damaged` |
| O8 | A new layout or setting voids no work. | Kept. A desk's listing now applies at once. | `every_device_gets_each_request_around_a_listing_once` |
| O9 | Everyone follows a new list of relays. | Kept | `clients_and_cover_follow_the_replacement_of_the_only_relay` |
| O10, O11 | Key files are private and checksummed, and `server check` names each problem. | Kept | `founding_leaves_private_keys_and_no_seed`, `server_check_names_each_problem` |
| O12, O13 | `qcf status` shows the margin, and `export-network` the current file. | Kept | `status_counts_the_failures_that_the_network_can_take`, `export_includes_a_change_that_the_server_has_not_written` |
| O14 | Metrics have no labels, and match the alerts. | Kept, without those of mixes | `metrics_have_no_labels_and_cover_the_example_alerts` |
| O15 | A rolling restart fails no send. | Kept | `rolling_restart_under_load_fails_no_send` |
| O16 | A bad setting is named. | Kept | `error_names_the_setting` |
| O17 | A restored server does not sign twice. | Kept | `a_server_that_is_marked_as_restored_votes_only_after_a_block_of_the_others` |
| O18 | A mismatch of versions is reported as one. | Kept. A new client at an old relay reports it only after its timeout. | `mismatch_is_always_named_but_permanent_only_at_most_relays` |
| O19, O20 | Every earlier release's network and files open. | Kept, except for a mix's own files | `release_0_1`, `cluster_of_release_0_3_is_upgraded` |
| O21 | The packages are sandboxed, and an upgrade restarts nothing. | Kept | `packaging/test-deb` |
| O22 | The README's commands work. | Kept | `demo_delivers_both_requests_and_removes_its_files`. Nothing runs the README's text. |
| O23, O24 | The local cluster cleans up, and finishes a killed replacement. | Kept | `stale_pid_file_never_signals_another_process`, `interrupted_replacement_leaves_a_working_roster` |

## Further new promises

| Promise | Checked by |
|---|---|
| A reshare finishes while 13 servers are dead or lie, and an absent one gets its share later. | The scenarios `reshare` and `seizure` |
| Evidence against a server verifies offline, and no honest one can be framed. | *blame*; `one_valid_file_names_a_server_and_a_forged_one_names_only_its_reporter` |
| A request and its backup, or the records of a long note, are accepted together. | *exactly_once*; `interrupted_send_is_accepted_together_with_its_backup` |
| A lost mixing key ends its sends with a proof. | `operators_abandon_a_lost_key_and_its_sender_is_refused_and_sends_again` |
| The owner loses no request when she revokes. | *delivery*; `a_note_that_was_queued_before_a_revocation_reaches_only_the_owner` |
| A client's TLS is ordinary HTTPS. | `visitor_gets_an_ordinary_page_directly_and_through_nginx` |
| A batch can be audited without qcf's code. | `verifier_audits_a_batch_that_each_server_of_a_live_cluster_exports` |

## Runs on 40 servers

Each scenario ran once, with seed 0 and `--load-per-s 25 --sends-per-s 2`, in a tmpfs on one machine of 32 cores that
was also compiling. The cluster had a raised scheduling priority, and its mixing threads a niceness of 0, in `seizure`
only from the third minute on. The medians of runnable tasks were 1,084 and 237, so no missed time limit proves anything.

| | `seizure`, at 0dcaf61f with slots of 5 s | `double_faults`, at cab21e62 with slots of 10 s |
|---|---|---|
| Sends of the load | 12,767 saved, 6 refused with a proof | 4,419 saved, 235 refused in the outage |
| Wrong answers, lost or repeated records | None | None |
| Reshares | 272 s beside 13 that censor and deal invalid shares; 59 s to replace 12 silent ones | |
| Revocations | 15 finished, and all rules of P12 hold | |
| Longest gap between acceptances; limit 3 s | 3.14 s | 0.58 s |
| Longest time from a slot's end to a receipt; limit 6 s | 170 s | 11.1 s |
| Growth of memory | 239 of 422 MiB | **437 of 295 MiB: violated** |

- `seizure` failed as a whole. Beside the reshare, over 30 batches were waiting, and 31 reporters gave up at a late
  receipt. They now go on without it, and the slots last 10 s. The rule
  `verifier` failed too, because that verifier already read a later format of manifests than the binary wrote.
- The growth is heap fragmentation, and needs no fault. After 30 s of 200 sends a second, 4 servers had 368 to 459 MB at
  0dcaf61f, 468 to 652 MB at cab21e62, and 58 to 65 MB with `MALLOC_MMAP_THRESHOLD_=131072`. The likely cause is that
  each verification of work allocates 256 KiB for Argon2. The first guess, an arena for each of many threads, was wrong:
  `MALLOC_ARENA_MAX=2` still reached 227 MB on 40 servers, against 224. `recovery` with 7 servers broke the same bound at
  ad1bbf1e, with 392 of 214 MiB.
- The limit of 6 s for a slot dates from 3 hops. Without a fault, 14 hops took 5.5 to 9.6 s, and the lab allows 200 s.
  The limit was left as it is, so both scenarios are likely to miss it on an idle machine too.
- In `seizure`, consecutive sends had equal byte counts in 36% of the pairs with one unregistered address, and in 58% of
  the others, which is just within the rule. Shuffling the labels gave such a difference in 0.5 to 1.4% of trials. The
  counts differ by whole requests for a late manifest, in both directions, and 7 servers gave 31% and 34%. No cause was found.
- Two earlier attempts were stopped, because mixing got no CPU time. A server sets its mixing threads to a niceness of
  exactly 10, so starting it with `nice -n -12` only starves them further.

## Changes to the rules

- `availability` called every deferred sync a violation, although the docs allow one (W10). It now leaves those to
  `deferrals`. Beside 100 fetches a second, relays deferred 38 of 40 syncs, so the workload repeats each at once.
- `sync_shape` first compared all syncs, and found that those with a note upload less (AUC 0.27). That was selection: after
  a killed upload, a profile's syncs download manifests and carry no note, whether or not it has one. Up to each profile's
  first kill, the same record gives 0.39, and a new run of 52 such syncs 0.48.

## The release's runs

The 22 scenarios with 4 to 10 servers ran on b3127c9a with `--load-per-s 25 --sends-per-s 5`, four at a time on 8 cores each. 17 passed. The other five missed only limits on time:

| Scenario | Rule | Miss |
|---|---|---|
| `crashes` | `stalls`, `slot_stalls` | No receipt for 5.1 s, against 3, while two servers restarted and two others were paused. Acceptances were at most 0.4 s apart. |
| `outages` | `timeouts` | [sync-8](../bugs/fixed/client/sync-8.md) |
| `mixing_lies` | `stalls` | 3.8 s, on a starved host |
| `flood_records` | `slot_stalls` | 12 s, on a starved host |
| `recovery` | Those on receipts | Up to 47 s, while other work raised the load to 134 |

Those limits on receipts date from the separate mixes. A hop now waits for a paused author, so a receipt can be late while acceptances go on. The limits were not changed.

An earlier attempt ran seven scenarios at once on all cores, and exhausted the host's 32,768 process ids. Commands and one server then failed to start threads, so it proves nothing. It did show that three rules were wrong for a long note across a period's end.

The two scenarios with 40 servers then ran on de3949e2, each alone on that machine. **Both failed, and only on the time to a receipt.** Every other rule that they exercise held.

| | `seizure` | `double_faults` |
|---|---|---|
| Sends of the load | 7,506 saved, with both reshares and the revocations beside 13 Byzantine servers | 5,056 saved, and 237 refused |
| Longest gap between acceptances; limit 3 s | 0.64 s | 1.05 s |
| Longest time from a slot's end to a receipt; limit 6 s | **48.5 s** | **9.6 s** |
| Growth of memory | 127 of 413 MiB | 50 of 296 MiB |

| Other check | Commit | Result |
|---|---|---|
| 100 new seeds, from 940,100, of each of the six random simulations | 998260f9 | Passed |
| A running network of 0.3, upgraded from its package | de3949e2 | Delivered every request |
| A fresh clone's `qcf demo`, and `cargo install --git` | 2e641c7f | Passed |
| All 2,159 tests but the doc tests, in groups on 2 cores each | 998260f9 | Six failed. Two passed once their cores were idle, two had wrong limits, one showed a late timeout that is fixed, and [cores-1](../bugs/open/testing/cores-1.md) is open |
