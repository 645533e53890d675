//! Handovers of the roster while servers lie or are stopped.

use std::collections::BTreeSet;

use borsh::BorshDeserialize;
use futures::FutureExt;
use qcf_consensus::{Channel, votes::decode_vote};
use qcf_protocol::{Change, Header, VoteSubject, change::readiness::MemberState};
use qcf_server::replica::messages::{QueryResponse, RecoveryMessage, decode_message};
use qcf_store::{BlockLog, fault_injection::PowerLoss};
use qcf_testing::{
    cluster::{Cluster, Setup},
    limits::MAX_STALL_MS,
    network::Message,
    operators::set_readiness,
};

use crate::{
    exhaustion::get_server_count,
    private_checkpoint::is_finalization,
    transfer::{alter_answers, preload_records},
};

/// Replaces the first f servers while one more sends nothing, so that the new roster has no quorum
/// without a new server. No page arrives for 5 s, as if the logs were large. With
/// `drops_epoch_ends`, the new servers get the transition before the epoch's last block.
fn replace_servers_during_a_slow_copy(roster_size: usize, drops_epoch_ends: bool) {
    let spare_count = (roster_size - 1) / 3;
    Setup { spare_count, ..Setup::new(roster_size) }.run(async |cluster| {
        preload_records(cluster, 800).await;
        let (silent_server, observer) = (spare_count, spare_count + 1);
        let new_servers = roster_size..roster_size + spare_count;
        cluster.crash_server(silent_server).await;
        cluster.peers.lock().conditions.filter = Some(Box::new(|message| {
            let is_pages = matches!(
                decode_message(&message.bytes),
                Some(RecoveryMessage::Response(_, Some(QueryResponse::Pages(_))))
            );
            (!is_pages).then_some(message)
        }));
        let start_ms = cluster.get_time_ms();
        for server in new_servers.clone() {
            cluster.start_server(server).await;
        }
        cluster.propose_change(Some(new_servers.clone().chain(spare_count..roster_size).collect()));
        cluster.run_for(2500).await;
        let state = cluster.list_statements(observer).await[&0].state;
        let MemberState::CatchingUp { copied_record_count: 0, total_record_count: 800.. } = state
        else {
            panic!("a new server without pages reports {state:?}");
        };
        cluster.run_for(2500).await;
        assert_eq!(cluster.network.get_config().epoch, 0);

        cluster.peers.lock().conditions.filter = Some(Box::new(move |message| {
            let is_dropped = drops_epoch_ends
                && message.recipient >= roster_size
                && matches!(decode_message(&message.bytes), Some(RecoveryMessage::EpochEnd(_)));
            (!is_dropped).then_some(message)
        }));
        let has_started = |cluster: &Cluster| cluster.network.get_config().epoch == 1;
        cluster.wait_until("the handover", 20_000, has_started).await;
        let handover_height = cluster.get_height();
        let are_active = |cluster: &Cluster| new_servers.clone().all(|new| cluster.is_active(new));
        // The fence of an ordinary start lifts only after a stall of 1 s.
        cluster.wait_until("the new servers vote", 900, are_active).await;
        let has_progressed = |cluster: &Cluster| cluster.get_height() > handover_height + 10;
        cluster.wait_until("the new roster commits", 10_000, has_progressed).await;
        let stall_ms = cluster.get_longest_stall_ms(start_ms);
        assert!(stall_ms <= MAX_STALL_MS, "no receipt for {stall_ms} ms");
        cluster.start_server(silent_server).await;
        cluster.check_convergence().await;
    });
}

#[test]
fn replacing_f_servers_while_another_is_silent_causes_no_stall() {
    replace_servers_during_a_slow_copy(4, false);
    replace_servers_during_a_slow_copy(get_server_count(), true);
}

#[test]
fn removed_server_erases_its_keys_without_getting_the_state() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        cluster.crash_server(0).await;
        cluster.start_server(4).await;
        cluster.propose_change(Some(vec![4, 1, 2, 3]));
        cluster.wait_until("the handover", 10_000, |cluster| cluster.is_active(4)).await;
        cluster.run_for(1000).await;

        // Server 0 gets the transition from a status, and neither blocks nor a summary.
        cluster.peers.lock().conditions.filter = Some(Box::new(|message| {
            let is_status = matches!(
                decode_message(&message.bytes),
                Some(RecoveryMessage::Response(_, Some(QueryResponse::Status(_))))
            );
            (message.recipient != 0 || is_status).then_some(message)
        }));
        cluster.start_server(0).await;
        wait_for_erasure(cluster, 1).await;
    });
}

