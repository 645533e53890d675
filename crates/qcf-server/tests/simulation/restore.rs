//! Servers that are restored from a backup.

use std::sync::{Arc, mpsc};

use futures::FutureExt;
use qcf_ceremony::RestoreMark;
use qcf_consensus::{
    Channel, Dissemination, Tuning,
    votes::{decode_vote, encode_vote},
};
use qcf_protocol::{Block, VoteSubject};
use qcf_server::replica::messages::{
    ProposalMessage, QueryResponse, RecoveryMessage, decode_message, encode_message,
};
use qcf_store::fault_injection::PowerLoss;
use qcf_testing::{
    cluster::{Cluster, Setup},
    disk::DiskImage,
    network::{Conditions, Message},
};

const BACKUP_VIEW: u64 = 90;
const VOTE_VIEW: u64 = 100;

#[derive(Clone, Copy, PartialEq)]
enum Restore {
    DataDirectory,
    WholeImage,
    /// Taken just before the vote.
    LatestImage,
}

#[test]
fn a_restored_data_directory_does_not_vote_twice() {
    assert!(!does_vote_twice(Restore::DataDirectory, false));
}

#[test]
fn a_restored_disk_image_does_not_vote_twice() {
    assert!(!does_vote_twice(Restore::WholeImage, true));
}

#[test]
fn a_restored_disk_image_is_detected_from_a_certificate_if_no_peer_shows_its_vote() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        let image = cluster.servers[1].disk.copy_synced().await;
        // Every later certificate then holds a vote of server 1.
        cluster.crash_server(0).await;
        cluster.run_for(2000).await;
        stall_network(cluster).await;
        cluster.servers[1].disk = image;
        cluster.peers.lock().conditions.filter = Some(Box::new(|it| Some(remove_held_votes(it))));
        cluster.start_server(1).await;
        cluster.start_server(2).await;
        cluster.run_for(4000).await;
        assert!(cluster.is_active(2) && !cluster.is_active(1));
        assert_eq!(cluster.servers[1].disk.keys.lock().restore_mark, Some(RestoreMark::Pending));
    });
}

#[test]
fn a_start_without_peers_keeps_the_evidence_of_a_restored_or_deleted_journal() {
    for is_deleted in [false, true] {
        Setup::new(4).run(async |cluster| {
            cluster.check_convergence().await;
            let old_votes = cluster.servers[1].disk.votes.copy_synced().await;
            // Every later certificate then holds a vote of server 1.
            cluster.crash_server(0).await;
            cluster.run_for(2000).await;
            stall_network(cluster).await;
            cluster.crash_server(3).await;
            cluster.servers[1].disk.votes = if is_deleted { Default::default() } else { old_votes };
            for _ in 0..2 {
                cluster.start_server(1).await;
                cluster.run_for(3000).await;
                cluster.crash_server(1).await;
            }
            for server in 1..4 {
                cluster.start_server(server).await;
            }
            cluster.run_for(4000).await;
            assert!(cluster.is_active(2) && !cluster.is_active(1), "{is_deleted}");
            let mark = cluster.servers[1].disk.keys.lock().restore_mark;
            assert_eq!(mark, Some(RestoreMark::Pending));
        });
    }
}

#[test]
fn a_run_without_keys_waives_no_restore() {
    check_restore_is_detected_after_run(async |cluster| {
        let disk = &cluster.servers[1].disk;
        disk.keys.lock().is_unreadable = true;
    });
}

/// An unreadable mark loads as a pending one.
#[test]
fn a_run_that_cannot_read_a_resolved_mark_waives_no_restore() {
    check_restore_is_detected_after_run(async |cluster| {
        cluster.servers[1].disk.keys.lock().restore_mark = Some(RestoreMark::Pending);
    });
}

