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
