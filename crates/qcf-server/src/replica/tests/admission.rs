//! What is dropped before it is decoded, who is blocked, and where a budget ends the work.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use qcf_consensus::{BLOCK_DURATION, Channel, Inbound};
use qcf_crypto::{ed25519::PublicKey, meter, work::Work};
use qcf_protocol::{
    Address, Block, Body, CompactTransition, Parameters, RecordGroup, ServerIndex, Submission,
    constants::MAX_GROUP_RECORD_COUNT, pass::get_block_quota,
};

use super::Harness;
use crate::replica::{
    WorkClass,
    consensus::{assembler::LOOKAHEAD_VIEW_COUNT, candidate::Candidate, voter::PROOF_CHECK_SIZE},
    peers::{
        admission::{Admission, Item},
        costs,
        messages::*,
        responder::list_payloads,
    },
    testing::{Fixture, INVALID_WORK},
    time::to_ms,
};

/// More than admission costs, and less than decoding any message of these tests.
const ADMISSION_COST: Duration = Duration::from_micros(20);

fn create_costly_parameters(fixture: &Fixture) -> Parameters {
    let intake_addresses = vec![Address::parse("a@b.c").unwrap(); 20_000];
    Parameters { intake_addresses, ..fixture.get_parameters() }
}

/// Returns a change that is decoded and then ignored, without proving a fault.
fn encode_costly_change(fixture: &Fixture) -> Bytes {
    let mut change = fixture.create_change(create_costly_parameters(fixture), Some(u64::MAX));
    change.proposal.epoch = 1000;
    encode_message(&PendingMessage { change: Some(change), ..PendingMessage::default() })
}

/// Returns a response with a forged transition.
fn encode_costly_status(fixture: &Fixture, id: u64) -> Bytes {
    let mut config = fixture.test.network.get_config().clone();
    config.parameters = create_costly_parameters(fixture);
    let checkpoint = fixture.test.certify(fixture.build_branch(1)[0].block.header.clone());
    let transition =
        Some(CompactTransition::new(checkpoint, fixture.test.network.get_config(), &config));
    let status = PeerStatus {
        stalled_height: None,
        epoch: 0,
        wall_clock_ms: 0,
        checkpoint: None,
        transition,
        held_votes: Vec::new(),
    };
    encode_message(&RecoveryMessage::Response(id, Some(QueryResponse::Status(Box::new(status)))))
}

fn encode_groups(groups: Vec<Arc<RecordGroup>>) -> Bytes {
    encode_message(&PendingMessage { groups, ..PendingMessage::default() })
}

fn encode_records(submissions: Vec<Submission>) -> Bytes {
    encode_message(&PendingMessage { submissions, ..PendingMessage::default() })
}

#[test]
fn a_response_is_decoded_only_once_and_from_the_peer_that_was_asked_for_its_kind() {
    Harness::run(Fixture::new(4), async |harness| {
        let status_id = harness.send_query(1, Query::Status { epoch: 0 });
        let summary_id = harness.send_query(1, Query::Summary);
        let refused_id = harness.send_query(1, Query::Status { epoch: 0 });
        let refusal = encode_message(&RecoveryMessage::Response(refused_id, None));
        harness.receive_message(1, Channel::Recovery, refusal).await;
        for (peer, id) in [(1, refused_id + 1), (2, status_id), (1, summary_id), (1, refused_id)] {
            let bytes = encode_costly_status(&harness.fixture, id);
            let cost = harness.receive_message(peer, Channel::Recovery, bytes).await;
            assert_eq!(cost.get_total(), Duration::ZERO, "peer {peer}");
        }
        let bytes = encode_costly_status(&harness.fixture, status_id);
        let cost = harness.receive_message(1, Channel::Recovery, bytes).await;
        assert!(cost.on_workers > 100 * cost.on_loop, "{cost:?}");
        assert_eq!([1, 2].map(|peer| harness.is_blocked(peer)), [true, false]);
    });
}

