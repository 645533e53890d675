//! A client submits the same records to every server.

use futures::{FutureExt, future::try_join_all};
use qcf_testing::cluster::{Cluster, Setup};

/// One origin's quota is 6 records with work, so its full queue alone would need 24 blocks. If the queues
/// drained that slowly, that little work would keep those of all servers full.
#[test]
fn paid_records_that_every_server_holds_are_committed_at_the_rate_of_all_servers() {
    const SERVER_COUNT: usize = 7;
    const RECORD_COUNT: usize = 144;
    const MAX_BLOCK_COUNT: u64 = 9;
    Setup::new(SERVER_COUNT).run(async |cluster| {
        cluster.check_convergence().await;
        let mut requests = Vec::new();
        for _ in 0..RECORD_COUNT {
            let paid = cluster.create_submission();
            for server in 0..SERVER_COUNT {
                let (replica, paid) = (cluster.get_replica(server).unwrap().clone(), paid.clone());
                requests.push(async move { replica.submit_record(paid).await });
            }
        }
        let mut receipts = try_join_all(requests);
        assert!((&mut receipts).now_or_never().is_none());
        let height = cluster.get_height() + MAX_BLOCK_COUNT;
        let is_reached = |cluster: &Cluster| cluster.get_height() > height;
        cluster.wait_until("more blocks", 10_000, is_reached).await;
        receipts.now_or_never().expect("a record has no receipt").unwrap();
        cluster.check_convergence().await;
    });
}
