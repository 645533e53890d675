//! Every server loses power at once, so no peer can make up for a missing sync.

use qcf_store::fault_injection::PowerLoss;
use qcf_testing::cluster::{Cluster, Setup};

#[test]
fn every_receipt_survives_a_power_loss_everywhere() {
    // Before the first snapshot with records, after it, and after one that follows a new period.
    for duration_ms in [1000, 11_000, 21_000] {
        for power_loss in [PowerLoss::DropAll, PowerLoss::Tear { seed: duration_ms }] {
            println!("{power_loss:?} after {duration_ms} ms");
            Setup { period_ms: 18_000, ..Setup::new(4) }.run(async |cluster| {
                cluster.check_convergence().await;
                cluster.run_for(duration_ms).await;
                let saved_count = cluster.history.count_saved_records();
                let has_saved =
                    |cluster: &Cluster| cluster.history.count_saved_records() > saved_count;
                cluster.wait_until("a receipt", 1000, has_saved).await;

                cluster.restart_founders(power_loss).await;
                cluster.check_convergence().await;
                for server in 0..4 {
                    assert_eq!(cluster.get_status(server).state_transfers_total, 0);
                    assert_eq!(cluster.get_status(server).storage.index_rebuilds_total, 0);
                }
            });
        }
    }
}

/// The power fails during a later write of a copy of the vote journal in each round.
/// Then either nothing else happens, or every server also loses the same copy.
#[test]
fn a_bare_quorum_resumes_after_a_power_loss_in_any_write_and_the_loss_of_a_copy() {
    let mut torn_count = 0;
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        for round in 0..90 {
            let is_writing = |server: &qcf_testing::cluster::Server| {
                server.disk.votes.copies.lock().iter().flatten().any(Option::is_none)
            };
            for _ in 0..round / 3 {
                cluster.run_for(2).await;
                cluster
                    .wait_until("a write", 5000, |it| it.servers[..4].iter().any(is_writing))
                    .await;
            }
            for server in 0..4 {
                cluster.crash_server(server).await;
                let votes = &mut cluster.servers[server].disk.votes;
                if votes.copies.lock().iter().flatten().any(Option::is_none) {
                    torn_count += 1;
                }
                if round % 3 < 2 {
                    votes.copies.lock()[round % 3][round % 2] = None;
                    *votes = votes.copy_synced().await;
                }
            }
            let start_ms = cluster.get_time_ms();
            for server in (0..4).filter(|&server| server != round % 4) {
                cluster.start_server(server).await;
            }
            let has_new_block =
                |it: &Cluster| it.history.headers[&it.get_height()].time_ms > start_ms;
            cluster.wait_until("a new block", 15_000, has_new_block).await;
            cluster.start_server(round % 4).await;
            cluster.wait_for_members().await;
        }
        cluster.check_convergence().await;
        assert_eq!(cluster.peers.lock().find_double_signing(), None);
        assert!(cluster.servers.iter().all(|it| it.disk.keys.lock().restore_mark.is_none()));
    });
    assert!(torn_count >= 87, "only {torn_count} writes were interrupted");
}
