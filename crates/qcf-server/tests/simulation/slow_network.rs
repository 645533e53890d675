//! The timeouts that grew on a slow network, once that network is fast again.

use qcf_testing::{
    byzantine::WithheldVotes,
    cluster::{Cluster, Setup},
};

const SERVER_COUNT: usize = 4;

#[test]
fn a_crash_soon_after_a_slow_network_has_healed_stays_within_the_limits() {
    Setup::new(SERVER_COUNT).run(async |cluster| {
        raise_timeouts(cluster, 1500).await;
        cluster.run_for(10_000).await;
        let leader = cluster.get_status(0).leader.unwrap().into();
        cluster.add_attack(leader, WithheldVotes::default());
        cluster.crash_server(leader).await;
        cluster.run_within_limits(10_000).await;
    });
}

/// Delays every message by `delay_ms` until the network commits again, and then heals it.
async fn raise_timeouts(cluster: &mut Cluster, delay_ms: u64) {
    cluster.check_convergence().await;
    cluster.peers.lock().conditions.delay_ms = delay_ms..=delay_ms;
    cluster.run_for(4 * delay_ms).await;
    let height = cluster.get_height() + 2;
    cluster.wait_until("a commit", 300_000, |cluster| cluster.get_height() >= height).await;
    cluster.peers.lock().conditions.delay_ms = 35..=45;
    cluster.check_convergence().await;
    assert!(cluster.get_status(0).timeout_factor > 1);
}
