//! How long `damaged/` keeps a store that cannot be opened.

use std::fs;

use qcf_store::fault_injection::PowerLoss;
use qcf_testing::{
    cluster::{Cluster, Setup},
    disk::list_tree,
};

const DAMAGED: usize = 2;
const LAGGING: usize = 3;

#[test]
fn a_damaged_store_is_kept_until_a_current_state_replaces_it() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        cluster.run_for(11_000).await;
        cluster.stop_server(LAGGING, PowerLoss::KeepAll).await;
        cluster.run_for(25_000).await;
        for server in 0..LAGGING {
            cluster.crash_server(server).await;
        }
        let directory = cluster.servers[DAMAGED].disk.data.path().join("mailboxes");
        let original_content = fs::read(directory.join("period-0")).unwrap();
        // A checkpoint in the block log would keep the server from accepting an older state.
        fs::remove_dir_all(directory.with_file_name("blocks")).unwrap();
        cluster.start_server(LAGGING).await;
        let mut expected_contents = vec![original_content];
        // The second damage hits the store that holds the lagging server's state.
        for round in 0..2 {
            let directory = cluster.servers[DAMAGED].disk.data.path().join("mailboxes");
            if round == 1 {
                expected_contents.push(fs::read(directory.join("period-0")).unwrap());
            }
            for name in ["snapshot", "snapshot-copy"] {
                fs::write(directory.join(name), "damage").unwrap();
            }
            cluster.start_server(DAMAGED).await;
            let has_copied = |it: &Cluster| it.get_status(DAMAGED).state_transfers_total > 0;
            cluster.wait_until("a copy of the old state", 10_000, has_copied).await;
            cluster.run_for(2000).await;
            assert!(list_quarantined_periods(cluster) == expected_contents, "round {round}");
            cluster.stop_server(DAMAGED, PowerLoss::KeepAll).await;
        }

        for server in 0..LAGGING {
            cluster.start_server(server).await;
        }
        cluster.check_convergence().await;
        let is_removed = |cluster: &Cluster| list_quarantined_periods(cluster).is_empty();
        cluster.wait_until("the quarantine is removed", 12_000, is_removed).await;
    });
}

/// Returns the content of each copy of period 0, oldest first.
fn list_quarantined_periods(cluster: &Cluster) -> Vec<Vec<u8>> {
    let mut paths = list_tree(&cluster.servers[DAMAGED].disk.data.path().join("damaged"));
    paths.retain(|path| path.ends_with("period-0"));
    paths.sort();
    paths.iter().map(|path| fs::read(path).unwrap()).collect()
}
