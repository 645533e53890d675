//! What a replica that mixes does across a change of its state, and how it serves blobs.

use std::{sync::Arc, time::Duration};

use commonware_runtime::{Clock, Spawner, Supervisor, deterministic};
use qcf_consensus::{Channel, PeerKey};
use qcf_mixnet::{DkgContext, ReceiverSecret};
use qcf_protocol::{
    Digest, Parameters, SlotSettings,
    mixing::{DkgStep, Statement, WorkBeacon},
};
use tokio::sync::mpsc;

use super::Harness;
use crate::{
    hooks::NoHooks,
    ledger::mixing::ProofContext,
    replica::{
        Tip,
        consensus::candidate::{Candidate, Payload},
        mixing::{Environment, PartQuery, QUERY_QUEUE_CAPACITY},
        peers::messages::{BLOB_PART_SIZE, QueryResponse, RecoveryMessage, decode_message},
        testing::Fixture,
    },
};

/// The recipient, the id of the query, and the part. The outer `None` is a refusal.
type PartResponse = (PeerKey, u64, Option<Option<Vec<u8>>>);

impl Harness {
    fn create_environment(&self) -> Environment<deterministic::Context> {
        let replica = &self.replica;
        Environment::new(
            replica.context.child("environment"),
            replica.get_handle(),
            replica.peers.clone(),
            replica.keys.clone(),
            replica.connected_peers.subscribe(),
            Arc::new(NoHooks),
        )
    }

    /// Returns the queue of the task that answers queries for parts.
    pub(super) fn start_part_server(&self) -> mpsc::Sender<PartQuery> {
        let ((sender, receiver), environment) =
            (mpsc::channel(QUERY_QUEUE_CAPACITY), self.create_environment());
        self.replica.context.child("parts").spawn(|_| environment.serve_only_parts(receiver));
        sender
    }

    /// Returns the next `count` responses, in the order in which they were sent.
    pub(super) async fn wait_for_parts(&self, count: usize) -> Vec<PartResponse> {
        let mut responses = Vec::new();
        for _ in 0..1000 {
            for (_, peer, bytes) in std::mem::take(&mut *self.sender.messages.lock()) {
                responses.extend(match decode_message(&bytes) {
                    Some(RecoveryMessage::Response(id, None)) => Some((peer, id, None)),
                    Some(RecoveryMessage::Response(id, Some(QueryResponse::Blob(part)))) => {
                        Some((peer, id, Some(part)))
                    }
                    _ => None,
                });
            }
            if responses.len() >= count {
                return responses;
            }
            self.replica.context.sleep(Duration::from_millis(1)).await;
        }
        panic!("{} responses were sent, and {count} expected", responses.len());
    }
}

fn create_fixture() -> Fixture {
    Fixture::with_parameters(4, Parameters::new(2).with_server_mixing(SlotSettings::LOCAL))
}

/// Under a later and smaller roster, the hops of an old state could count as enough for decryption.
#[test]
fn no_work_starts_while_the_server_catches_up_or_knows_a_later_epoch_than_its_state() {
    Harness::run(create_fixture(), async |harness| {
        let executed = harness.fixture.build_branch(1).remove(0);
        harness.commit_block(&executed).await;
        let (fixture, replica) = (&harness.fixture, &harness.replica);
        let environment = harness.create_environment();
        let tip = replica.handle.get_tip().unwrap();
        let parameters = Parameters { challenge_difficulty: 9, ..fixture.get_parameters() };
        let network = fixture.create_next_epoch(&fixture.build_last_block(parameters)).network;
        let later_tip = Tip { network, ..Tip::clone(&tip) };
        for is_serving in [false, true] {
            replica.status_sender.send_modify(|status| status.is_serving = is_serving);
            assert_eq!(environment.is_current(&tip), is_serving);
            assert!(!environment.is_current(&later_tip));
        }
    });
}

