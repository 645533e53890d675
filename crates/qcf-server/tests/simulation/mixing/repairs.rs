//! Repairs of a key beside servers that are down, and beside a batch that is being mixed.

use std::fs;

use qcf_server::replica::{
    ExportFiles, ExportRequest, ExportResult,
    messages::{JobRequest, Query, RecoveryMessage, decode_message},
};
use qcf_testing::cluster::{Cluster, Setup};

use super::{
    roster::{list_share_numbers, send_into_last_slot},
    step_clocks,
};

/// The dead server stays among the holders, so no repair has more holders than the key.
#[test]
fn a_server_gets_its_shares_back_while_another_holder_is_dead() {
    Setup::for_mixing(7).run(async |cluster| {
        send_into_last_slot(cluster).await;
        cluster.crash_server(6).await;
        delete_and_repair_shares(cluster, 1).await;
        step_clocks(cluster, 125_000);
        cluster.wait_for_deliveries(60_000).await;
    });
}

#[test]
fn the_export_of_a_batch_has_the_sharing_that_decrypted_it_after_a_repair_between_its_hops() {
    Setup::for_mixing(4).run(async |cluster| {
        cluster.peers.lock().conditions.filter = Some(Box::new(|message| {
            let is_second_hop = matches!(
                decode_message(&message.bytes),
                Some(RecoveryMessage::Query(_, Query::Mixing(job)))
                    if matches!(*job, JobRequest::AttestHop(hop) if hop.statement.hop.index == 1)
            );
            (!is_second_hop).then_some(message)
        }));
        cluster.start_sends(1).await;
        let has_hop = |cluster: &Cluster| {
            cluster.get_mixing_state().batches.values().any(|batch| batch.authors.len() == 1)
        };
        cluster.wait_until("the first hop is committed", 30_000, has_hop).await;
        delete_and_repair_shares(cluster, 3).await;
        cluster.peers.lock().conditions.filter = None;
        cluster.wait_for_deliveries(120_000).await;
        cluster.run_for(1000).await;

        let files = ExportFiles::new(cluster.servers[0].disk.data.path(), 0);
        let _lock = files.submit_request(&ExportRequest { slot: None, index: None }).unwrap();
        let read_result = || -> Option<ExportResult> {
            serde_json::from_slice(&fs::read(files.get_result_path()).ok()?).ok()
        };
        cluster.wait_until("the export ends", 30_000, |_| read_result().is_some()).await;
        let expected = cluster.get_mixing_state().keys.list_keys()[0].public.compute_digest();
        assert_eq!(read_result().unwrap().unwrap().key_set_digest, expected);
    });
}

async fn delete_and_repair_shares(cluster: &mut Cluster, server: usize) {
    cluster.crash_server(server).await;
    cluster.servers[server].disk.keys.lock().mixing_shares.clear();
    cluster.start_server(server).await;
    let has_shares = |cluster: &Cluster| {
        let share_number = cluster.get_mixing_state().keys.list_keys()[0].share_number;
        list_share_numbers(cluster, server).contains(&share_number)
    };
    cluster.wait_until("the server has shares of the first key", 60_000, has_shares).await;
}
