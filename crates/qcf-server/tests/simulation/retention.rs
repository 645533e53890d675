//! What a server's data directory keeps.

use qcf_consensus::Channel;
use qcf_protocol::archive::{self, is_archive};
use qcf_server::replica::messages::QueryResponse;
use qcf_store::BlockLog;
use qcf_testing::{
    cluster::{Cluster, Setup},
    disk::list_tree,
};

use crate::transfer::alter_answers;

const FOLLOWER: usize = 3;

#[test]
fn a_server_without_keys_prunes_its_block_log() {
    /// The blocks of two snapshot intervals at this load, and one segment.
    const MAX_BLOCK_LOG_SIZE: u64 = 12 << 20;
    Setup::new(4).run(async |cluster| {
        erase_keys(cluster, FOLLOWER).await;
        // A block that it must fetch arrives too late for its engine to have it checked and synced.
        cluster.peers.lock().conditions.filter = Some(Box::new(|message| {
            ((message.recipient, message.channel) != (FOLLOWER, Channel::Proposals))
                .then_some(message)
        }));
        // 21 MB of blocks.
        for _ in 0..120 {
            cluster.send_bulk_records(500);
            cluster.run_for(500).await;
            let size = cluster.servers[FOLLOWER].disk.data.get_size("blocks");
            assert!(size <= MAX_BLOCK_LOG_SIZE, "the block log has {size} bytes");
        }
        assert!(cluster.get_status(FOLLOWER).records_total > 55_000);
        assert!(!cluster.is_active(FOLLOWER));
    });
}

#[test]
fn no_file_keeps_a_record_of_a_deleted_period() {
    check_deletion(false);
}

#[test]
fn no_file_keeps_a_record_of_a_deleted_archive() {
    check_deletion(true);
}

fn check_deletion(is_archived: bool) {
    Setup { period_ms: 6000, ..Setup::new(4) }.run(async |cluster| {
        erase_keys(cluster, FOLLOWER).await;
        let saved_submission = |cluster: &Cluster| {
            cluster
                .clients
                .find_saved_submission(&cluster.history)
                .filter(|it| is_archive(it.log.period) == is_archived)
        };
        cluster
            .wait_until("a receipt", 20_000, |cluster| saved_submission(cluster).is_some())
            .await;
        let submission = saved_submission(cluster).unwrap();
        let list_holders = |cluster: &Cluster| -> Vec<usize> {
            let holds_record = |content: &Vec<u8>| {
                content.windows(32).any(|window| window == &submission.record.0[100..132])
            };
            let is_holder = |&server: &usize| {
                let paths = list_tree(cluster.servers[server].disk.data.path());
                paths.into_iter().any(|path| holds_record(&std::fs::read(path).unwrap()))
            };
            (0..4).filter(is_holder).collect()
        };
        cluster.run_for(1000).await;
        assert_eq!(list_holders(cluster), [0, 1, 2, 3]);

        let is_deleted = |cluster: &Cluster| {
            let periods =
                cluster.network.get_schedule().get_retained_periods(cluster.get_time_ms());
            archive::is_deleted(submission.log.period, *periods.start())
        };
        cluster.wait_until("the period is deleted", 100_000, is_deleted).await;
        // The next snapshot deletes the files.
        cluster.run_for(11_000).await;
        assert_eq!(list_holders(cluster), [0; 0]);
    });
}

async fn erase_keys(cluster: &mut Cluster, server: usize) {
    cluster.check_convergence().await;
    cluster.crash_server(server).await;
    cluster.servers[server].disk.keys.lock().first_version = u32::MAX;
    cluster.start_server(server).await;
}

#[test]
fn a_lagging_server_deletes_its_expired_periods_before_it_copies_new_ones() {
    for is_index_lost in [false, true] {
        Setup { period_ms: 6000, ..Setup::new(4) }.run(async |cluster| {
            stop_until_first_period_expires(cluster).await;
            alter_answers(cluster, |_, it| (!matches!(it, QueryResponse::Pages(_))).then_some(it));
            cluster.start_server(FOLLOWER).await;
            cluster.wait_until("period 0 is deleted", 2000, |it| !has_first_period(it)).await;

            // Its snapshot still describes period 0.
            cluster.crash_server(FOLLOWER).await;
            let directory = cluster.servers[FOLLOWER].disk.data.path().to_owned();
            if is_index_lost {
                std::fs::remove_dir_all(directory.join("index")).unwrap();
            }
            cluster.peers.lock().conditions.filter = None;
            cluster.start_server(FOLLOWER).await;
            assert!(!directory.join("damaged").try_exists().unwrap());
            cluster.check_convergence().await;
        });
    }
}

#[test]
fn a_server_that_starts_on_a_full_disk_deletes_its_expired_periods_before_it_exits() {
    check_start_on_full_disk(false);
}

#[test]
fn a_server_that_starts_on_a_full_copy_on_write_disk_deletes_its_expired_periods() {
    check_start_on_full_disk(true);
}

fn check_start_on_full_disk(is_copy_on_write: bool) {
    Setup { period_ms: 6000, ..Setup::new(4) }.run(async |cluster| {
        stop_until_first_period_expires(cluster).await;
        if is_copy_on_write {
            let data = &cluster.servers[FOLLOWER].disk.data;
            let (log, entries) = BlockLog::open(data.path().join("blocks")).unwrap();
            log.append(0, entries.last().unwrap()).unwrap();
            data.device.enable_copy_on_write();
        }
        cluster.servers[FOLLOWER].disk.data.device.set_full(true);
        cluster.start_server(FOLLOWER).await;
        let has_exited = |cluster: &Cluster| !cluster.servers[FOLLOWER].errors.is_empty();
        cluster.wait_until("the server exits", 3000, has_exited).await;
        let message = cluster.servers[FOLLOWER].errors[0].to_string();
        assert!(message.starts_with("the disk is full"), "{message}");
        assert!(!has_first_period(cluster));
        cluster.check_convergence().await;
    });
}

async fn stop_until_first_period_expires(cluster: &mut Cluster) {
    cluster.check_convergence().await;
    cluster.run_for(11_000).await;
    cluster.crash_server(FOLLOWER).await;
    cluster.run_for(25_000).await;
    assert!(has_first_period(cluster));
}

fn has_first_period(cluster: &Cluster) -> bool {
    cluster.servers[FOLLOWER].disk.data.path().join("mailboxes/period-0").try_exists().unwrap()
}