#[test]
fn removed_server_that_no_peer_accepts_erases_its_keys_on_transitions_from_elsewhere() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        cluster.peers.lock().conditions.cut_links =
            BTreeSet::from_iter((1..5).map(|peer| (peer, 0)));
        cluster.start_server(4).await;
        for epoch in 1..=2 {
            cluster.propose_change(Some(vec![4, 1, 2, 3]));
            let has_started = |cluster: &Cluster| cluster.get_status(4).epoch == epoch;
            cluster.wait_until("the handover", 10_000, has_started).await;
            cluster.check_convergence().await;
        }
        let replica = cluster.get_replica(0).unwrap().clone();
        assert!(replica.get_tip().unwrap().membership.is_some());
        replica.adopt_network(cluster.network.clone()).await;
        wait_for_erasure(cluster, 2).await;
    });
}

/// Only servers 0 and 1 see the handover finalized, and then stop. That is more than f of the old
/// roster, although the others are a quorum of the new one.
#[test]
fn a_handover_that_only_stopped_servers_have_seen_resumes_when_one_returns() {
    // Server 0 is the removed one, and has erased its keys.
    for returning_server in [0, 1] {
        Setup::new(4).run(async |cluster| {
            cluster.check_convergence().await;
            cluster.start_server(4).await;
            let mut change = cluster.create_change(Some(vec![4, 1, 2, 3]));
            cluster.give_consents(&change);
            cluster.run_for(3000).await;
            let replica = cluster.get_replica(1).unwrap().clone();
            let statements = replica.list_readiness(change.proposal.compute_digest()).await;
            let roster = &cluster.network.get_config().roster;
            assert!(set_readiness(&mut change, roster, statements.unwrap()));

            cluster.peers.lock().conditions.filter = Some(Box::new(|message| {
                (message.recipient < 2 || !shows_finalization(&message)).then_some(message)
            }));
            let height = cluster.get_height();
            cluster.wait_until("six blocks", 10_000, |it| it.get_height() > height + 6).await;
            assert!(replica.submit_change(Box::new(change)).now_or_never().is_none());
            let have_ended = |it: &Cluster| [0, 1].iter().all(|&old| it.get_status(old).epoch == 1);
            cluster.wait_until("the handover", 10_000, have_ended).await;
            cluster.run_for(100).await;
            for server in 0..5 {
                cluster.crash_server(server).await;
            }
            // As if each had fetched one block after the others had notarized it.
            remove_saved_block(cluster, 2, height + 5);
            remove_saved_block(cluster, 3, height + 6);
            // They get each other's blocks only after they have learned of the handover.
            alter_answers(cluster, |_, it| (!matches!(it, QueryResponse::Blocks(_))).then_some(it));
            let height = cluster.get_height();
            for server in 2..5 {
                cluster.start_server(server).await;
            }
            cluster.run_for(3000).await;
            assert!((2..5).all(|server| cluster.get_status(server).epoch == 0));

            cluster.start_server(returning_server).await;
            cluster.run_for(4000).await;
            cluster.peers.lock().conditions.filter = None;
            cluster.wait_until("new blocks", 15_000, |it| it.get_height() > height + 3).await;
            cluster.start_server(1).await;
            cluster.check_convergence().await;
        });
    }
}

#[test]
fn a_new_server_with_a_wrong_clock_is_not_ready() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        cluster.start_server(4).await;
        let mut change = cluster.create_change(Some(vec![4, 1, 2, 3]));
        cluster.give_consents(&change);
        for (offset_ms, expected) in [(-60_000, false), (60_000, false), (0, true)] {
            cluster.set_clock_offset(4, offset_ms);
            cluster.run_for(3000).await;
            assert_eq!(is_change_ready(cluster, &mut change).await, expected, "{offset_ms} ms");
        }
    });
}

/// No status arrives after the restart, so the server has no sample of a peer's clock.
#[test]
fn a_new_server_with_a_wrong_clock_is_not_ready_after_a_restart() {
    Setup::new(4).run(async |cluster| {
        let mut change = start_pending_member(cluster).await;
        cluster.set_clock_offset(4, -60_000);
        cluster.stop_server(4, PowerLoss::KeepAll).await;
        alter_answers(cluster, |_, it| (!matches!(it, QueryResponse::Status(_))).then_some(it));
        cluster.start_server(4).await;
        cluster.run_for(1500).await;
        assert!(cluster.get_status(4).is_handover_pending);
        assert!(!is_change_ready(cluster, &mut change).await);
    });
}

