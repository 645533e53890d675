//! A bare quorum, of which one server has a slow disk.

use std::time::Duration;

use qcf_testing::{cluster::Setup, limits::MAX_STALL_MS};

/// See `journal/bug-stall-1.md`.
#[test]
fn one_slow_disk_in_a_bare_quorum_stops_no_commits() {
    Setup::new(7).run(async |cluster| {
        cluster.peers.lock().conditions.delay_ms = 48..=52;
        cluster.wait_for_members().await;
        cluster.crash_server(0).await;
        cluster.servers[0].disk_latency.sync = Duration::from_millis(200);
        cluster.start_server(0).await;
        cluster.run_for(5000).await;
        for server in 5..7 {
            cluster.crash_server(server).await;
        }
        let start_ms = cluster.get_time_ms();
        cluster.run_for(14_000).await;
        let gap_ms = cluster.get_longest_gap_ms(&cluster.servers[4].commit_times_ms, start_ms);
        assert!(gap_ms <= MAX_STALL_MS, "no commit for {gap_ms} ms");
    });
}