/// Restores the journal of server 1 in an outage, and runs it once without peers after `inject_fault`.
/// In the next run its keys and its resolved mark are readable.
fn check_restore_is_detected_after_run(inject_fault: impl AsyncFn(&Cluster)) {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        let old_votes = cluster.servers[1].disk.votes.copy_synced().await;
        // Every later certificate then holds a vote of server 1.
        cluster.crash_server(0).await;
        cluster.run_for(2000).await;
        stall_network(cluster).await;
        cluster.crash_server(3).await;
        cluster.servers[1].disk.votes = old_votes;
        inject_fault(cluster).await;
        cluster.start_server(1).await;
        cluster.run_for(3000).await;
        cluster.crash_server(1).await;
        let keys = cluster.servers[1].disk.keys.clone();
        keys.lock().is_unreadable = false;
        keys.lock().restore_mark = Some(RestoreMark::Resolved { epoch: 0, first_signable_view: 1 });
        for server in 1..4 {
            cluster.start_server(server).await;
        }
        cluster.run_for(4000).await;
        assert!(cluster.is_active(2) && !cluster.is_active(1));
        assert_eq!(keys.lock().restore_mark, Some(RestoreMark::Pending));
    });
}

#[test]
fn a_start_without_peers_does_not_mark_an_intact_journal_in_any_later_outage() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        for _ in 0..2 {
            stall_network(cluster).await;
            cluster.crash_server(3).await;
            cluster.start_server(1).await;
            cluster.run_for(3000).await;
            cluster.crash_server(1).await;
            for server in 1..4 {
                cluster.start_server(server).await;
            }
            let height = cluster.get_height();
            cluster.wait_until("new blocks", 10_000, |it| it.get_height() > height + 10).await;
            assert_eq!(cluster.servers[1].disk.keys.lock().restore_mark, None);
        }
    });
}

#[test]
fn a_deleted_journal_is_detected_before_an_epoch_has_a_certificate() {
    for is_deleted in [false, true] {
        Setup::new(4).run(async |cluster| {
            cluster.check_convergence().await;
            // Every later certificate then holds a vote of server 1.
            cluster.crash_server(0).await;
            cluster.peers.lock().conditions.filter = Some(Box::new(|message| {
                let vote =
                    decode_vote(&message.bytes).filter(|_| message.channel == Channel::Votes);
                vote.is_none_or(|vote| vote.epoch == 0).then_some(message)
            }));
            let (change, replica) = (cluster.create_change(None), cluster.get_replica(1).unwrap());
            assert!(replica.submit_change(Box::new(change)).now_or_never().is_none());
            let have_entered = |it: &Cluster| (1..4).all(|server| it.get_status(server).epoch == 1);
            cluster.wait_until("the change", 10_000, have_entered).await;
            cluster.run_for(1000).await;
            for server in 1..4 {
                cluster.crash_server(server).await;
            }
            cluster.peers.lock().conditions.filter = None;
            if is_deleted {
                cluster.servers[1].disk.votes = Default::default();
            }
            for server in 1..4 {
                cluster.start_server(server).await;
            }
            cluster.run_for(4000).await;
            let mark = cluster.servers[1].disk.keys.lock().restore_mark;
            assert_eq!(mark, is_deleted.then_some(RestoreMark::Pending));
            assert!(cluster.is_active(2) && cluster.is_active(1) != is_deleted);
        });
    }
}

/// Shows that the second proposal is one that the server would vote for. With no trace of the first
/// vote anywhere, a restored image cannot be told from a power loss.
#[test]
fn a_restored_disk_image_votes_again_if_no_peer_shows_its_vote() {
    assert!(does_vote_twice(Restore::LatestImage, false));
}

#[test]
fn a_restored_disk_image_that_lacks_one_vote_is_detected_from_a_peer_that_shows_it() {
    assert!(!does_vote_twice(Restore::LatestImage, true));
}

#[test]
fn a_detected_restore_outlasts_its_proof_and_deleting_the_mark_ends_an_outage() {
    for is_marked in [false, true] {
        Setup::new(4).run(async |cluster| {
            cluster.check_convergence().await;
            let image = cluster.servers[1].disk.copy_synced().await;
            image.keys.lock().restore_mark = is_marked.then_some(RestoreMark::Pending);
            cluster.run_for(2000).await;
            stall_network(cluster).await;
            cluster.servers[1].disk = image;
            check_last_resort(cluster, delete_restore_mark).await;
        });
    }
}

#[test]
fn an_image_that_was_taken_after_a_last_resort_waives_no_later_restore() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        let image = cluster.servers[1].disk.copy_synced().await;
        image.keys.lock().loss_height = Some(cluster.get_height());
        cluster.run_for(2000).await;
        stall_network(cluster).await;
        cluster.servers[1].disk = image;
        check_last_resort(cluster, delete_restore_mark).await;
    });
}

