//! f servers lie as authors, attesters, combiners, share providers and dealers.

use std::collections::BTreeSet;

use qcf_protocol::mixing::{Statement, get_threshold};
use qcf_server::replica::messages::{JobRequest, Query, RecoveryMessage};
use qcf_testing::{
    byzantine::{
        Flood, FloodKind,
        mixing::{
            AuthorFault, BatchStep, DealerFault, FalseLossReports, FaultyAuthor, FaultyCombiner,
            FaultyDealer, FaultyResponder, ResponseFault, decode_recovery_message,
        },
    },
    cluster::{Cluster, Setup},
    disk::list_tree,
};

use super::evidence::{list_faults, start_batches};

/// Two of 7 servers.
pub const LIARS: [usize; 2] = [0, 1];
/// The first timeout of a turn in a small batch.
const TURN_MS: u64 = 3100;

#[test]
fn an_author_commits_one_hop_of_a_batch_at_most() {
    Setup::for_mixing(4).run(async |cluster| {
        let author = FaultyAuthor::new(AuthorFault::EveryHop);
        let attested_hops = author.attested_hops.clone();
        cluster.add_attack(0, author);
        stop_honest_turns(cluster, 0).await;
        cluster.run_for(9 * TURN_MS).await;
        assert_eq!(cluster.get_mixing_state().batches.pop_first().unwrap().1.authors, [0]);
        assert_eq!(attested_hops.borrow().len(), 1);
        check_deliveries(cluster).await;
    });
}

#[test]
fn no_honest_server_attests_an_invalid_hop() {
    use AuthorFault::*;
    for (fault, hop_count) in [
        (OtherName, 0),
        (RepeatedRows, 0),
        (OtherInput, 0),
        (OtherInputWithCommittedDigest, 0),
        (OtherInputWithCommittedDigest, 1),
    ] {
        println!("{fault:?} after {hop_count} hops");
        Setup::for_mixing(4).run(async |cluster| {
            let author = FaultyAuthor::new(fault);
            let attested_hops = author.attested_hops.clone();
            cluster.add_attack(0, author);
            stop_honest_turns(cluster, hop_count).await;
            cluster.run_for(4 * TURN_MS).await;
            check_deliveries(cluster).await;
            assert_eq!(*attested_hops.borrow(), []);
        });
    }
}

/// Each hop costs every attester a verification, which precedes its own work, and a file.
#[test]
fn the_hops_of_one_author_that_a_server_verifies_and_stores_grow_logarithmically_with_the_turns() {
    Setup::for_mixing(4).run(async |cluster| {
        cluster.add_attack(0, FaultyAuthor::new(AuthorFault::AbandonedHops));
        stop_honest_turns(cluster, 0).await;
        cluster.run_for(18 * TURN_MS).await;
        let file_count = list_tree(&cluster.servers[1].disk.data.path().join("mixing")).len();
        // One is the server's own output.
        assert!((3..=6).contains(&file_count), "server 1 stores {file_count} outputs");
        check_deliveries(cluster).await;
    });
}

/// One of the four liars has the first turn, so the next author shuffles its abandoned output ahead.
#[test]
fn the_next_author_discards_its_shuffle_of_an_output_that_is_not_committed() {
    for liar in 0..4 {
        Setup::for_mixing(4).run(async |cluster| {
            let mut author = FaultyAuthor::new(AuthorFault::AbandonedHops);
            author.abandoned_count = 1;
            cluster.add_attack(liar, author);
            stop_honest_turns(cluster, 0).await;
            let has_hop =
                |it: &Cluster| BatchStep::find_committed(it).is_some_and(|it| it.hop.index == 1);
            cluster.wait_until("the liar's second hop is committed", 20 * TURN_MS, has_hop).await;
            let duration_ms = check_deliveries(cluster).await;
            assert!(duration_ms < TURN_MS, "{duration_ms} ms after the hop of server {liar}");
            assert_eq!(list_faults(cluster), [].into());
        });
    }
}

#[test]
fn a_combiner_gets_shares_only_of_the_last_output_and_commits_no_invented_plaintexts() {
    Setup::for_mixing(4).run(async |cluster| {
        let combiner = FaultyCombiner::default();
        let granted_requests = combiner.granted_requests.clone();
        cluster.add_attack(0, combiner);
        stop_honest_turns(cluster, 1).await;
        cluster.run_for(4 * TURN_MS).await;
        assert_eq!(*granted_requests.borrow(), []);
        drop_honest_jobs(cluster, get_threshold(4) as u16);
        let is_attested = |_: &Cluster| {
            granted_requests.borrow().iter().any(|it| matches!(it, JobRequest::AttestSlice { .. }))
        };
        cluster.wait_until("the plaintexts are attested", 10 * TURN_MS, is_attested).await;
        cluster.run_for(2000).await;
        check_deliveries(cluster).await;
        for request in granted_requests.borrow().iter() {
            assert!(!matches!(request, JobRequest::CreateShares { slice_index: 1.., .. }));
        }
    });
}

