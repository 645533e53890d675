//! Wall clocks that step, or that are wrong from the start.

use futures::FutureExt;
use qcf_testing::{
    byzantine::WithheldVotes,
    cluster::{Cluster, Setup},
};

const SERVER: usize = 0;
const DAY_MS: i64 = 24 * 3600 * 1000;

#[test]
fn a_server_keeps_committing_and_gossiping_after_its_clock_steps() {
    for offset_ms in [-60_000, 60_000] {
        Setup::new(4).run(async |cluster| {
            cluster.check_convergence().await;
            cluster.run_for(1000).await;
            let (replica, submission) =
                (cluster.get_replica(SERVER).unwrap().clone(), cluster.create_submission());
            cluster.set_clock_offset(SERVER, offset_ms);
            cluster.run_for(10).await;
            let mut receipt = Box::pin(replica.submit_record(submission));
            assert!(receipt.as_mut().now_or_never().is_none());
            cluster.run_within_limits(4000).await;
            assert!(
                receipt.now_or_never().is_some_and(|receipt| receipt.is_ok()),
                "{offset_ms} ms"
            );
        });
    }
}

#[test]
fn a_server_votes_at_once_when_its_fast_clock_is_set_back() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        cluster.set_clock_offset(SERVER, 60_000);
        // Large messages draw on the peers' budgets, which must refill after the step too.
        for _ in 0..10 {
            cluster.send_bulk_records(200);
            cluster.run_for(200).await;
        }
        cluster.set_clock_offset(SERVER, 0);
        cluster.send_bulk_records(400);
        // From here every quorum needs it.
        cluster.add_attack(1, WithheldVotes::default());
        cluster.run_within_limits(5000).await;
    });
}

#[test]
fn only_a_server_whose_clock_is_wrong_reports_it_and_is_not_active() {
    for (offset_ms, is_restarted) in [(-60_000, false), (-DAY_MS, true), (DAY_MS, true)] {
        Setup::new(4).run(async |cluster| {
            cluster.check_convergence().await;
            if is_restarted {
                cluster.crash_server(SERVER).await;
            }
            cluster.set_clock_offset(SERVER, offset_ms);
            cluster.start_server(SERVER).await;
            let is_reported = |cluster: &Cluster| cluster.get_status(SERVER).is_clock_wrong;
            cluster.wait_until("the server reports its clock", 10_000, is_reported).await;
            cluster.run_for(1000).await;
            assert_eq!(
                (0..4).map(|server| cluster.is_active(server)).collect::<Vec<_>>(),
                [false, true, true, true]
            );

            cluster.set_clock_offset(SERVER, 0);
            cluster.check_convergence().await;
        });
    }
}

#[test]
fn a_clock_that_stood_still_during_an_outage_gives_no_block_its_time() {
    const OUTAGE_MS: u64 = 20_000;
    // One of them leads the first view after the outage.
    for slow_server in 0..4 {
        Setup::new(4).run(async |cluster| {
            cluster.check_convergence().await;
            for server in 0..4 {
                cluster.crash_server(server).await;
            }
            let stop_ms = cluster.get_time_ms();
            cluster.run_for(OUTAGE_MS).await;
            cluster.set_clock_offset(slow_server, -(OUTAGE_MS as i64));
            for server in 0..4 {
                cluster.start_server(server).await;
            }
            let has_resumed = |cluster: &Cluster| {
                cluster.history.headers[&cluster.get_height()].time_ms > stop_ms + OUTAGE_MS
            };
            cluster.wait_until("a block with the current time", 5000, has_resumed).await;
            let outage = stop_ms + 1..stop_ms + OUTAGE_MS;
            let mut headers = cluster.history.headers.values();
            assert_eq!(headers.find(|header| outage.contains(&header.time_ms)), None);
        });
    }
}