#[test]
fn a_proposal_is_decoded_only_once_and_from_the_leader_of_a_nearby_view() {
    Harness::run(Fixture::new(4), async |harness| {
        let mut views = (1..).filter(|&view| harness.get_leader(view) != 0);
        let (view, distant_view) =
            (views.next().unwrap(), views.find(|&view| view > 1 + LOOKAHEAD_VIEW_COUNT).unwrap());
        let (leader, distant_leader) = (harness.get_leader(view), harness.get_leader(distant_view));
        let submissions = harness.fixture.create_submissions(200);
        let cases = [
            (view, leader % 3 + 1, false),
            (distant_view, distant_leader, false),
            (view, leader, true),
            (view, leader, false),
        ];
        for (view, peer, expected) in cases {
            let executed = harness.fixture.build_block(
                harness.fixture.chain.get_committed(),
                view,
                submissions.clone(),
            );
            let bytes = encode_message(&ProposalMessage::Whole(executed.block.clone()));
            let cost = harness.receive_message(peer, Channel::Proposals, bytes).await;
            assert_eq!(
                cost.get_total() > ADMISSION_COST,
                expected,
                "view {view}, peer {peer}: {cost:?}"
            );
        }
    });
}

#[test]
fn a_replaced_server_may_only_ask_for_the_status() {
    Harness::run(Fixture::new(4), async |harness| {
        let replaced_server = PublicKey([1; 32]);
        harness.replica.admission.set_peers(&harness.fixture.epoch, &[], &[replaced_server]);
        for (query, response_count) in [(Query::Summary, 0), (Query::Status { epoch: 0 }, 1)] {
            let message = encode_message(&RecoveryMessage::Query(0, query));
            harness.receive_messages(replaced_server, Channel::Recovery, vec![message]).await;
            assert_eq!(harness.sender.messages.lock().len(), response_count);
        }
    });
}

#[test]
fn an_unknown_server_is_ignored_and_a_guest_may_only_query() {
    Harness::run(Fixture::new(4), async |harness| {
        let (guest, unknown_server) = (PublicKey([1; 32]), PublicKey([2; 32]));
        harness.replica.admission.set_peers(&harness.fixture.epoch, &[guest], &[]);
        let query = encode_message(&RecoveryMessage::Query(0, Query::Status { epoch: 0 }));
        for sender in [guest, unknown_server] {
            let change = encode_costly_change(&harness.fixture);
            let cost = harness.receive_messages(sender, Channel::Pending, vec![change]).await;
            assert_eq!(cost.get_total(), Duration::ZERO);
            harness.receive_messages(sender, Channel::Recovery, vec![query.clone()]).await;
        }
        let recipients: Vec<_> =
            harness.sender.messages.lock().iter().map(|(_, key, _)| *key).collect();
        assert_eq!(recipients, [guest]);
    });
}

#[test]
fn a_message_that_no_honest_server_sends_blocks_its_sender_for_a_while() {
    Harness::run(Fixture::new(7), async |harness| {
        let fixture = &mut harness.fixture;
        let mut forged_change = fixture.create_change(fixture.get_parameters(), Some(u64::MAX));
        forged_change.proposal.expiry_ms = Some(1);
        let mut forged_checkpoint =
            fixture.test.certify(fixture.build_branch(1)[0].block.header.clone());
        forged_checkpoint.certificate.view += 1;
        let messages = [
            (Channel::Recovery, encode_message(&u8::MAX)),
            (Channel::Votes, vec![0; 1000].into()),
            (
                Channel::Pending,
                encode_records(fixture.create_submissions(MAX_PENDING_RECORD_COUNT + 1)),
            ),
            (
                Channel::Pending,
                encode_message(&PendingMessage {
                    change: Some(forged_change),
                    ..Default::default()
                }),
            ),
            (
                Channel::Recovery,
                encode_message(&RecoveryMessage::EpochEnd(Box::new(forged_checkpoint))),
            ),
        ];
        let records = encode_records(fixture.create_submissions(1));
        for (peer, (channel, bytes)) in (1..).zip(messages) {
            harness.receive_message(peer, channel, bytes).await;
            assert!(harness.is_blocked(peer), "peer {peer}");
            let cost = harness.receive_message(peer, Channel::Pending, records.clone()).await;
            assert_eq!(cost.get_total(), Duration::ZERO, "peer {peer}");
        }
        harness.receive_message(6, Channel::Recovery, vec![u8::MAX; 100].into()).await;
        assert!(!harness.is_blocked(6), "a message of another version is no violation");

        harness.replica.time.now_ms += to_ms(BLOCK_DURATION);
        harness.receive_message(1, Channel::Pending, records).await;
        assert_eq!(harness.replica.pending.mempool.count_records(), 1);
    });
}

