//! A bare quorum, of which one server has a slow disk or slow cores.

use std::time::Duration;

use qcf_testing::{cluster::Setup, limits::MAX_STALL_MS};

const SENDS_PER_S: usize = 500;

/// See `journal/bugs/fixed/server/stall-1.md`.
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

/// At this speed the server needs more than both of its cores to verify every envelope.
#[test]
fn a_bare_quorum_does_not_wait_for_the_proof_checks_of_a_starved_server() {
    let (_, waiting_count) = send_beside_starved_server(20);
    assert!(waiting_count <= 2 * SENDS_PER_S, "{waiting_count} sends wait");
}

/// Five seconds have 33 views, and a fetch of envelopes adds two thirds to a view.
#[test]
fn a_server_that_lags_with_its_checks_does_not_wait_for_envelopes_that_it_holds() {
    let (block_count, _) = send_beside_starved_server(8);
    assert!(block_count >= 30, "{block_count} blocks were committed");
}

/// Sends for 5 s. Returns the number of blocks, and of sends that are not accepted by then. See
/// `journal/bugs/fixed/server/storm-1.md`.
fn send_beside_starved_server(cpu_slowdown: u32) -> (u64, usize) {
    let setup = Setup { slot_s: 3600, cover_per_mailbox_per_hour: 1, ..Setup::for_mixing(7) };
    setup.run(async |cluster| {
        cluster.peers.lock().conditions.delay_ms = 48..=52;
        let terms = cluster.get_send_terms().await;
        let time_ms = terms.get_view().get_checkpoint().get_header().time_ms;
        let slot = cluster.network.get_open_slots(time_ms).start;
        for server in 5..7 {
            cluster.crash_server(server).await;
        }
        *cluster.get_machine(0).cpu_slowdown.lock() = cpu_slowdown;
        cluster.run_for(2000).await;
        let start_height = cluster.get_height();
        for _ in 0..50 {
            for _ in 0..SENDS_PER_S / 10 {
                let send = cluster.create_send(&terms, &[slot]);
                cluster.sends.push(send);
            }
            cluster.run_for(100).await;
        }
        let [starved_lag_ms, lag_ms] = [0, 1].map(|it| cluster.get_status(it).loop_lag_ms);
        assert!(starved_lag_ms > 2.0 && lag_ms < 0.1, "lags of {starved_lag_ms} and {lag_ms} ms");
        let waiting_count = cluster.sends.iter().filter(|send| send.batches.is_none()).count();
        (cluster.get_height() - start_height, waiting_count)
    })
}