#[test]
fn a_batch_finishes_beside_faulty_attesters_share_providers_and_holders_of_outputs() {
    for fault in ResponseFault::ALL {
        Setup::for_mixing(7).run(async |cluster| {
            LIARS.into_iter().for_each(|it| cluster.add_attack(it, FaultyResponder::new(fault)));
            start_batches(cluster, 7).await;
            println!("{fault:?}: {} ms", check_deliveries(cluster).await);
            assert_eq!(list_faults(cluster), [].into(), "{fault:?} has no valid signature");
        });
    }
}

#[test]
fn false_loss_reports_of_f_servers_and_a_true_one_restart_no_batch() {
    Setup::for_mixing(4).run(async |cluster| {
        cluster.add_attack(0, FalseLossReports::default());
        stop_honest_turns(cluster, 1).await;
        let hop = BatchStep::find_committed(cluster).unwrap().hop;
        let report = Statement::OutputLost(hop);
        cluster.run_for(500).await;
        cluster.gossip_transaction(0, cluster.sign_statement(1, report).unwrap());
        cluster.run_for(2 * TURN_MS).await;
        let batch = &cluster.get_mixing_state().batches[&hop.batch];
        assert_eq!(batch.loss_reporters.get_count(), 2);
        assert_eq!(batch.get_next_hop(hop.batch), hop);
        check_deliveries(cluster).await;
    });
}

#[test]
fn every_honest_server_gets_shares_of_the_first_key_beside_faulty_dealers() {
    for fault in DealerFault::ALL {
        Setup::for_mixing(7).run(async |cluster| {
            LIARS.into_iter().for_each(|it| cluster.add_attack(it, FaultyDealer::new(fault)));
            let (start_ms, mut dealers, mut last_dealers) =
                (cluster.get_time_ms(), BTreeSet::new(), Vec::new());
            while cluster.get_mixing_state().keys.get_latest_key().is_none() {
                assert!(cluster.get_time_ms() < start_ms + 30_000, "{fault:?}: there is no key");
                if let Some(dkg) = cluster.get_mixing_state().keys.dkg {
                    last_dealers = dkg.dealings.keys().map(|&it| usize::from(it)).collect();
                    dealers.extend(last_dealers.clone());
                }
                cluster.run_for(10).await;
            }
            println!(
                "{fault:?}: {dealers:?}, then {last_dealers:?}, {} ms",
                cluster.get_time_ms() - start_ms
            );
            let has_liar = |dealers: &[usize]| dealers.iter().any(|it| LIARS.contains(it));
            let dealers = Vec::from_iter(dealers);
            assert_eq!(has_liar(&dealers), fault != DealerFault::CopiedDealing);
            match fault {
                DealerFault::InvalidShares | DealerFault::LateComplaint => {
                    assert!(!has_liar(&last_dealers))
                }
                _ => assert_eq!(dealers, last_dealers),
            }
            let key = cluster.get_mixing_state().keys.get_latest_key().unwrap().clone();
            assert_eq!((key.number, Vec::from_iter(key.holders.iter())), (0, vec![2, 3, 4, 5, 6]));
            cluster.start_sends(2).await;
            cluster.wait_for_acceptances(3000).await;
            check_deliveries(cluster).await;
        });
    }
}

#[test]
fn floods_of_job_queries_and_transactions_stay_within_the_limits() {
    for kind in FloodKind::OF_MIXING {
        println!("{kind:?}");
        Setup::for_mixing(4).run(async |cluster| {
            cluster.start_sends(3).await;
            cluster.wait_for_acceptances(3000).await;
            cluster.run_for(2000).await;
            cluster.add_attack(0, Flood::new(kind));
            cluster.run_within_limits(5000).await;
            check_deliveries(cluster).await;
        });
    }
}

/// Starts a batch, and returns once it has `hop_count` hops. No honest server gets a later job done.
pub async fn stop_honest_turns(cluster: &mut Cluster, hop_count: u16) {
    drop_honest_jobs(cluster, hop_count);
    cluster.start_sends(3).await;
    cluster.wait_for_acceptances(3000).await;
    let is_reached = |cluster: &Cluster| {
        let batch = cluster.get_mixing_state().batches.pop_first();
        batch.is_some_and(|(_, it)| {
            it.closing_ms.is_some() && it.authors.len() == usize::from(hop_count)
        })
    };
    cluster.wait_until("the hop is committed", 60_000, is_reached).await;
}

fn drop_honest_jobs(cluster: &Cluster, first_hop_index: u16) {
    let honest_members = cluster.list_honest_members();
    cluster.peers.lock().conditions.filter = Some(Box::new(move |message| {
        let is_dropped = honest_members.contains(&message.sender)
            && matches!(
                decode_recovery_message(&message),
                Some(RecoveryMessage::Query(_, Query::Mixing(request)))
                    if request.find_hop().is_some_and(|hop| hop.index >= first_hop_index)
            );
        (!is_dropped).then_some(message)
    }));
}

/// Lets the honest servers' jobs through. Returns the time until the batches were finished.
async fn check_deliveries(cluster: &mut Cluster) -> u64 {
    cluster.peers.lock().conditions.filter = None;
    let duration_ms = cluster.wait_for_deliveries(90_000).await;
    cluster.check_convergence().await;
    duration_ms
}
