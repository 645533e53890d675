//! What a replica that mixes does across a change of its state.

use std::sync::Arc;

use commonware_runtime::Supervisor;
use qcf_consensus::Channel;
use qcf_mixnet::{DkgContext, ReceiverSecret};
use qcf_protocol::{
    Digest, Parameters, SlotSettings,
    mixing::{DkgStep, Statement, WorkBeacon},
};

use super::Harness;
use crate::{
    hooks::NoHooks,
    ledger::mixing::ProofContext,
    replica::{
        Tip,
        consensus::candidate::{Candidate, Payload},
        mixing::Environment,
        testing::Fixture,
    },
};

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
        let environment = Environment::new(
            replica.context.child("environment"),
            replica.get_handle(),
            replica.peers.clone(),
            replica.keys.clone(),
            replica.connected_peers.subscribe(),
            Arc::new(NoHooks),
        );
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
        harness.replica.admission.queue_transactions(peer_key, vec![candidate], 200);
        harness.receive_messages(peer_key, Channel::Pending, Vec::new()).await;
        assert!(harness.replica.pending.mempool.get_entry(&key).is_some());
    });
}
