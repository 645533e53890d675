//! Reads that a quorum's attestation makes fresh.

use futures::FutureExt;
use qcf_consensus::{Channel, votes::decode_vote};
use qcf_protocol::{FreshnessProof, Nonce, VoteSubject};
use qcf_testing::{
    cluster::{Cluster, Setup},
    network::Conditions,
};
use rand::RngExt;

/// One round trip, and the time for the signatures.
const ATTESTATION_MS: u64 = 120;

#[test]
fn a_read_needs_a_quorum_and_no_leader() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        cluster.peers.lock().conditions.filter = Some(Box::new(|message| {
            let vote = decode_vote(&message.bytes).filter(|_| message.channel == Channel::Votes);
            let is_notarize = vote.is_some_and(|vote| {
                matches!(vote.subject, VoteSubject::Notarize { .. }) && vote.view > 20
            });
            (!is_notarize).then_some(message)
        }));
        cluster.wait_until("failed views", 20_000, |cluster| cluster.get_status(0).view > 24).await;
        cluster.crash_server(3).await;
        assert_eq!(read_fresh_height(cluster, 0, ATTESTATION_MS).await, Some(cluster.get_height()));
        cluster.crash_server(2).await;
        assert_eq!(read_fresh_height(cluster, 0, 3000).await, None);
        cluster.start_server(2).await;
        assert_eq!(read_fresh_height(cluster, 0, 900).await, Some(cluster.get_height()));
    });
}

/// Server 0 alone receives the finalize votes of a view, and so can issue its receipts.
#[test]
fn a_read_waits_for_a_block_that_only_an_unreachable_server_has_committed() {
    const LAST_VIEW: u64 = 20;
    for do_signers_restart in [false, true] {
        Setup::new(4).run(async |cluster| {
            cluster.peers.lock().conditions.filter = Some(Box::new(|message| {
                let is_delivered = match message.channel {
                    Channel::Votes => decode_vote(&message.bytes).is_some_and(|vote| {
                        let is_notarize = matches!(vote.subject, VoteSubject::Notarize { .. });
                        vote.view < LAST_VIEW + u64::from(is_notarize || message.recipient == 0)
                    }),
                    _ => true,
                };
                is_delivered.then_some(message)
            }));
            let has_committed = |cluster: &Cluster| {
                cluster.history.headers.values().any(|header| header.view == LAST_VIEW)
            };
            cluster.wait_until("the last block", 20_000, has_committed).await;
            cluster.peers.lock().conditions.cut_links = (1..4).map(|peer| (0, peer)).collect();
            let height = cluster.get_height();
            cluster.run_for(100).await;
            for server in (1..4).filter(|_| do_signers_restart) {
                cluster.crash_server(server).await;
                cluster.start_server(server).await;
            }
            assert_eq!(read_fresh_height(cluster, 1, 3000).await, None, "{do_signers_restart}");
            assert_eq!(cluster.get_status(1).height, height - 1);

            cluster.peers.lock().conditions = Conditions::default();
            assert!(read_fresh_height(cluster, 1, 3000).await >= Some(height));
        });
    }
}

/// At full load, the rounds alone take 94% of each peer's rate in `WorkClass::Attestations`.
#[test]
fn attestations_resume_after_a_delay_spike_under_full_read_load() {
    Setup::new(13).run(async |cluster| {
        cluster.check_convergence().await;
        cluster.peers.lock().conditions.delay_ms = 300..=300;
        measure_attested_percent(cluster, 2000).await;
        cluster.peers.lock().conditions.delay_ms = 35..=45;
        measure_attested_percent(cluster, 3000).await;
        let percent = measure_attested_percent(cluster, 2000).await;
        assert!(percent >= 90, "{percent}% of the reads were attested");
    });
}

/// Starts a read on every server each 25 ms. Returns how many of the finished ones needed no block.
async fn measure_attested_percent(cluster: &mut Cluster, duration_ms: u64) -> usize {
    let (mut reads, mut proofs) = (Vec::new(), Vec::new());
    for _ in 0..duration_ms / 25 {
        for server in cluster.list_members() {
            let nonce = Nonce(cluster.rng.random());
            reads.push(cluster.get_replica(server).unwrap().prove_freshness(nonce).boxed());
        }
        cluster.run_for(25).await;
        reads.retain_mut(|read| read.now_or_never().map(|it| proofs.extend(it)).is_none());
    }
    let attested = proofs.iter().filter(|(_, proof)| matches!(proof, FreshnessProof::Attested(_)));
    100 * attested.count() / proofs.len().max(1)
}

/// Returns `None` unless `server` proves a checkpoint fresh within `timeout_ms`.
async fn read_fresh_height(cluster: &mut Cluster, server: usize, timeout_ms: u64) -> Option<u64> {
    let nonce = Nonce(cluster.rng.random());
    let freshness = cluster.get_replica(server).unwrap().prove_freshness(nonce);
    cluster.run_for(timeout_ms).await;
    Some(freshness.now_or_never()?.unwrap().0.checkpoint.header.height)
}
