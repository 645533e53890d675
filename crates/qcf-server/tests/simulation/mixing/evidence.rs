//! A server that signs an invalid proof is reported, and no other is.

use std::collections::BTreeSet;

use qcf_protocol::{ServerIndex, mixing::ProofKind};
use qcf_server::{
    MixingFault,
    replica::messages::{QueryResponse, RecoveryMessage, encode_message},
};
use qcf_testing::{
    byzantine::mixing::{DealerFault, FaultyDealer, decode_recovery_message},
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
        });
    }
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
        });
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

/// Returns what any honest member reports.
pub fn list_faults(cluster: &Cluster) -> BTreeSet<(ServerIndex, ProofKind)> {
    let members = cluster.list_honest_members().into_iter();
    (members.filter_map(|server| cluster.get_replica(server)))
        .flat_map(|replica| {
            replica.create_mixing_report(&replica.get_tip().unwrap()).unwrap().faults
        })
        .collect()
}
