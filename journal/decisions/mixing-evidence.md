# Who sent an invalid proof, and auditing a live batch

## Blame

An invalid proof was only logged, and the log line could be wrong: a hop whose proof had another digest than the signed one counted as invalid, and shares had no signature at all. The peer
connection authenticates them, but convinces nobody else. So shares, check shares and plaintexts are now signed, for one signature and one pairing check each.

A claim names the key set, since a share that is valid under one is invalid under the next. A check share's claim covers its statement, or a combiner could present it with another.

An attester cannot tell wrong plaintexts, because that takes 14 check shares. It keeps the signed digest, and compares it with the slice that a block takes.

| How `qcf status` learns of it | Problem |
|---|---|
| It verifies the evidence | 45 MB for a hop, and the input rows |
| It prints each server's word | One liar frames anyone |
| **It names a server that f + 1 report, and otherwise only the reporters** | Invalid shares are seen by one combiner each, so confirming them takes many slices |

Not blamed: a signed dealing whose proofs fail, which no block takes; a signed hop of another input; and signed bytes that do not decode.

### Keeping the evidence

The findings were later made into files that verify offline, and double votes were added.

| Question | Options | Choice |
|---|---|---|
| A hop's signature names its key only by number, and a complaint needs the DKG's receivers | Sign the key's digest too, which changes the hop, the verifier and the vectors, and does not help complaints; or attach the certified control state | The state. One type serves hops and both kinds of dealing. |
| One combiner sees an invalid share | Gossip the evidence, so that f + 1 report it; or let `qcf status` download and verify it | The download. It adds no peer message for liars to abuse, and a forged file names only its reporter. |
| A race makes a file that does not verify, as after a repair of the key | Trust the finding; or verify before writing | Verify, once for each peer and kind |

## Export

| Option | Problem |
|---|---|
| Each operator exports what her server attested, and a tool merges it | A batch needs the files of many operators |
| A server records the next batch on request | It costs nothing otherwise, but cannot look at a batch after a suspicion |
| An endpoint beside `/status` | Any local user could make the server download 630 MB |
| **Attesters keep a bounded cache, and one server gathers from it on a request in its data directory** | Each attester writes a hop twice, the second time without a sync |

Share lists are 14 times the size of the plaintexts, and prove nothing that the check shares do not. So they are not kept. Neither are the dealings.

## The attacks of the design review, and their tests

| Attack | Tests |
|---|---|
| One server performs all hops | `an_author_commits_one_hop_of_a_batch_at_most`; `no_honest_server_attests_an_invalid_hop`; the violations `HopUnderOtherName`, `HopWithAttestationAsAuthorship` and `HopAttestedForOtherAuthor` |
| Reused randomizers | `two_hops_of_one_author_do_not_reveal_its_permutation` |
| A replayed slice certificate; unverified shares | `the_certificate_of_a_slice_counts_once_and_for_no_other_slice`; `one_faulty_attester_cannot_choose_its_share_to_reach_z`; `a_combiner_gets_shares_only_of_the_last_output_and_commits_no_invented_plaintexts` |
| A record under another expiry | `named_request_cannot_be_posted_again_under_another_expiry`; `SliceWithOtherExpiry`; `a_record_in_a_second_envelope_is_not_appended_again` |
| A stuck batch: its output is lost | `a_batch_whose_output_is_damaged_everywhere_starts_again`; `batch_that_restarts_delivers_the_same_records_and_another_batch_has_other_cover`; `a_wiped_server_copies_the_envelopes_and_mixes_them_and_refuses_their_work`; `a_batch_finishes_without_f_servers_from_any_stage_on` |
| Few holders of a key | `every_honest_server_gets_shares_of_the_first_key_beside_faulty_dealers`; `a_key_is_generated_without_f_servers_and_after_a_power_loss_at_every_step` |
| A long outage deletes the log | `an_outage_of_three_months_loses_no_request` |
| Lost shares; liars that block their removal | These belong to the change of the roster and the abandonment of a batch, and are tested with those |
| A delivered send is called refused | `a_copy_with_other_work_gives_the_sender_her_acceptance_and_one_delivery`; `the_word_of_all_servers_does_not_make_a_delivered_send_refused` |
| A copied ephemeral key; too few coefficients | `dealer_cannot_copy_an_ephemeral_point_to_have_complaints_open_its_shares`; `dealing_with_valid_proofs_needs_exact_counts_and_valid_encodings` |
| An old receiver key; a changed announcement | `receiver_key_is_valid_for_only_one_dkg_and_server`; `a_new_key_applies_after_the_open_slots_and_old_shares_and_envelopes_are_deleted` |
| Wrong vector lengths | `other_row_counts_are_refused`; `byte_strings_decode_only_at_the_size_of_a_row_count` |
| A transcript without the cover, batch, hop or author | `first_input_digest_covers_the_envelopes_and_the_cover`; `proof_is_valid_for_only_one_author_hop_batch_and_key` |
| The decoding of U | `sign_bit_negates_the_point`; `point_that_the_cofactor_cancels_decodes_to_the_generator`; `extreme_plaintexts_are_delivered_as_valid_records` |
| No cap on timeouts and authors | `the_timeout_follows_the_median_hop_within_its_limits`; `three_servers_work_at_most_and_a_penalized_one_gets_a_turn_in_the_second_round` |