#[test]
fn deleting_the_mark_ends_an_outage_although_an_earlier_view_is_lost_and_not_final() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        cluster.peers.lock().conditions.filter = Some(Box::new(|message| {
            let vote = decode_vote(&message.bytes).filter(|_| message.channel == Channel::Votes);
            let is_finalize =
                vote.is_some_and(|it| matches!(it.subject, VoteSubject::Finalize { .. }));
            (!is_finalize).then_some(message)
        }));
        cluster.run_for(1500).await;
        let lost_view = cluster.get_status(1).view - 1;
        let image = cluster.servers[1].disk.copy_synced().await;
        image.keys.lock().restore_mark = Some(RestoreMark::Pending);
        cluster.run_for(1000).await;
        assert!(stall_network(cluster).await > lost_view);
        assert!(cluster.get_honest_tip().checkpoint.certificate.view < lost_view);
        cluster.peers.lock().conditions.filter = None;
        cluster.servers[1].disk = image;
        lose_view(cluster, lost_view).await;
        check_last_resort(cluster, delete_restore_mark).await;
    });
}

#[test]
fn deleting_the_mark_of_a_lost_view_ends_an_outage() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        // Server 3 holds the proposal of server 1, and no vote with which it could leave the view.
        cluster.wait_until("server 1 leads", 5000, |it| it.get_status(1).leader == Some(1)).await;
        cluster.run_for(100).await;
        cluster.peers.lock().conditions.filter = Some(Box::new(|message| {
            let vote = decode_vote(&message.bytes).filter(|_| message.channel == Channel::Votes);
            vote.is_none_or(|vote| vote.subject != VoteSubject::Nullify).then_some(message)
        }));
        let view = stall_network(cluster).await;
        assert!(matches!(
            cluster.peers.lock().votes[&(1, 0, view)][0],
            VoteSubject::Notarize { .. }
        ));
        cluster.peers.lock().conditions.filter = None;
        lose_view(cluster, view).await;
        check_last_resort(cluster, async |disk| {
            let expected = RestoreMark::Resolved { epoch: 0, first_signable_view: view + 1 };
            assert_eq!(disk.keys.lock().restore_mark.take(), Some(expected));
        })
        .await;
    });
}

#[test]
fn a_lost_vote_that_a_peer_uses_to_leave_its_view_holds_no_fence() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        let view = stall_network(cluster).await;
        lose_view(cluster, view).await;
        let height = cluster.get_height();
        cluster.start_server(1).await;
        cluster.start_server(2).await;
        cluster.wait_until("new blocks", 5000, |cluster| cluster.get_height() > height + 3).await;
    });
}

async fn delete_restore_mark(disk: &DiskImage) {
    assert_eq!(disk.keys.lock().restore_mark.take(), Some(RestoreMark::Pending));
}

/// Leaves the stopped server 1 as the upgrade of a journal with damage in `view` does.
async fn lose_view(cluster: &Cluster, view: u64) {
    let disk = &cluster.servers[1].disk;
    disk.votes.content.lock().await.remove_blobs("v1-epoch-0", Some(&view.to_be_bytes())).unwrap();
    let mark = RestoreMark::Resolved { epoch: 0, first_signable_view: view + 1 };
    disk.keys.lock().restore_mark.get_or_insert(mark);
}

/// Stops every server but 3. Returns the view that server 1 has last voted to nullify.
async fn stall_network(cluster: &mut Cluster) -> u64 {
    cluster.crash_server(0).await;
    cluster.crash_server(2).await;
    cluster.run_for(3000).await;
    let view = cluster.get_status(1).view;
    assert!(cluster.peers.lock().votes[&(1, 0, view)].contains(&VoteSubject::Nullify));
    cluster.crash_server(1).await;
    view
}