#[test]
fn a_response_holds_a_change_only_in_its_first_block() {
    let fixture = Fixture::new(4);
    let (last, ordinary) = (
        fixture.build_last_block(fixture.get_parameters()).block.clone(),
        fixture.build_branch(1)[0].block.clone(),
    );
    let is_decoded = |blocks: [&Arc<Block>; 2]| {
        let response = QueryResponse::Blocks(blocks.map(Arc::clone).into());
        decode_message::<QueryResponse>(&encode_message(&response)).is_some()
    };
    assert!(is_decoded([&last, &ordinary]));
    assert!(!is_decoded([&ordinary, &last]));
    let mut parameters = create_costly_parameters(&fixture);
    parameters.intake_addresses.extend_from_within(..);
    let body = Body { change: Some(fixture.create_change(parameters, Some(0))), ..Body::default() };
    assert!(!is_decoded([&Arc::new(Block { header: last.header.clone(), body }), &ordinary]));
}

#[test]
fn invalid_work_ends_the_verification_and_the_gossip_of_its_sender_but_not_its_votes() {
    Harness::run(Fixture::new(4), async |harness| {
        let mut submissions = harness.fixture.create_submissions(100);
        submissions[2].work = Some(INVALID_WORK);
        // Refusing this work costs only the digest under which every verdict is cached.
        let (mut invalid, network) =
            (Candidate::new(submissions[2].clone()), &harness.fixture.epoch.network);
        let (_, digest_cost) =
            meter::measure(|| invalid.verify_proof(network, &Default::default()));
        let cost = harness.receive_message(1, Channel::Pending, encode_records(submissions)).await;
        // The work class's other worker verifies one job meanwhile, or two if its first ends sooner.
        let expected_count = harness.replica.pending.mempool.count_records();
        assert!([2 + PROOF_CHECK_SIZE, 2 + 2 * PROOF_CHECK_SIZE].contains(&expected_count));
        let expected_cost =
            (Work::VERIFICATION_COST + digest_cost) * expected_count as u32 + digest_cost;
        assert_eq!(cost.on_workers.as_micros(), expected_cost.as_micros());
        let change = encode_costly_change(&harness.fixture);
        assert_eq!(
            harness.receive_message(1, Channel::Pending, change).await.get_total(),
            Duration::ZERO
        );
        assert!(!harness.is_blocked(1));
    });
}

#[test]
fn a_flood_stops_at_its_senders_budget_and_leaves_that_of_another_peer() {
    Harness::run(Fixture::new(4), async |harness| {
        let (change, limits) =
            (encode_costly_change(&harness.fixture), WorkClass::GossipChecks.get_limits());
        let single_cost =
            harness.receive_message(1, Channel::Pending, change.clone()).await.get_total();
        let mut flood_cost = single_cost;
        for _ in 0..100 {
            flood_cost +=
                harness.receive_message(1, Channel::Pending, change.clone()).await.get_total();
        }
        assert!(flood_cost < limits.burst.unwrap() + single_cost, "{flood_cost:?}");
        assert!(harness.replica.admission.get_queued_size() <= limits.max_size);

        let records = encode_records(harness.fixture.create_submissions(10));
        harness.receive_message(2, Channel::Pending, records).await;
        assert_eq!(harness.replica.pending.mempool.count_records(), 10);
    });
}

#[test]
fn a_forged_pass_ends_the_gossip_of_its_sender() {
    Harness::run(Fixture::new(4), async |harness| {
        let mut groups = harness.fixture.create_groups(0, 300);
        Arc::make_mut(&mut groups[1]).pass = groups[0].pass;
        harness.receive_message(1, Channel::Pending, encode_groups(groups.clone())).await;
        for (peer, expected_count) in [(1, 128), (2, 128 + 44)] {
            harness
                .receive_message(peer, Channel::Pending, encode_groups(groups[2..].to_vec()))
                .await;
            assert_eq!(harness.replica.pending.mempool.count_records(), expected_count);
        }
        assert!(!harness.is_blocked(1));
    });
}