/// A transaction can wait for its sender's budget while the key that it was checked against is replaced.
#[test]
fn a_queued_transaction_is_verified_against_the_state_at_the_end_of_its_wait() {
    Harness::run(create_fixture(), async |harness| {
        let executed = harness.fixture.build_branch(1).remove(0);
        harness.commit_block(&executed).await;
        let (fixture, peer) = (&mut harness.fixture, 1);
        let (network, rng) = (&fixture.test.network, &mut fixture.rng);
        let context =
            DkgContext { network_id: *network.get_id(), number: 0, threshold: 2, server_count: 4 };
        let key = ReceiverSecret::generate(rng).create_key(&context, peer, rng);
        let statement = Statement::Dkg { number: 0, step: DkgStep::Receiver(key) };
        let transaction = statement.sign(network, peer, &fixture.test.servers[1].signing_key);
        let mut candidate = Candidate::new(Payload::Transaction(Arc::new(transaction)));
        let beacon = WorkBeacon { number: 0, digest: Digest([0; 32]) };
        candidate.attach_context(ProofContext::Envelopes { beacon, slot_keys: Vec::new() });
        let (peer_key, key) = (fixture.get_key(peer), candidate.get_key());
        harness.replica.admission.queue_candidates(peer_key, vec![candidate]);
        harness.receive_messages(peer_key, Channel::Pending, Vec::new()).await;
        assert!(harness.replica.pending.mempool.get_entry(&key).is_some());
    });
}

#[test]
fn a_query_gets_the_part_at_its_offset_or_learns_that_the_blob_is_absent() {
    Harness::run(create_fixture(), async |harness| {
        let (digest, peer) = (Digest([1; 32]), harness.fixture.get_key(1));
        let bytes = Vec::from_iter((0..BLOB_PART_SIZE + 100).map(|index| (index % 251) as u8));
        let _blob = harness.replica.handle.blobs.offer_blob(digest, bytes.clone().into());
        let queries = harness.start_part_server();
        let cases = [
            (digest, 0, Some(&bytes[..BLOB_PART_SIZE])),
            (digest, BLOB_PART_SIZE as u64, Some(&bytes[BLOB_PART_SIZE..])),
            (digest, u64::MAX, Some(&[][..])),
            (Digest([2; 32]), 0, None),
        ];
        for (id, (digest, offset, expected)) in (0..).zip(cases) {
            queries.try_send(PartQuery { peer, id, digest, offset }).ok().unwrap();
            let expected = [(peer, id, Some(expected.map(<[u8]>::to_vec)))];
            assert!(harness.wait_for_parts(1).await == expected, "query {id}");
        }
    });
}

#[test]
fn parts_leave_at_a_fixed_rate_and_a_flood_of_queries_delays_another_peer_by_one_turn() {
    const FLOOD_QUERY_COUNT: u64 = 40;
    Harness::run(create_fixture(), async |harness| {
        let (digest, [flooder, other]) =
            (Digest([1; 32]), [1, 2].map(|it| harness.fixture.get_key(it)));
        let _blob = harness.replica.handle.blobs.offer_blob(digest, vec![0; BLOB_PART_SIZE].into());
        let (queries, start) = (harness.start_part_server(), harness.replica.context.current());
        for (id, peer) in
            (0..).zip([flooder; FLOOD_QUERY_COUNT as usize].into_iter().chain([other]))
        {
            queries.try_send(PartQuery { peer, id, digest, offset: 0 }).ok().unwrap();
        }
        let mut responses = harness.wait_for_parts(FLOOD_QUERY_COUNT as usize + 1).await;
        let elapsed = harness.replica.context.current().duration_since(start).unwrap();
        // A burst of 4 leaves at once, and a peer's queue holds 16.
        let refused_ids =
            Vec::from_iter(responses.extract_if(.., |it| it.2.is_none()).map(|it| it.1));
        assert_eq!(refused_ids, Vec::from_iter(20..FLOOD_QUERY_COUNT));
        let index = responses.iter().position(|it| it.0 == other).unwrap();
        assert!((4..8).contains(&index), "the other peer got response {index}");
        // The last of 21 parts follows 5 bursts, each of which takes 10.4 ms.
        assert!((52..70).contains(&elapsed.as_millis()), "{elapsed:?}");
    });
}
