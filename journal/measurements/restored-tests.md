# Tests that were weakened, ignored or deleted

A model compared each test of this list with its earlier version. *Seen failing* means against a deliberate local change.
*Earlier* means that the test was already restored at 16bdc803, which was checked by reading.

## Restored

| Subject | Test | Seen failing |
|---|---|---|
| Old and new shares do not combine, 26 do not suffice, each share changes | `replacing_13_of_40_keeps_the_master_key_and_makes_old_shares_useless`, now in qcf-crypto. The simulation checks the servers' own shares and the threshold | With a lower degree, though already when a share is opened |
| One share below a new threshold | `only_a_threshold_of_shares_of_one_sharing_yields_the_secret` | Earlier |
| f lost shares, and f + 1 | `a_reshare_repairs_f_lost_shares` (earlier), `no_reshare_repairs_more_than_f_lost_shares`, `a_reshare_that_lacks_more_than_f_dealings_names_their_servers` | No |
| A change file with a `result` | `change_file_with_the_result_of_a_ceremony_of_release_0_3_is_submitted` | Earlier |
| The key directory's lock | `consent_and_keys_change_only_with_the_lock_of_the_key_directory`, for seven calls | Without the lock |
| The two simulations of 40 servers | No longer ignored; see below | No |
| Replay with Byzantine servers | No longer ignored | Earlier |
| The response of 1,024 transactions | `a_response_with_the_most_transactions_costs_at_most_2_ms` | No |
| The cost of invalid work | An equality again, which includes the digests of the proof cache | No |
| The kind of proof in a fixture's receipt | `load_proof` checks it for each release | No |
| Exit code 4 without a receipt | `waiting_send_that_is_accepted_and_gets_no_receipt_exits_with_4` | Earlier |
| The mark of `repeat_upload` | `interrupted_upload_is_repeated_while_a_commit_holds_the_profile` | Earlier |
| The calls of a send before the upgrade | Counted again. They are 2, not 1, since the one request is hedged | With 1 |
| The receipt of a note that was queued before a revocation | Collected again | No |
| The lag of a starved server | Over 2 ms again. It is 4.0 and 4.8 ms, so shedding still does not start | No |
| Decrypting ahead | `decrypting_ahead_prevents_a_backlog_on_slow_links`. At a round trip of 200 ms, 2 batches wait at most. At 300 ms, 4 wait despite it | Without it |
| `has_warning` | The random mailbox's warning excuses no request that has a mailbox of its own | With the earlier rule |
| `check_prefixes` | It covers the random mailbox, and the reply mailboxes of a revoked or expired device. Such a device tries no record of its own mailbox | With the earlier rule |
| Two sends of the scenario `revocation` | They need their receipts again. Only `seizure` takes an acceptance. The scenario was not run to its end | No |
| A rule for P11 | `sync_shape`, and a line in `NOT_COVERED` | Earlier |
| A faulty dealer's valid dealing in a block | The test of `DealerFault::ALL` asserts it for `WithheldReadiness` and `FalseReadiness` | Earlier |

## Subject gone

| Test | Why |
|---|---|
| `print_costs_for_40_members` | It is the benchmark `reshare_costs` |
| Four tests of consent in `join` | No operator joins a reshare. The simulation tests abandoning one |
| `replacement_succeeds_after_one_that_was_killed_during_its_reshare` | The ledger runs a reshare, so killing its command no longer ends it |
| `a_compact_block_holds_the_quotas_of_any_roster` | A block takes 128 records by design, which the builder's tests check |
| The tests of the separate mixes | The mixes are deleted. They were not read again |
| 27 tests of the vote journal | The format was replaced. Compared by name only, each fault has a successor, except the limit on descriptors for a file of each view |
| A sync without a due mailbox | Every sync reads one. Other tests check `get_next_sync_ms` |

## Still looser

| Test | Why |
|---|---|
| A saved request whose backup has no receipt exits with 4 | Only a unit test. Both are one submission, so the real program would need a fault between two of its envelopes |
| A deferred sync exits with 5, and the promise check repeats it | That is documented, and the load now causes it. `deferrals` forbids it without a load or twice in a row, and the repeat must succeed |
| The deadlines in `links.rs`, and the rule `timeouts` | The product now waits 2 minutes for a receipt |
| 10 or 18 verifications after invalid work, not 2; `PendingRecords` at 80 ms, not 30 | The product verifies 8 records at a time on two workers |
| `upload_starts_at_the_same_time_after_a_short_and_a_long_commit` | The work runs on a real thread, so counting it would make a timed test |
| `false_shares_and_plaintexts_are_not_appended` | Without held slices, whether an honest server asks each liar is chance |
| Two tests wait for the relay or the first key | Nothing promises either at the start |
| The lab's tests run alone | Their time limits prove nothing beside other load |
| The privacy audit's changed questions | Not examined |

## The simulations of 40 servers

These are CPU times with the test profile, on an overloaded machine of 8 cores.

| Test | Result |
|---|---|
| `a_batch_finishes_without_thirteen_of_forty_servers_from_any_stage_on` | 30 of its 64 seeds ran, which cover all 16 stages, and each passed in 42 to 83 s. So all take about 64 minutes. By default it now runs 16 of them, which give each stage one of the four faults |
| `thirteen_of_forty_are_replaced_beside_thirteen_liars` | It passed in 21 minutes, on one thread and with 1.5 GB. Each member verifies the dealings by itself |

## Fuzzing the executor

The target `executor` alters 17 kinds of transaction and change. Its run in the tests takes 15 s of CPU time. It finds [core-201](../bugs/fixed/server/core-201.md)
without its fix, and a panic without the check of a reshare's member count. A longer run found [scope-1](../bugs/fixed/server/scope-1.md), and 200,000 random inputs
then found nothing. It has not run under libFuzzer.