#[test]
fn work_that_a_client_repeats_or_that_a_peer_has_gossiped_is_verified_once() {
    Harness::run(Fixture::new(4), async |harness| {
        let executed = harness.fixture.build_branch(1).remove(0);
        harness.commit_block(&executed).await;
        harness.replica.status_sender.send_modify(|status| status.is_serving = true);
        let submissions = harness.fixture.create_submissions(2);
        let message =
            PendingMessage { submissions: submissions[..1].to_vec(), ..Default::default() };
        harness.receive_message(1, Channel::Pending, encode_message(&message)).await;
        let is_verified = |submission: &Submission| {
            let submit = harness.replica.handle.submit_record(submission.clone());
            let (result, cost) = meter::measure(|| futures::FutureExt::now_or_never(submit));
            (result.map(|it| it.map(drop)), cost >= Work::VERIFICATION_COST)
        };
        let results = [0, 1, 1].map(|index| is_verified(&submissions[index]));
        assert_eq!(results, [(None, false), (None, true), (None, false)]);
        let unpaid = Submission { work: Some(INVALID_WORK), ..submissions[0].clone() };
        assert_eq!(is_verified(&unpaid).0, Some(Err(qcf_protocol::Rejection::Invalid)));
    });
}

/// No cost is refunded, so the fixed budgets must cover what blocks take of an honest server.
#[test]
fn the_quota_of_a_server_costs_less_than_its_part_of_the_gossip_budget() {
    const BLOCK_COUNT_PER_S: u32 = 7;
    Harness::run(Fixture::new(40), async |harness| {
        let groups = harness.fixture.create_groups(0, get_block_quota(40) * MAX_GROUP_RECORD_COUNT);
        let bytes = encode_groups(groups);
        let transport_cost = costs::get_transport_cost(bytes.len());
        let cost =
            harness.receive_message(1, Channel::Pending, bytes).await.get_total() + transport_cost;
        assert!(!harness.replica.pending.is_empty());
        assert!(
            cost * BLOCK_COUNT_PER_S < WorkClass::Gossip.get_limits().cpu_time_per_s / 40,
            "{cost:?}"
        );
    });
}

#[test]
fn a_query_that_repeats_the_index_of_a_group_is_refused() {
    let mut fixture = Fixture::new(4);
    let body = Body { groups: fixture.create_groups(0, 300), ..Body::default() };
    let executed = fixture.build_block_with_body(fixture.chain.get_committed(), 1, body);
    fixture.chain.insert_executed(executed.clone());
    let is_answered = |indexes: [u32; 2]| {
        list_payloads(&fixture.chain, &executed.ledger.digest, &indexes).is_some()
    };
    assert_eq!([[0, 2], [0, 0], [0, 3]].map(is_answered), [true, false, false]);
}

#[test]
fn a_peer_that_has_used_up_its_response_budget_is_refused() {
    Harness::run(Fixture::new(40), async |harness| {
        let submissions = harness.fixture.create_submissions(8192);
        let executed =
            harness.fixture.build_block(harness.fixture.chain.get_committed(), 1, submissions);
        harness.replica.chain.insert_executed(executed.clone());
        let query =
            Query::Blocks { digest: executed.ledger.digest, above_height: 0, known_block: None };
        let mut sent_size = 0;
        for id in 0..20 {
            harness.replica.time.now_ms += 1;
            harness
                .receive_message(
                    1,
                    Channel::Recovery,
                    encode_message(&RecoveryMessage::Query(id, query.clone())),
                )
                .await;
            sent_size += harness.sender.messages.lock().pop().unwrap().2.len();
        }
        // One block exceeds the burst of 2.4 MiB.
        assert!((2_800_000..3_000_000).contains(&sent_size), "{sent_size}");
    });
}

#[test]
fn a_record_behind_a_flood_moves_up_when_another_peer_gossips_it() {
    Harness::run(Fixture::new(4), async |harness| {
        let flood = harness.fixture.create_submissions(100);
        let repeated = flood[99].clone();
        harness.receive_message(1, Channel::Pending, encode_records(flood)).await;
        harness.receive_message(2, Channel::Pending, encode_records(vec![repeated.clone()])).await;
        assert_eq!(
            harness.replica.pending.mempool.list_entries().nth(1).unwrap().1.candidate.payload,
            repeated.into()
        );
    });
}

#[test]
fn a_peer_is_blocked_when_it_sends_useless_bytes_faster_than_an_honest_one_can() {
    Harness::run(Fixture::new(4), async |harness| {
        let unsolicited = encode_costly_status(&harness.fixture, 0);
        let gossip = encode_groups(
            harness.fixture.create_groups(0, MAX_PENDING_GROUP_COUNT * MAX_GROUP_RECORD_COUNT),
        );
        // Each round lasts 100 ms. Peer 1 sends 1.8 MB a second, and the others over 10.
        for _ in 0..300 {
            harness.replica.time.now_ms += 100;
            for (peer, channel, bytes, count) in [
                (1, Channel::Recovery, &unsolicited, 1),
                (2, Channel::Recovery, &unsolicited, 6),
                (3, Channel::Pending, &gossip, 4),
            ] {
                let sender = harness.fixture.get_key(peer);
                // No work class is served, so the gossip overflows its queue.
                (0..count).for_each(|_| {
                    harness.replica.admit_message(Inbound { channel, sender, bytes: bytes.clone() })
                });
            }
        }
        assert_eq!([1, 2, 3].map(|peer| harness.is_blocked(peer)), [false, true, true]);
    });
}