/// Server 0 stays down, so the quorum needs server 1. It signs only after `delete_file`.
async fn check_last_resort(cluster: &mut Cluster, delete_file: impl AsyncFnOnce(&DiskImage)) {
    let has_new_block = |start_ms| {
        move |cluster: &Cluster| cluster.history.headers[&cluster.get_height()].time_ms > start_ms
    };
    let start_ms = cluster.get_time_ms();
    cluster.start_server(2).await;
    for are_votes_shown in [true, false] {
        cluster.start_server(1).await;
        cluster.run_for(4000).await;
        assert!(!has_new_block(start_ms)(cluster), "{are_votes_shown}");
        cluster.crash_server(1).await;
        cluster.peers.lock().conditions.filter = Some(Box::new(|it| Some(remove_held_votes(it))));
    }
    cluster.peers.lock().conditions.filter = None;
    delete_file(&cluster.servers[1].disk).await;
    cluster.start_server(1).await;
    cluster.wait_until("a new block", 5000, has_new_block(start_ms)).await;
    cluster.start_server(0).await;
    cluster.check_convergence().await;
    cluster.run_for(200).await;
    assert_eq!(cluster.servers[1].disk.keys.lock().loss_height, None);
}

#[test]
fn a_marked_restore_a_faulty_server_and_a_partition_do_not_fork_the_chain() {
    restore_beside_faulty_server(Some(RestoreMark::Pending));
}

/// Shows that the scenario has the votes for a fork: a restore without a mark is a second fault.
#[test]
#[should_panic(expected = "two blocks at one height")]
fn an_unmarked_restore_counts_as_a_fault() {
    restore_beside_faulty_server(None);
}

/// Server 0 is restored from a disk image. Server 1 is faulty, and returns to its own old image.
/// Server 2 was cut off since the images were taken, and server 3 is cut off since the restore.
fn restore_beside_faulty_server(restore_mark: Option<RestoreMark>) {
    let isolate_server = |cluster: &Cluster, server: usize| {
        cluster.peers.lock().conditions.cut_links =
            (0..4).flat_map(|peer| [(server, peer), (peer, server)]).collect();
    };
    Setup::new(4).run(async |cluster| {
        // Without the mark, a stale read may precede the fork.
        cluster.clients.allows_stale_reads = restore_mark.is_none();
        cluster.check_convergence().await;
        isolate_server(cluster, 2);
        cluster.run_for(500).await;
        let restored_disk = cluster.servers[0].disk.copy_synced().await;
        let mut faulty_disk = cluster.servers[1].disk.copy_synced().await;
        cluster.run_for(3000).await;
        cluster.crash_server(0).await;
        cluster.crash_server(1).await;
        restored_disk.keys.lock().restore_mark = restore_mark;
        cluster.servers[0].disk = restored_disk;
        std::mem::swap(&mut cluster.servers[1].disk, &mut faulty_disk);
        isolate_server(cluster, 3);
        cluster.start_server(1).await;
        for _ in 0..2 {
            cluster.crash_server(0).await;
            cluster.start_server(0).await;
            cluster.run_for(5000).await;
            assert!(!cluster.is_active(0));
        }

        cluster.crash_server(1).await;
        cluster.servers[1].disk = faulty_disk;
        // Server 2 holds votes of the faulty server that would keep that one fenced.
        cluster.crash_server(2).await;
        cluster.peers.lock().conditions = Conditions::default();
        cluster.start_server(1).await;
        cluster.start_server(2).await;
        cluster.wait_for_members().await;

        // The restored server now counts towards the quorum that resumes after a power loss.
        cluster.run_for(200).await;
        cluster.restart_founders(PowerLoss::DropAll).await;
        cluster.crash_server(3).await;
        let height = cluster.get_height();
        cluster.wait_until("new blocks", 10_000, |c| c.get_height() > height + 3).await;
    });
}

