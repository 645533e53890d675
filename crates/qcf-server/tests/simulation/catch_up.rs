//! A server that is behind, while some or all of its peers are down.

use std::ops::Range;

use qcf_testing::{
    cluster::{Cluster, Setup},
    disk::DiskImage,
};

/// The wait for one dead peer's summary.
const SUMMARY_TIMEOUT_MS: u64 = 3000;

async fn start_next_epoch(cluster: &mut Cluster, servers: Range<usize>) {
    let epoch = cluster.network.get_config().epoch + 1;
    cluster.propose_change(None);
    let has_started =
        |it: &Cluster| servers.clone().all(|server| it.get_status(server).epoch == epoch);
    cluster.wait_until("the epoch starts", 10_000, has_started).await;
    cluster.run_for(1000).await;
}

#[test]
fn a_wiped_server_that_missed_a_change_waits_for_no_dead_peer() {
    Setup::new(10).run(async |cluster| {
        let (wiped, dead, healthy) = (0..2, 2, 3..10);
        start_next_epoch(cluster, 0..10).await;
        for server in wiped.clone() {
            cluster.crash_server(server).await;
            cluster.servers[server].disk.data = DiskImage::create_empty().data;
        }
        start_next_epoch(cluster, healthy.clone()).await;
        cluster.crash_server(dead).await;
        // The wiped servers hear each other, and start a transfer, before they learn of the change.
        healthy.clone().for_each(|server| cluster.set_paused(server, true));
        for server in wiped.clone() {
            cluster.start_server(server).await;
        }
        cluster.run_for(800).await;
        healthy.for_each(|server| cluster.set_paused(server, false));
        let has_copied =
            |it: &Cluster| wiped.clone().all(|server| it.get_status(server).height > 0);
        cluster.wait_until("both copy the logs", SUMMARY_TIMEOUT_MS / 2, has_copied).await;
    });
}

#[test]
fn servers_with_restored_data_answer_stale_reads_in_an_outage() {
    // Two of them hear each other, and so try a transfer again and again.
    for (restored_count, has_missed_change) in [(1, false), (2, false), (1, true), (2, true)] {
        Setup::new(7).run(async |cluster| {
            cluster.wait_for_members().await;
            let mut backups = Vec::new();
            for server in 0..restored_count {
                backups.push(cluster.servers[server].disk.copy_synced().await);
            }
            if has_missed_change {
                start_next_epoch(cluster, 0..7).await;
            }
            cluster.run_for(2000).await;
            let height = cluster.get_height();
            for server in 0..7 {
                cluster.crash_server(server).await;
            }
            for (server, backup) in backups.into_iter().enumerate() {
                cluster.servers[server].disk.data = backup.data;
                cluster.start_server(server).await;
            }
            cluster.run_for(1500).await;
            for _ in 0..20 {
                cluster.run_for(400).await;
                let tip = cluster.get_replica(0).unwrap().get_serving_tip();
                assert!(
                    tip.is_ok_and(|tip| tip.checkpoint.header.height < height),
                    "{restored_count} restored, has_missed_change is {has_missed_change}"
                );
            }
            for server in restored_count..7 {
                cluster.start_server(server).await;
            }
            cluster.check_convergence().await;
        });
    }
}
