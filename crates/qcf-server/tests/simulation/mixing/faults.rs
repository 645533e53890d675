//! No accepted envelope is lost when servers stop or lose their disks.

mod stages;

use qcf_protocol::Rejection;
use qcf_store::fault_injection::PowerLoss;
use qcf_testing::{
    cluster::{Cluster, Setup},
    disk::{DiskImage, list_tree},
};

use super::{HOUR_MS, step_clocks};

/// The hops of a batch among 7 servers.
const HOP_COUNT: usize = 3;

#[test]
fn a_batch_survives_the_loss_of_its_latest_attesters_at_every_step() {
    for hop_count in 1..=HOP_COUNT {
        Setup::for_mixing(7).run(async |cluster| {
            let attesters = run_until_hop(cluster, hop_count).await;
            for &server in &attesters[..2] {
                wipe_server(cluster, server).await;
            }
            cluster.wait_for_deliveries(60_000).await;
        });
    }
}

#[test]
fn a_batch_survives_a_power_loss_everywhere_at_every_step() {
    for hop_count in 0..=HOP_COUNT {
        Setup::for_mixing(7).run(async |cluster| {
            run_until_hop(cluster, hop_count).await;
            cluster.restart_founders(PowerLoss::DropAll).await;
            cluster.wait_for_deliveries(60_000).await;
        });
    }
}

#[test]
fn a_batch_whose_output_is_damaged_everywhere_starts_again() {
    for hop_count in [1, HOP_COUNT] {
        Setup::for_mixing(7).run(async |cluster| {
            run_until_hop(cluster, hop_count).await;
            for server in 0..7 {
                damage_outputs(cluster, server).await;
            }
            for server in 0..7 {
                cluster.start_server(server).await;
            }
            let has_restarted = |cluster: &Cluster| {
                cluster
                    .get_mixing_state()
                    .batches
                    .iter()
                    .any(|(id, batch)| batch.get_next_hop(*id).attempt == 1)
            };
            cluster.wait_until("the batch starts again", 60_000, has_restarted).await;
            cluster.wait_for_deliveries(60_000).await;
        });
    }
}

/// journal/bugs/fixed/mixing/audit-cache-1.md
#[test]
fn a_server_that_cannot_write_its_audit_cache_keeps_mixing() {
    Setup::for_mixing(4).run(async |cluster| {
        cluster.start_sends(1).await;
        for server in &cluster.servers[..4] {
            std::fs::remove_dir(server.disk.data.path().join("mixing-audit")).unwrap();
        }
        cluster.wait_for_deliveries(30_000).await;
        assert!(cluster.servers.iter().all(|server| server.errors.is_empty()));
    });
}

#[test]
fn an_outage_of_a_day_loses_no_accepted_envelope() {
    Setup::for_mixing(7).run(async |cluster| {
        run_until_hop(cluster, 1).await;
        step_clocks(cluster, 24 * HOUR_MS);
        cluster.restart_founders(PowerLoss::DropAll).await;
        cluster.wait_for_deliveries(60_000).await;
    });
}

/// journal/bugs/fixed/server/reserver-404.md
#[test]
fn servers_resume_after_their_disks_fill_between_a_late_batch_and_the_next_snapshot() {
    Setup::for_mixing(4).run(async |cluster| {
        // No other record has the expiry of this slot.
        let terms = cluster.get_send_terms().await;
        let send =
            cluster.create_send(&terms, &[terms.get_open_slots(&cluster.network).start + 20]);
        cluster.sends.push(send);
        cluster.wait_for_acceptances(3000).await;
        step_clocks(cluster, 3 * HOUR_MS);
        cluster.restart_founders(PowerLoss::DropAll).await;
        cluster.wait_for_deliveries(60_000).await;
        cluster.run_for(100).await;
        cluster.servers.iter().for_each(|it| it.disk.data.device.set_full(true));
        let has_stopped = |it: &Cluster| it.servers[..4].iter().all(|it| !it.errors.is_empty());
        cluster.wait_until("every server stops", 5000, has_stopped).await;
        for server in &cluster.servers[..4] {
            let entries = std::fs::read_dir(server.disk.data.path().join("mailboxes")).unwrap();
            let mut names = entries.map(|it| it.unwrap().file_name().into_string().unwrap());
            assert!(names.any(|name| name.starts_with("expired-before-")));
        }
        cluster.check_convergence().await;
    });
}

