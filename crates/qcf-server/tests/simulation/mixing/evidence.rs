//! A server that signs an invalid proof or votes twice is reported with evidence, and no other is.

use std::collections::BTreeSet;

use qcf_consensus::votes::DoubleVote;
use qcf_protocol::{
    CompactTransition, Digest, ServerIndex, VoteSubject, codec, mixing::ProofKind,
    testing::TestNetwork,
};
use qcf_server::{
    MixingFault,
    replica::{
        Evidence, HopInput, MAX_EVIDENCE_SIZE,
        messages::{QueryResponse, RecoveryMessage, encode_message},
        verify_evidence,
    },
};
use qcf_store::fault_injection::PowerLoss;
use qcf_testing::{
    byzantine::{
        Equivocation,
        mixing::{DealerFault, FaultyDealer, decode_recovery_message},
    },
    cluster::{Cluster, Setup},
};

/// The case of check shares fails if a combiner takes them without verifying each.
#[test]
fn the_signer_of_each_kind_of_invalid_proof_is_reported() {
    for (fault, kind) in [
        (MixingFault::InvalidHop, ProofKind::Hop),
        (MixingFault::RepeatedRow, ProofKind::Hop),
        (MixingFault::InvalidShares, ProofKind::Share),
        (MixingFault::InvalidCheckShares, ProofKind::Share),
        (MixingFault::InvalidPlaintexts, ProofKind::Combination),
    ] {
        Setup::for_mixing(4).run(async |cluster| {
            cluster.add_attack(2, fault);
            start_batches(cluster, 12).await;
            cluster.wait_for_deliveries(60_000).await;
            assert_eq!(list_faults(cluster), [(2, kind)].into(), "{fault:?}");
            check_evidence(cluster, (2, kind));
        });
    }
}

/// A liar accuses itself with a small file. `qcf status` would derive every row of its cover.
#[test]
fn evidence_with_more_cover_than_its_hop_has_rows_is_refused() {
    Setup::for_mixing(4).run(async |cluster| {
        cluster.add_attack(2, MixingFault::InvalidHop);
        start_batches(cluster, 12).await;
        cluster.wait_for_deliveries(60_000).await;
        let (file, network) = (read_evidence(cluster, (2, ProofKind::Hop)), &cluster.keys.network);
        let content = file.strip_prefix(b"qcf-evidence-1\n").unwrap();
        let (_, _, mut evidence): (Digest, Vec<CompactTransition>, Evidence) =
            codec::decode(content, MAX_EVIDENCE_SIZE).unwrap();
        let Evidence::Hop { hop, input, output, .. } = &mut evidence else {
            panic!("the evidence is of another kind")
        };
        let (mut statement, cover_count) = (hop.statement, output.get_row_count() as u32 + 1);
        let batch = statement.hop.batch.create_context(network, statement.key_number);
        statement.input_digest = batch.compute_input_digest(&[], cover_count);
        *hop = statement.sign_as_author(network, &cluster.keys.servers[2].signing_key);
        *input = HopInput::First { envelope_rows: Vec::new(), cover_count };
        let result = verify_evidence(network, &evidence.encode(network));
        let message = result.map(|verdict| verdict.server).unwrap_err().to_string();
        assert!(message.contains("cover_count"), "{message}");
    });
}

#[test]
fn a_dealer_of_invalid_shares_is_reported_and_the_target_of_a_false_complaint_is_not() {
    for (fault, expected) in [
        (DealerFault::InvalidShares, [(0, ProofKind::Dealing)].into()),
        (DealerFault::FalseComplaints, BTreeSet::new()),
    ] {
        Setup::for_mixing(4).run(async |cluster| {
            cluster.add_attack(0, FaultyDealer::new(fault));
            cluster.get_send_terms().await;
            assert_eq!(list_faults(cluster), expected, "{fault:?}");
            expected.into_iter().for_each(|fault| check_evidence(cluster, fault));
        });
    }
}

#[test]
fn a_server_that_votes_twice_is_reported_with_evidence_that_outlasts_a_restart_and_a_change() {
    Setup::for_mixing(4).run(async |cluster| {
        cluster.propose_change(None);
        cluster.wait_until("epoch 1", 10_000, |it| it.get_status(0).epoch == 1).await;
        cluster.add_attack(2, Equivocation);
        let fault = (2, ProofKind::DoubleVote);
        cluster.wait_until("the report", 30_000, |it| list_faults(it).contains(&fault)).await;
        cluster.propose_change(None);
        cluster.wait_until("epoch 2", 20_000, |it| it.get_status(0).epoch == 2).await;
        cluster.attacks.clear();
        cluster.restart_founders(PowerLoss::KeepAll).await;
        cluster.wait_for_members().await;
        assert_eq!(list_faults(cluster), [fault].into());
        check_evidence(cluster, fault);
    });
}

