//! A disk that stops responding under a running server.

use qcf_ceremony::RestoreMark;
use qcf_testing::cluster::{Cluster, Setup};

#[test]
fn a_server_whose_vote_journal_is_stalled_is_not_active_and_votes_again_afterwards() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        let stall = cluster.servers[0].disk.votes.stall_lock.clone().write_owned().await;
        cluster.wait_until("the stall is reported", 7000, |it: &Cluster| !it.is_active(0)).await;
        for _ in 0..50 {
            cluster.run_for(200).await;
            assert!(!cluster.is_active(0));
        }
        drop(stall);
        cluster.check_convergence().await;
        cluster.crash_server(1).await;
        let height = cluster.get_height();
        cluster.wait_until("new blocks", 5000, |cluster| cluster.get_height() > height + 3).await;
    });
}

/// A read of the key directory at the start of an epoch blocks the event loop as a pause does.
#[test]
fn a_server_whose_event_loop_is_blocked_is_not_active() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        cluster.set_paused(0, true);
        cluster.wait_until("the stall is reported", 7000, |it: &Cluster| !it.is_active(0)).await;
        cluster.set_paused(0, false);
        cluster.check_convergence().await;
        assert!(cluster.is_active(0));
    });
}

#[test]
fn a_change_of_the_parameters_needs_no_read_of_the_roster_keys() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        set_keys_readable(cluster, false);
        cluster.propose_change(None);
        cluster.wait_until("the change", 10_000, |it| it.get_status(0).epoch == 1).await;
        set_keys_readable(cluster, true);
        cluster.run_for(3000).await;
        assert!(cluster.is_active(0));
    });
}

#[test]
fn a_server_votes_once_the_roster_keys_that_its_start_could_not_read_are_readable() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        cluster.crash_server(0).await;
        set_keys_readable(cluster, false);
        cluster.start_server(0).await;
        cluster.run_for(1000).await;
        set_keys_readable(cluster, true);
        cluster.run_for(15_000).await;
        assert!(cluster.is_active(0), "the roster keys were not read again");
    });
}

#[test]
fn a_server_votes_once_the_roster_keys_that_a_handover_could_not_read_are_readable() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        set_keys_readable(cluster, false);
        cluster.propose_change(Some(vec![0, 1, 2, 3]));
        cluster.wait_until("the handover", 20_000, |it| it.get_status(0).epoch == 1).await;
        cluster.run_for(2000).await;
        assert!(!cluster.is_active(0));
        set_keys_readable(cluster, true);
        cluster.crash_server(1).await;
        cluster.run_for(500).await;
        let height = cluster.get_height();
        cluster.wait_until("new blocks", 15_000, |it| it.get_height() > height + 3).await;
    });
}

#[test]
fn keys_that_become_readable_in_an_outage_end_it_unless_the_vote_journal_was_restored() {
    for is_restored in [false, true] {
        Setup::new(4).run(async |cluster| {
            cluster.check_convergence().await;
            let old_votes = cluster.servers[0].disk.votes.copy_synced().await;
            // Every later certificate then holds a vote of server 0.
            cluster.crash_server(1).await;
            cluster.run_for(2000).await;
            cluster.crash_server(0).await;
            if is_restored {
                cluster.servers[0].disk.votes = old_votes;
            }
            set_keys_readable(cluster, false);
            cluster.start_server(0).await;
            cluster.run_for(5000).await;
            set_keys_readable(cluster, true);
            let height = cluster.get_height();
            cluster.run_for(15_000).await;
            let mark = cluster.servers[0].disk.keys.lock().restore_mark;
            assert_eq!(mark, is_restored.then_some(RestoreMark::Pending));
            assert_eq!(cluster.get_height() > height + 3, !is_restored);
        });
    }
}

fn set_keys_readable(cluster: &Cluster, is_readable: bool) {
    cluster.servers[0].disk.keys.lock().is_unreadable = !is_readable;
}