#[test]
fn a_key_is_generated_without_f_servers_and_after_a_power_loss_at_every_step() {
    for stop_ms in [100, 400, 700, 1000] {
        Setup::for_mixing(7).run(async |cluster| {
            let has_dkg = |cluster: &Cluster| cluster.get_mixing_state().keys.dkg.is_some();
            cluster.wait_until("the DKG begins", 10_000, has_dkg).await;
            cluster.run_for(stop_ms).await;
            cluster.restart_founders(PowerLoss::DropAll).await;
            cluster.crash_server(2).await;
            cluster.crash_server(5).await;
            cluster.start_sends(2).await;
            cluster.wait_for_acceptances(5000).await;
            cluster.wait_for_deliveries(60_000).await;
        });
    }
}

#[test]
fn a_wiped_server_copies_the_envelopes_and_mixes_them_and_refuses_their_work() {
    Setup::for_mixing(4).run(async |cluster| {
        let terms = cluster.get_send_terms().await;
        let slot = terms.get_open_slots(&cluster.network).start + 50;
        let [first, reuse] = cluster.create_sends_with_one_point(&terms, [slot, slot + 1]);
        cluster.sends.push(first);
        cluster.wait_for_acceptances(3000).await;
        cluster.run_for(25_000).await;
        cluster.crash_server(3).await;
        let keys = cluster.servers[3].disk.keys.clone();
        cluster.servers[3].disk = DiskImage { keys, ..DiskImage::create_empty() };
        cluster.start_server(3).await;
        cluster.wait_for_members().await;
        assert_eq!(cluster.get_status(3).state_transfers_total, 1);
        let replica = cluster.get_replica(3).unwrap().clone();
        let answer = cluster.run_request(replica.submit_envelopes(reuse.submission)).await;
        assert_eq!(answer, Some(Err(Rejection::Invalid)));
        let answer = cluster
            .run_request(replica.submit_envelopes(cluster.sends[0].submission.clone()))
            .await;
        answer.unwrap().unwrap().verify(&cluster.network, &cluster.sends[0].submission).unwrap();
        cluster.crash_server(0).await;
        cluster.wait_for_deliveries(60_000).await;
    });
}

/// Returns the attesters of hop number `hop_count` of a new batch, as soon as a block holds it.
async fn run_until_hop(cluster: &mut Cluster, hop_count: usize) -> Vec<usize> {
    cluster.start_sends(3).await;
    cluster.wait_for_acceptances(3000).await;
    let find_batch = |cluster: &Cluster| {
        cluster
            .get_mixing_state()
            .batches
            .into_values()
            .find(|batch| batch.closing_ms.is_some() && batch.authors.len() == hop_count)
    };
    cluster
        .wait_until("the hop is committed", 30_000, |cluster| find_batch(cluster).is_some())
        .await;
    let output = find_batch(cluster).unwrap().output;
    output.iter().flat_map(|output| output.attesters.iter()).map(usize::from).collect()
}

/// Leaves `server` stopped.
pub async fn damage_outputs(cluster: &mut Cluster, server: usize) {
    cluster.crash_server(server).await;
    let disk = &cluster.servers[server].disk;
    list_tree(&disk.data.path().join("mixing")).into_iter().for_each(|it| disk.invert_byte(it, 0));
}

/// Leaves `server` stopped.
async fn wipe_server(cluster: &mut Cluster, server: usize) {
    cluster.crash_server(server).await;
    cluster.servers[server].disk = DiskImage::create_empty();
}
