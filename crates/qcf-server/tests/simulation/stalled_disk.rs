//! A disk that stops responding under a running server.

use crate::cluster::{Cluster, Setup};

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

/// Open: see `journal/bug-quorum-2.md`.
#[test]
#[should_panic(expected = "the roster keys were not read again")]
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

/// Unreadable keys of server 0 load as absent ones, like those of an erased version.
fn set_keys_readable(cluster: &Cluster, is_readable: bool) {
    cluster.servers[0].disk.keys.lock().first_version = (!is_readable).into();
}