/// Its clock samples outlast the links, and one peer supplies every block.
#[test]
fn a_new_server_is_ready_only_while_it_reaches_a_quorum_of_its_roster() {
    Setup::new(4).run(async |cluster| {
        let mut change = start_pending_member(cluster).await;
        for (cut_peers, expected) in [(2..4, false), (3..4, true)] {
            cluster.peers.lock().conditions.cut_links =
                cut_peers.clone().flat_map(|peer| [(peer, 4), (4, peer)]).collect();
            cluster.run_for(12_000).await;
            assert!(cluster.get_status(4).height + 16 > cluster.get_height());
            assert_eq!(is_change_ready(cluster, &mut change).await, expected, "{cut_peers:?}");
        }
    });
}

/// The departing servers never admit the new ones.
#[test]
fn new_servers_are_ready_with_the_fewest_continuing_servers_that_the_handover_needs() {
    for (members, stopped) in [(vec![0, 1, 2, 3, 4, 7, 8], 3..5), (vec![0, 1, 2, 7], 2..3)] {
        Setup { spare_count: 2, ..Setup::new(7) }.run(async |cluster| {
            cluster.check_convergence().await;
            for server in stopped {
                cluster.crash_server(server).await;
            }
            for &server in members.iter().filter(|&&server| server >= 7) {
                cluster.start_server(server).await;
            }
            let mut change = cluster.create_change(Some(members));
            cluster.give_consents(&change);
            cluster.run_for(12_000).await;
            assert!(is_change_ready(cluster, &mut change).await);
        });
    }
}

/// The block writer reports a stalled disk only while one of its syncs is running.
#[test]
fn a_new_server_syncs_its_data_disk_while_it_is_ready() {
    Setup::new(4).run(async |cluster| {
        start_pending_member(cluster).await;
        let device = cluster.servers[4].disk.data.device.clone();
        for _ in 0..10 {
            let sync_count = device.get_counters().sync_count;
            cluster.run_for(1500).await;
            assert!(device.get_counters().sync_count > sync_count);
        }
    });
}

/// Returns a change that adds server 4, once that is ready.
async fn start_pending_member(cluster: &mut Cluster) -> Change {
    cluster.check_convergence().await;
    cluster.start_server(4).await;
    let mut change = cluster.create_change(Some(vec![4, 1, 2, 3]));
    cluster.give_consents(&change);
    cluster.run_for(12_000).await;
    assert!(is_change_ready(cluster, &mut change).await);
    change
}

async fn is_change_ready(cluster: &Cluster, change: &mut Change) -> bool {
    let replica = cluster.get_replica(1).unwrap().clone();
    let statements = replica.list_readiness(change.proposal.compute_digest()).await;
    set_readiness(change, &cluster.network.get_config().roster, statements.unwrap())
}

fn remove_saved_block(cluster: &Cluster, server: usize, height: u64) {
    let (log, entries) =
        BlockLog::open(cluster.servers[server].disk.data.path().join("blocks")).unwrap();
    log.prune(u64::MAX).unwrap();
    for entry in entries {
        // The format version and the kind precede a header.
        let header = Header::deserialize(&mut &entry[2..]).unwrap();
        if header.height != height {
            log.append(header.height, &entry).unwrap();
        }
    }
    log.sync().unwrap();
}

fn shows_finalization(message: &Message) -> bool {
    match message.channel {
        Channel::Votes => decode_vote(&message.bytes)
            .is_some_and(|vote| matches!(vote.subject, VoteSubject::Finalize { .. })),
        Channel::Recovery => matches!(
            decode_message(&message.bytes),
            Some(
                RecoveryMessage::EpochEnd(_)
                    | RecoveryMessage::Response(_, Some(QueryResponse::Status(_)))
            )
        ),
        _ => is_finalization(message),
    }
}

async fn wait_for_erasure(cluster: &mut Cluster, version: u32) {
    let is_erased = |cluster: &Cluster| {
        let tip = cluster.get_replica(0).unwrap().get_tip();
        cluster.servers[0].disk.keys.lock().first_version == version
            && tip.is_none_or(|tip| tip.membership.is_none())
    };
    cluster.wait_until("server 0 has no keys on disk or in memory", 3000, is_erased).await;
    assert_eq!(cluster.servers[0].disk.keys.lock().transitions.len(), version as usize);
}