/// Returns the milliseconds of `class` that `peer_count` peers get together, in 4 s for each of
/// `failed_view_counts`.
fn measure_class<const N: usize>(
    class: WorkClass,
    peer_count: ServerIndex,
    failed_view_counts: [u64; N],
) -> [u64; N] {
    let (mut fixture, mut admission) = (Fixture::new(40), Admission::default());
    admission.set_peers(&fixture.epoch, &[], &[]);
    failed_view_counts.map(|failed_view_count| {
        let mut served_ms = 0;
        for _ in 0..400 {
            fixture.advance_time(10);
            admission.adjust_rates(failed_view_count, &fixture.time);
            for peer in (1..=peer_count).flat_map(|index| [fixture.get_key(index); 8]) {
                admission.get_work_queue(class).push_item(peer, Item::Records(Vec::new()), 0);
            }
            while let Some((peer, _)) =
                admission.get_work_queue(class).start_item(fixture.time.now_ms)
            {
                admission.finish_item(class, peer, Duration::from_millis(1), &fixture.time);
                served_ms += 1;
            }
        }
        served_ms
    })
}

#[test]
fn the_rates_fall_while_views_keep_failing_and_recover_when_no_view_ends() {
    for (peer_count, expected_ms) in [(1, 533), (20, 800)] {
        let [_with_burst, usual_ms, shedding_ms, _, recovered_ms] =
            measure_class(WorkClass::Reads, peer_count, [0, 2, 3, 3, 3]);
        assert!(usual_ms.abs_diff(expected_ms) <= 1, "{usual_ms}");
        assert!(recovered_ms.abs_diff(expected_ms) <= 1, "{recovered_ms}");
        assert!(shedding_ms.abs_diff(expected_ms / 4) <= u64::from(peer_count), "{shedding_ms}");
    }
}

/// While views fail, no block makes a read fresh, so every read waits for an attestation.
#[test]
fn failing_views_slow_neither_attestations_nor_gossip() {
    for class in [WorkClass::Attestations, WorkClass::Gossip] {
        let [_with_burst, usual_ms, shedding_ms] = measure_class(class, 1, [0, 2, 3]);
        assert_eq!(shedding_ms, usual_ms, "{class:?}");
    }
}

#[test]
fn one_peer_gets_as_much_time_for_reads_as_thirteen_together() {
    for peer_count in [1, 2, 13] {
        let [_with_burst, served_ms] = measure_class(WorkClass::Reads, peer_count, [0, 0]);
        assert!((520..=540).contains(&served_ms), "{served_ms} ms for {peer_count} peers");
    }
}

#[test]
fn one_peer_gets_responses_at_the_rate_of_a_transfer_and_thirteen_share_that_rate() {
    const RESPONSE_SIZE: usize = 336_000;
    let (pages, blocks) = (QueryKind::Pages, QueryKind::Blocks);
    let cases = [(1, pages, 19..20), (1, blocks, 2..3), (13, pages, 19..22), (13, blocks, 19..22)];
    for (peer_count, kind, expected_mib_per_s) in cases {
        let (mut fixture, mut admission) = (Fixture::new(40), Admission::default());
        admission.set_peers(&fixture.epoch, &[], &[]);
        let mut sent_size = 0;
        for _ in 0..400 {
            fixture.advance_time(50);
            admission.adjust_rates(0, &fixture.time);
            for peer in (1..=peer_count).map(|index| fixture.get_key(index)) {
                while admission.has_response_capacity(&peer, kind, &fixture.time) {
                    admission.charge_response(&peer, kind, RESPONSE_SIZE, &fixture.time);
                    sent_size += RESPONSE_SIZE;
                }
            }
        }
        let mib_per_s = (sent_size / 20) >> 20;
        assert!(expected_mib_per_s.contains(&mib_per_s), "{mib_per_s} MiB/s to {peer_count} peers");
        assert!(admission.has_response_capacity(&fixture.get_key(39), kind, &fixture.time));
    }
}