#[test]
fn votes_that_an_honest_server_may_cast_together_prove_nothing() {
    let test = TestNetwork::new(4, 1, 1);
    let [first, second] = [1, 2].map(|byte| Digest([byte; 32]));
    let notarize = |block| VoteSubject::Notarize { parent_view: 1, block };
    let sign = |signer: usize, view, subject: VoteSubject| {
        let message = subject.encode_message(test.network.get_id(), 0, view);
        (subject, test.servers[signer].signing_key.sign(&message))
    };
    for (other_vote, expected) in [
        (sign(0, 5, notarize(second)), true),
        (sign(0, 5, notarize(first)), false),
        (sign(0, 5, VoteSubject::Nullify), false),
        (sign(0, 5, VoteSubject::Finalize { parent_view: 1, block: second }), false),
        (sign(0, 6, notarize(second)), false),
        (sign(1, 5, notarize(second)), false),
    ] {
        let votes =
            DoubleVote { signer: 0, view: 5, votes: [sign(0, 5, notarize(first)), other_vote] };
        let bytes = Evidence::DoubleVote(votes).encode(&test.network);
        assert_eq!(verify_evidence(&test.network, &bytes).is_ok(), expected, "{other_vote:?}");
    }
}

/// As a damaged disk or memory would. Every server is honest.
#[test]
fn bytes_that_differ_from_the_signed_ones_blame_nobody() {
    Setup::for_mixing(4).run(async |cluster| {
        let mut part_count = 0;
        cluster.peers.lock().conditions.filter = Some(Box::new(move |mut message| {
            if let Some(RecoveryMessage::Response(id, Some(QueryResponse::Blob(Some(mut part))))) =
                decode_recovery_message(&message)
            {
                part_count += 1;
                let index = part.len() / 2;
                part[index] ^= u8::from(part_count % 3 == 0);
                let response = Some(QueryResponse::Blob(Some(part)));
                message.bytes = encode_message(&RecoveryMessage::Response(id, response));
            }
            Some(message)
        }));
        start_batches(cluster, 6).await;
        cluster.wait_for_deliveries(90_000).await;
        assert_eq!(list_faults(cluster), BTreeSet::new());
    });
}

/// Returns once `count` consecutive slots have accepted one envelope each.
pub async fn start_batches(cluster: &mut Cluster, count: u64) {
    let terms = cluster.get_send_terms().await;
    let first_slot = terms.get_open_slots(&cluster.network).start + 2;
    for slot in first_slot..first_slot + count {
        let send = cluster.create_send(&terms, &[slot]);
        cluster.sends.push(send);
    }
    cluster.wait_for_acceptances(2000).await;
}

/// Checks that an honest member has a file that proves `fault` with the founding network file, and that
/// a flipped bit makes it prove nothing.
pub fn check_evidence(cluster: &Cluster, fault: (ServerIndex, ProofKind)) {
    let file = read_evidence(cluster, fault);
    let verify = |bytes: &[u8]| {
        verify_evidence(&cluster.keys.network, bytes).map(|verdict| (verdict.server, verdict.kind))
    };
    assert_eq!(verify(&file).unwrap(), fault);
    // The seeds of `fuzz/fuzz_targets/evidence.rs`.
    if let Some(directory) = std::env::var_os("QCF_EVIDENCE_CORPUS") {
        let seed = [cluster.keys.network.to_toml().as_bytes(), &[0], &file].concat();
        let name = format!("seed-{}", qcf_protocol::merkle::hash_leaf(&seed));
        std::fs::write(std::path::Path::new(&directory).join(name), seed).unwrap();
    }
    for offset in (0..file.len()).step_by(file.len() / 40) {
        let mut damaged = file.clone();
        damaged[offset] ^= 1;
        assert!(verify(&damaged).is_err(), "offset {offset} of {}", file.len());
    }
}

fn read_evidence(cluster: &Cluster, fault: (ServerIndex, ProofKind)) -> Vec<u8> {
    let read_file = |server| {
        let (replica, mut file) = (cluster.get_replica(server)?, Vec::new());
        while let (part, size) = replica.read_evidence(fault, file.len() as u64)?
            && (file.len() as u64) < size
        {
            file.extend(part);
        }
        Some(file)
    };
    cluster.list_honest_members().into_iter().find_map(read_file).expect("a file")
}

/// Returns what any honest member reports.
pub fn list_faults(cluster: &Cluster) -> BTreeSet<(ServerIndex, ProofKind)> {
    let members = cluster.list_honest_members().into_iter();
    (members.filter_map(|server| cluster.get_replica(server)))
        .flat_map(|replica| {
            replica.create_mixing_report(&replica.get_tip().unwrap()).unwrap().faults
        })
        .collect()
}
