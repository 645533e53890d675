//! An exit releases a large slot while notices arrive, beside servers that lie.

use qcf_testing::{
    byzantine::{SelectiveGossip, WithheldVotes},
    cluster::{Cluster, Setup},
};

use crate::exhaustion::{get_server_count, list_byzantine_servers, settle_cluster};

const RECORD_COUNT: usize = 40_000;

#[test]
fn a_release_is_saved_at_18000_records_a_second_and_delays_no_record_with_work() {
    Setup::new(get_server_count()).run(async |cluster| {
        settle_cluster(cluster).await;
        check_release(cluster, 18_000).await;
    });
}

/// Every view then takes a round trip longer, since each voter that a quorum needs has to fetch.
#[test]
fn gossip_that_only_some_voters_get_leaves_the_honest_servers_their_quotas() {
    Setup { mailbox_bits: 3, ..Setup::new(get_server_count()) }.run(async |cluster| {
        settle_cluster(cluster).await;
        for server in list_byzantine_servers() {
            cluster.add_attack(server, SelectiveGossip::new(0, 40).with_groups());
            cluster.add_attack(server, WithheldVotes::default());
        }
        cluster.run_for(2000).await;
        check_release(cluster, 10_000).await;
    });
}

async fn check_release(cluster: &mut Cluster, min_records_per_s: u64) {
    let (earlier_tip, start_ms) = (cluster.get_honest_tip(), cluster.get_time_ms());
    let expected_count = cluster.exit.saved_record_count + RECORD_COUNT;
    cluster.send_bulk_records(RECORD_COUNT);
    let is_saved = |cluster: &Cluster| cluster.exit.saved_record_count >= expected_count;
    let duration_ms = cluster.wait_until("the release is saved", 20_000, is_saved).await;
    let (records_per_s, stall_ms) =
        (RECORD_COUNT as u64 * 1000 / duration_ms, cluster.get_longest_stall_ms(start_ms));
    println!("{records_per_s} records a second; longest wait for a record with work {stall_ms} ms");
    assert!(records_per_s >= min_records_per_s && stall_ms < 1000);
    cluster.check_honest_leaders(&earlier_tip);
    cluster.check_convergence().await;
}