/// A server votes in view 100, is restored to view 90, and gets another proposal for view 100.
fn does_vote_twice(restore: Restore, do_peers_show_votes: bool) -> bool {
    let tuning = Tuning { dissemination: Dissemination::WholeBlocks, ..Tuning::default() };
    Setup { tuning, ..Setup::new(4) }.run(async |cluster| {
        // No vote from view 100 on arrives, so the network stays in that view.
        let (proposal_sender, proposals) = mpsc::channel();
        cluster.peers.lock().conditions.filter = Some(Box::new(move |message| {
            if message.channel == Channel::Proposals
                && let Some(ProposalMessage::Whole(block)) = decode_message(&message.bytes)
                && block.header.view == VOTE_VIEW
            {
                let _ = proposal_sender.send((message.sender, block));
            }
            (!is_late_vote(&message)).then_some(message)
        }));
        cluster
            .wait_until("view 90", 60_000, |cluster| cluster.get_status(0).view >= BACKUP_VIEW)
            .await;
        let mut backups = Vec::new();
        for server in &cluster.servers {
            backups.push(server.disk.copy_synced().await);
        }
        let count_voters = |cluster: &Cluster| {
            cluster.peers.lock().votes.keys().filter(|key| key.2 == VOTE_VIEW).count()
        };
        cluster
            .wait_until("the proposal of view 100", 10_000, |cluster| count_voters(cluster) == 1)
            .await;

        // From here the test plays the leader.
        let (leader, block) = proposals.try_recv().unwrap();
        let voter = (leader + 1) % 4;
        cluster.crash_server(leader).await;
        cluster.peers.lock().conditions.filter = Some(Box::new(move |message| {
            let message = if do_peers_show_votes { message } else { remove_held_votes(message) };
            (message.sender == voter || !is_late_vote(&message)).then_some(message)
        }));
        if restore == Restore::LatestImage {
            let has_entered = |cluster: &Cluster| cluster.get_status(voter).view == VOTE_VIEW;
            cluster.wait_until("the voter enters view 100", 200, has_entered).await;
            backups[voter] = cluster.servers[voter].disk.copy_synced().await;
        }
        propose_repeatedly(cluster, leader, voter, &block, 200).await;
        let first_vote = cluster.peers.lock().votes[&(voter, 0, VOTE_VIEW)][0];
        assert!(matches!(first_vote, VoteSubject::Notarize { .. }));

        cluster.crash_server(voter).await;
        let (disk, backup) = (&mut cluster.servers[voter].disk, backups.swap_remove(voter));
        match restore {
            Restore::DataDirectory => disk.data = backup.data,
            Restore::WholeImage | Restore::LatestImage => *disk = backup,
        }
        cluster.start_server(voter).await;
        let mut other_block = Block::clone(&block);
        other_block.body.nonce_roots = vec![block.header.compute_digest()];
        other_block.header.body_digest = other_block.body.compute_digest();
        other_block.header.nonce_root = other_block.body.build_nonce_tree().get_root();
        propose_repeatedly(cluster, leader, voter, &Arc::new(other_block), 6000).await;
        assert_eq!(cluster.get_status(voter).view, VOTE_VIEW);
        if cluster.peers.lock().find_double_signing().is_some() {
            return true;
        }

        // The voter must forget the leader's second vote, or the real leader would stay fenced too.
        cluster.crash_server(voter).await;
        cluster.start_server(voter).await;
        cluster.peers.lock().blocked.remove(&leader);
        cluster.peers.lock().conditions = Conditions::default();
        cluster.start_server(leader).await;
        cluster.check_convergence().await;
        false
    })
}

async fn propose_repeatedly(
    cluster: &mut Cluster,
    leader: usize,
    voter: usize,
    block: &Arc<Block>,
    duration_ms: u64,
) {
    let subject =
        VoteSubject::Notarize { parent_view: VOTE_VIEW - 1, block: block.header.compute_digest() };
    let signing_key = &cluster.keys.servers[leader].signing_key;
    let vote = encode_vote(
        Arc::new(cluster.network.clone()),
        leader as u16,
        signing_key,
        VOTE_VIEW,
        subject,
    );
    let proposal = encode_message(&ProposalMessage::Whole(block.clone()));
    for _ in 0..duration_ms / 50 {
        for (channel, bytes) in
            [(Channel::Proposals, proposal.clone()), (Channel::Votes, vote.clone())]
        {
            cluster.peers.lock().deliver_message(Message {
                sender: leader,
                recipient: voter,
                channel,
                bytes,
            });
        }
        cluster.run_for(50).await;
    }
}

fn is_late_vote(message: &Message) -> bool {
    message.channel == Channel::Votes
        && decode_vote(&message.bytes).is_some_and(|vote| vote.view >= VOTE_VIEW)
}

fn remove_held_votes(message: Message) -> Message {
    match decode_message(&message.bytes).filter(|_| message.channel == Channel::Recovery) {
        Some(RecoveryMessage::Response(id, Some(QueryResponse::Status(mut status)))) => {
            status.held_votes.clear();
            Message {
                bytes: encode_message(&RecoveryMessage::Response(
                    id,
                    Some(QueryResponse::Status(status)),
                )),
                ..message
            }
        }
        _ => message,
    }
}
