//! Damage to the data directory on every server at once, the bounds of the block log, and disk
//! errors.

use std::{
    fs,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use futures::FutureExt;
use qcf_protocol::{LogId, Nonce, PageRequest, Record, Rejection};
use qcf_server::replica::{StorageStatus, messages::QueryResponse};
use qcf_store::{BlockLog, fault_injection::PowerLoss};
use qcf_testing::{
    cluster::{Cluster, Setup},
    disk::DiskImage,
};
use rand::RngExt;

use crate::transfer::alter_answers;

const PERIOD_FILE: &str = "mailboxes/period-0";
const INDEX_FILE: &str = "index/segment-0000000000";
/// The offset of the first record in a period file.
const FIRST_RECORD_OFFSET: usize = 4096;
const RECORD_FRAME_SIZE: usize = 332;
const EXTENT_SIZE: usize = 10_696;
const FIRST_PAGE: PageRequest =
    PageRequest { log: LogId { period: 0, mailbox: 0 }, length: 1, start: 0, end: 1 };

#[test]
fn running_servers_repair_what_a_read_finds_and_keep_committing() {
    Setup::new(4).run(async |cluster| {
        save_records(cluster, 800).await;
        // Another extent on each server, another record of one extent, another byte of one record.
        for (round, offset_step) in (1..).zip([EXTENT_SIZE, RECORD_FRAME_SIZE, 1]) {
            let start_ms = cluster.get_time_ms();
            for server in 0..4 {
                let offset = FIRST_RECORD_OFFSET + server * offset_step;
                cluster.servers[server].disk.invert_byte(PERIOD_FILE, offset);
                assert!(!cluster.audit_server(server));
            }
            let is_repaired = |cluster: &Cluster| {
                assert!((0..4).all(|server| cluster.is_active(server)));
                (0..4).all(|server| get_storage(cluster, server).repairs_total == round)
            };
            cluster.wait_until("every server is repaired", 1000, is_repaired).await;
            cluster.check_convergence().await;
            assert!(cluster.get_longest_stall_ms(start_ms) < 1000);
        }
        check_no_restart_or_transfer(cluster);
    });
}

#[test]
fn the_scrub_finds_flipped_bits_and_bad_sectors_without_a_reader() {
    Setup::new(4).run(async |cluster| {
        save_records(cluster, 800).await;
        let disks = cluster.servers.iter().map(|server| &server.disk).collect::<Vec<_>>();
        disks[0].flip_bit(PERIOD_FILE, 1);
        disks[1].flip_bit(PERIOD_FILE, FIRST_RECORD_OFFSET + EXTENT_SIZE - 50);
        disks[2].flip_bit(PERIOD_FILE, FIRST_RECORD_OFFSET + 2 * EXTENT_SIZE);
        disks[3].data.device.add_bad_range(PERIOD_FILE, 20_000..40_000);
        let is_repaired = |cluster: &Cluster| {
            (0..4).map(|server| get_storage(cluster, server)).all(|storage| {
                storage.repairs_total > 0 && storage.repairs_total == storage.damage_found_total
            })
        };
        cluster.wait_until("the scrub has found the damage", 22_000, is_repaired).await;
        assert_eq!(cluster.servers[3].disk.data.device.count_bad_blocks(), 0);
        cluster.check_convergence().await;
        let storage = get_storage(cluster, 0);
        assert!(storage.log_bytes > 800 * 332 && storage.scrubbed_bytes_total > 800 * 332);
        check_no_restart_or_transfer(cluster);
    });
}

/// The snapshot holds the first records, and the block log alone holds the last.
#[test]
fn a_flipped_bit_in_any_file_on_every_server_heals_after_a_power_loss_everywhere() {
    let cases = [
        ("mailboxes/snapshot", 0..usize::MAX),
        ("mailboxes/snapshot-copy", 0..usize::MAX),
        ("mailboxes/scrub", 0..usize::MAX),
        (PERIOD_FILE, 0..4 * 20),
        (PERIOD_FILE, FIRST_RECORD_OFFSET..FIRST_RECORD_OFFSET + EXTENT_SIZE - 72),
        (PERIOD_FILE, FIRST_RECORD_OFFSET..usize::MAX),
        ("index/", 0..usize::MAX),
        ("blocks/", 0..40),
        ("blocks/", 0..usize::MAX),
    ];
    Setup::new(4).run(async |cluster| {
        save_records(cluster, 800).await;
        cluster.run_for(10_000).await;
        for (prefix, offsets) in cases {
            save_records(cluster, 100).await;
            for server in 0..4 {
                cluster.stop_server(server, PowerLoss::Tear { seed: server as u64 }).await;
                let disk = &cluster.servers[server].disk;
                let files = disk.list_files().into_iter().rev();
                let files = files.filter(|path| {
                    path.to_str() == Some(prefix) || path.parent() == Some(prefix.as_ref())
                });
                let path = files
                    .max_by_key(|path| fs::metadata(disk.data.path().join(path)).unwrap().len());
                disk.flip_bit(path.unwrap(), cluster.rng.random_range(offsets.clone()));
            }
            for server in 0..4 {
                cluster.start_server(server).await;
            }
            let are_active = |cluster: &Cluster| (0..4).all(|server| cluster.is_active(server));
            cluster.wait_until(prefix, 5000, are_active).await;
            let are_readable =
                |cluster: &Cluster| (0..4).all(|server| cluster.audit_server(server));
            cluster.wait_until(prefix, 1000, are_readable).await;
            cluster.check_convergence().await;
            check_no_restart_or_transfer(cluster);
        }
    });
}

#[test]
fn the_same_flipped_bit_in_a_recent_record_of_every_server_is_corrected() {
    Setup::new(4).run(async |cluster| {
        restart_with_damage(cluster, |disk| disk.flip_bit(PERIOD_FILE, FIRST_RECORD_OFFSET + 9))
            .await;
        let are_readable = |cluster: &Cluster| (0..4).all(|server| cluster.audit_server(server));
        cluster.wait_until("the record is repaired", 1000, are_readable).await;
        check_no_restart_or_transfer(cluster);
    });
}

#[test]
fn a_recent_record_that_no_server_can_repair_stops_no_start() {
    Setup::new(4).run(async |cluster| {
        restart_with_damage(cluster, |disk| disk.invert_byte(PERIOD_FILE, FIRST_RECORD_OFFSET + 9))
            .await;
        let saved_count = cluster.history.count_saved_records();
        let has_saved = |cluster: &Cluster| cluster.history.count_saved_records() > saved_count + 5;
        cluster.wait_until("other mailboxes get receipts", 5000, has_saved).await;
        assert!(get_storage(cluster, 0).damaged_extents > 0);
    });
}

#[test]
fn a_saved_record_is_not_saved_again_whatever_became_of_the_replay_index() {
    let damages: [fn(&DiskImage); 4] = [
        |_| (),
        |disk| disk.flip_bit(INDEX_FILE, 50),
        |disk| disk.invert_byte(INDEX_FILE, 50),
        |disk| fs::write(disk.data.path().join(INDEX_FILE), "").unwrap(),
    ];
    for (damage, expected_rebuild_count) in damages.into_iter().zip([0, 0, 1, 1]) {
        Setup::new(4).run(async |cluster| {
            restart_with_damage(cluster, damage).await;
            // The second start finds the index that the first has built.
            for expected_rebuild_count in [expected_rebuild_count, 0] {
                assert_eq!(get_storage(cluster, 0).index_rebuilds_total, expected_rebuild_count);
                cluster.replay_all_records();
                cluster.run_for(1500).await;
                cluster.check_convergence().await;
                cluster.restart_founders(PowerLoss::DropAll).await;
                cluster.check_convergence().await;
            }
        });
    }
}

/// No peer has an intact copy, and no snapshot holds the block's records.
#[test]
fn a_block_with_a_flipped_bit_in_every_block_log_is_not_lost() {
    Setup::new(4).run(async |cluster| {
        save_records(cluster, 100).await;
        let record = read_first_record(cluster, 0);
        for server in 0..4 {
            cluster.crash_server(server).await;
            let disk = &cluster.servers[server].disk;
            let (path, offset) = find_record(disk, &record).remove(0);
            assert!(path.starts_with("blocks"));
            disk.flip_bit(path, offset + server);
        }
        for server in 0..4 {
            cluster.start_server(server).await;
        }
        cluster.check_convergence().await;
        check_no_restart_or_transfer(cluster);
    });
}

#[test]
fn lying_peers_delay_a_repair_by_one_timeout() {
    let lies: [fn(Vec<u8>) -> _; 3] =
        [|_| None, |_| Some(Vec::new()), |copy| Some(copy.iter().map(|byte| byte ^ 1).collect())];
    Setup::new(7).run(async |cluster| {
        save_records(cluster, 800).await;
        for lie in lies {
            // The faulty peers are always the two that are asked first.
            let response_count = Arc::new(AtomicUsize::new(0));
            alter_answers(cluster, move |_, response| match response {
                QueryResponse::Extent(copy)
                    if response_count.fetch_add(1, Ordering::Relaxed) < 2 =>
                {
                    lie(copy).map(QueryResponse::Extent)
                }
                response => Some(response),
            });
            let expected_count = get_storage(cluster, 0).repairs_total + 1;
            cluster.servers[0].disk.invert_byte(PERIOD_FILE, FIRST_RECORD_OFFSET);
            assert!(!cluster.audit_server(0));
            let is_repaired =
                |cluster: &Cluster| get_storage(cluster, 0).repairs_total == expected_count;
            // The timeout of 3 round trips, one for the other peers, and three ticks.
            cluster.wait_until("the extent is repaired", 550, is_repaired).await;
            cluster.check_convergence().await;
        }
    });
}

#[test]
fn a_server_that_starts_damaged_and_alone_answers_nothing_and_deletes_nothing() {
    let cases: [&[_]; 2] = [
        &[(PERIOD_FILE, FIRST_RECORD_OFFSET), (INDEX_FILE, 50)],
        &[("mailboxes/snapshot", 20), ("mailboxes/snapshot-copy", 20)],
    ];
    Setup::new(4).run(async |cluster| {
        save_records(cluster, 100).await;
        cluster.run_for(10_000).await;
        for (flips, is_quarantined) in cases.into_iter().zip([false, true]) {
            cluster.peers.lock().conditions.cut_links = (1..4).map(|peer| (peer, 0)).collect();
            cluster.crash_server(0).await;
            flips
                .iter()
                .for_each(|&(path, offset)| cluster.servers[0].disk.invert_byte(path, offset));
            cluster.start_server(0).await;
            cluster.run_for(12_000).await;
            assert_eq!(has_quarantine(cluster), is_quarantined);
            assert!(cluster.get_replica(0).unwrap().get_serving_tip().is_err());
            cluster.peers.lock().conditions.cut_links.clear();
            cluster.check_convergence().await;
            cluster.wait_until("the quarantine is deleted", 15_000, |c| !has_quarantine(c)).await;
        }
    });
}

#[test]
fn a_server_whose_damaged_period_was_deleted_meanwhile_transfers_the_state() {
    Setup { period_ms: 12_000, ..Setup::new(4) }.run(async |cluster| {
        save_records(cluster, 100).await;
        cluster.run_for(10_000).await;
        cluster.crash_server(0).await;
        cluster.servers[0].disk.invert_byte(PERIOD_FILE, FIRST_RECORD_OFFSET);
        cluster.servers[0].disk.invert_byte(INDEX_FILE, 50);
        let is_deleted = |cluster: &Cluster| {
            cluster.servers[1..4]
                .iter()
                .all(|server| !server.disk.data.path().join(PERIOD_FILE).try_exists().unwrap())
        };
        cluster.wait_until("the peers delete period 0", 60_000, is_deleted).await;
        cluster.start_server(0).await;
        cluster.check_convergence().await;
        cluster
            .wait_until("no damage is left", 1000, |c| get_storage(c, 0).damaged_extents == 0)
            .await;
    });
}

/// The search after damage may take bytes that a user chose for an entry.
#[test]
fn a_damaged_block_log_yields_no_unverified_checkpoint() {
    Setup::new(4).run(async |cluster| {
        cluster.check_convergence().await;
        let mut forged = cluster.get_replica(0).unwrap().get_tip().unwrap().checkpoint.clone();
        (forged.header.height, forged.certificate.view) = (1 << 20, 1 << 20);
        for server in 0..4 {
            cluster.crash_server(server).await;
            let disk = &cluster.servers[server].disk;
            let (log, _) = BlockLog::open(disk.data.path().join("blocks")).unwrap();
            log.append(1, &borsh::to_vec(&([1u8, 1], &forged)).unwrap()).unwrap();
            log.append(1, b"not an entry").unwrap();
            drop(log);
            disk.flip_bit(&disk.list_files()[0], 0);
        }
        for server in 0..4 {
            cluster.start_server(server).await;
        }
        cluster.check_convergence().await;
        assert_eq!(get_storage(cluster, 0).block_log_damage_total, 1);
    });
}

#[test]
fn a_server_without_keys_prunes_its_block_log_and_none_keeps_a_deleted_record() {
    Setup { period_ms: 6000, ..Setup::new(4) }.run(async |cluster| {
        cluster.check_convergence().await;
        cluster.crash_server(3).await;
        cluster.servers[3].disk.keys.lock().first_version = u32::MAX;
        cluster.start_server(3).await;
        cluster.send_bulk_records(100);
        cluster.run_for(2000).await;
        let record = read_first_record(cluster, 3);
        assert_eq!(find_record(&cluster.servers[3].disk, &record).len(), 2);
        // Period 0 ends its retention at 18 s, and a snapshot follows within 10 s.
        cluster.run_for(28_000).await;
        for server in [0, 3] {
            assert_eq!(find_record(&cluster.servers[server].disk, &record), []);
        }
        assert!(cluster.get_status(3).height + 5 > cluster.get_height());
    });
}

#[test]
fn a_server_stops_on_a_full_disk_and_resumes_without_a_loss() {
    Setup::new(4).run(async |cluster| {
        for server in 0..4 {
            save_records(cluster, 100).await;
            cluster.servers[server].disk.data.device.set_full(true);
            cluster
                .wait_until("the server stops", 1000, |c| !c.servers[server].errors.is_empty())
                .await;
            let message = cluster.servers[server].errors[0].to_string();
            assert!(message.starts_with("the disk is full"), "{message}");
        }
        cluster.check_convergence().await;
    });
}

#[test]
fn a_read_error_stops_the_server_although_its_command_queue_is_full() {
    Setup::new(4).run(async |cluster| {
        save_records(cluster, 100).await;
        let replica = cluster.get_replica(0).unwrap().clone();
        while replica.commit_nonce(Nonce([0; _])).now_or_never().is_none() {}
        cluster.servers[0].disk.data.device.set_reads_failing(true);
        let result = replica.read_page(&FIRST_PAGE);
        cluster.servers[0].disk.data.device.set_reads_failing(false);
        assert_eq!(result, Err(Rejection::Unavailable));
        cluster.wait_until("the server stops", 100, |c| !c.servers[0].errors.is_empty()).await;
    });
}

/// Returns once every server has committed `count` more records.
async fn save_records(cluster: &mut Cluster, count: usize) {
    cluster.check_convergence().await;
    cluster.send_bulk_records(count);
    cluster.run_for(1000).await;
    cluster.check_convergence().await;
}

/// Cuts the power of every server once its snapshot holds records, and damages each disk.
async fn restart_with_damage(cluster: &mut Cluster, damage: impl Fn(&DiskImage)) {
    save_records(cluster, 20).await;
    cluster.run_for(10_000).await;
    for server in 0..4 {
        cluster.crash_server(server).await;
        damage(&cluster.servers[server].disk);
    }
    for server in 0..4 {
        cluster.start_server(server).await;
    }
    cluster.wait_for_members().await;
}

fn read_first_record(cluster: &Cluster, server: usize) -> Record {
    cluster.get_replica(server).unwrap().read_page(&FIRST_PAGE).unwrap().records[0]
}

/// Returns each file that holds `record`, with its offset there.
fn find_record(disk: &DiskImage, record: &Record) -> Vec<(PathBuf, usize)> {
    let find_offset = |path: PathBuf| {
        let content = fs::read(disk.data.path().join(&path)).unwrap();
        Some((path, content.windows(record.0.len()).position(|bytes| bytes == record.0)?))
    };
    disk.list_files().into_iter().filter_map(find_offset).collect()
}

fn get_storage(cluster: &Cluster, server: usize) -> StorageStatus {
    cluster.get_status(server).storage
}

fn has_quarantine(cluster: &Cluster) -> bool {
    cluster.servers[0].disk.data.path().join("damaged").try_exists().unwrap()
}

fn check_no_restart_or_transfer(cluster: &Cluster) {
    for server in cluster.list_members() {
        assert!(cluster.servers[server].errors.is_empty());
        assert_eq!(cluster.get_status(server).state_transfers_total, 0);
        assert_eq!(get_storage(cluster, server).index_rebuilds_total, 0);
    }
    assert!(!has_quarantine(cluster));
}
