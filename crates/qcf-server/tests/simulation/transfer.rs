//! State transfer from peers that lie or fall silent.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use parking_lot::Mutex;
use qcf_consensus::Channel;
use qcf_protocol::{Digest, LogId, Page, PageRequest, Record, constants::MAX_MAILBOX_BITS};
use qcf_server::replica::messages::{
    QueryResponse, RecoveryMessage, decode_message, encode_message,
};
use qcf_testing::{
    cluster::{Cluster, Setup},
    disk::DiskImage,
    network::Message,
};

#[test]
fn transfers_the_state_while_a_peer_lies() {
    let lies: [fn(&mut Vec<Page>); 5] = [
        |pages| pages[0].records[0].0[100] ^= 1,
        |pages| pages[0].records.truncate(1),
        |pages| pages[0].proof.push(Digest([0; 32])),
        |pages| pages.reverse(),
        |pages| pages.clear(),
    ];
    Setup::new(4).run(async |cluster| {
        preload_records(cluster, 3200).await;
        for lie in lies {
            let lie_count = Arc::new(AtomicUsize::new(0));
            let counter = lie_count.clone();
            alter_answers(cluster, move |sender, mut answer| {
                match &mut answer {
                    QueryResponse::Pages(pages) if sender == 1 => {
                        lie(pages);
                        counter.fetch_add(1, Ordering::Relaxed);
                    }
                    QueryResponse::Summary(summary) if sender == 1 => {
                        let mut bytes = borsh::to_vec(summary).unwrap();
                        *bytes.last_mut()? ^= 1;
                        *summary = borsh::from_slice(&bytes).unwrap();
                    }
                    _ => {}
                }
                Some(answer)
            });
            wipe_server(cluster, 0).await;
            cluster.check_convergence().await;
            assert!(lie_count.load(Ordering::Relaxed) > 0);
            assert_eq!(cluster.get_status(0).state_transfers_total, 1);
        }
    });
}

#[test]
fn resumes_a_transfer_that_every_peer_abandoned() {
    Setup::new(4).run(async |cluster| {
        preload_records(cluster, 3200).await;
        // Only the batch that starts the first log arrives, until the transfer has started over.
        let first_record = read_first_record(cluster);
        let (summary_count, first_batch_count) =
            (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicUsize::new(0)));
        let counters = (summary_count.clone(), first_batch_count.clone());
        alter_answers(cluster, move |_, answer| {
            match &answer {
                QueryResponse::Summary(_) => _ = counters.0.fetch_add(1, Ordering::Relaxed),
                QueryResponse::Pages(pages) if pages[0].records[0] == first_record => {
                    _ = counters.1.fetch_add(1, Ordering::Relaxed)
                }
                QueryResponse::Pages(_) if counters.0.load(Ordering::Relaxed) <= 3 => return None,
                _ => {}
            }
            Some(answer)
        });
        wipe_server(cluster, 0).await;
        cluster.check_convergence().await;
        assert!(summary_count.load(Ordering::Relaxed) > 3);
        assert_eq!(first_batch_count.load(Ordering::Relaxed), 1);
    });
}

#[test]
fn a_transfer_on_a_slow_link_takes_about_the_time_of_its_bytes() {
    // A batch takes 1.3 s and 6.7 s. The three links carry the logs in 11 s and in 27 s, beside 23 kB/s
    // of other messages each.
    for (record_count, bytes_per_s, timeout_ms) in
        [(24_000, 250_000, 25_000), (12_000, 50_000, 60_000)]
    {
        Setup::new(4).run(async |cluster| {
            preload_records(cluster, record_count).await;
            cluster.peers.lock().conditions.slow_recipients.insert(0, bytes_per_s);
            wipe_server(cluster, 0).await;
            let has_copied = |cluster: &Cluster| cluster.get_status(0).state_transfers_total > 0;
            cluster.wait_until("the transfer", timeout_ms, has_copied).await;
            cluster.wait_until("server 0 votes", timeout_ms, |it| it.is_active(0)).await;
            assert!(cluster.audit_server(0));
        });
    }
}

/// The vote journal names many blocks that the wiped server lacks, and the peers still hold them with
/// their ancestors.
#[test]
fn a_wiped_server_on_a_slow_link_gets_the_same_ancestors_at_most_once_from_each_peer() {
    Setup::new(4).run(async |cluster| {
        preload_records(cluster, 0).await;
        for _ in 0..40 {
            cluster.send_bulk_records(20);
            cluster.run_for(250).await;
        }
        cluster.crash_server(0).await;
        let copy_counts = Arc::new(Mutex::new(BTreeMap::<_, usize>::new()));
        let counts = copy_counts.clone();
        alter_answers(cluster, move |sender, answer| {
            if let QueryResponse::Blocks(blocks) = &answer {
                for block in blocks.iter().skip(1) {
                    *counts.lock().entry((sender, block.header.height)).or_default() += 1;
                }
            }
            Some(answer)
        });
        cluster.peers.lock().conditions.slow_recipients.insert(0, 50_000);
        cluster.servers[0].disk.data = DiskImage::create_empty().data;
        cluster.start_server(0).await;
        cluster.wait_until("server 0 votes", 20_000, |it| it.is_active(0)).await;
        assert_eq!(copy_counts.lock().values().max(), Some(&1));
        assert!(cluster.audit_server(0));
    });
}

#[test]
fn transfers_the_largest_summary() {
    Setup { mailbox_bits: MAX_MAILBOX_BITS, period_ms: 6000, ..Setup::new(4) }.run(
        async |cluster| {
            cluster.run_for(13_000).await;
            // While the peers hold every block, fetching them could replace the transfer.
            preload_records(cluster, 0).await;
            let has_all_tables =
                |it: &Cluster| it.history.headers[&it.get_height()].period_roots.len() == 5;
            cluster.wait_until("three periods and two archives", 50_000, has_all_tables).await;
            wipe_server(cluster, 0).await;
            cluster.check_convergence().await;
            assert!(cluster.get_status(0).state_transfers_total > 0);
        },
    );
}

#[test]
fn transfers_extended_periods_whose_heads_exceed_one_message_although_a_peer_forges_them() {
    let setup = Setup { has_server_mixing: true, ..Setup::for_real_clients(4) };
    Setup { mailbox_bits: MAX_MAILBOX_BITS, ..setup }.run(async |cluster| {
        for _ in 0..2 {
            cluster.run_for(2000).await;
            cluster.skip_time(3 * cluster.setup.period_ms + 3_600_000);
        }
        preload_records(cluster, 0).await;
        assert_eq!(cluster.history.headers[&cluster.get_height()].get_extended_tables(), [0, 2, 3]);
        alter_answers(cluster, |sender, mut answer| {
            if let (1, QueryResponse::Heads(heads)) = (sender, &mut answer) {
                heads[0].length += 1;
            }
            Some(answer)
        });
        wipe_server(cluster, 0).await;
        cluster.check_convergence().await;
        assert!(cluster.get_status(0).state_transfers_total > 0);
    });
}

#[test]
fn a_wiped_server_transfers_from_a_member_that_its_network_file_lacks() {
    Setup::new(4).run(async |cluster| {
        cluster.start_server(4).await;
        cluster.propose_change(Some(vec![1, 2, 3, 4]));
        cluster.wait_until("the roster changes", 10_000, |cluster| cluster.is_active(4)).await;
        cluster.check_convergence().await;
        for server in [0, 2, 3] {
            cluster.crash_server(server).await;
        }
        wipe_server(cluster, 1).await;
        cluster
            .wait_until("server 1 catches up", 10_000, |cluster| cluster.get_status(1).height > 0)
            .await;
    });
}

/// Saves `count` records, and runs until the peers hold no block from the start.
pub async fn preload_records(cluster: &mut Cluster, count: usize) {
    cluster.check_convergence().await;
    for _ in 0..count / 800 {
        cluster.send_bulk_records(800);
        cluster.run_for(500).await;
    }
    cluster.wait_until("height 110", 60_000, |cluster| cluster.get_height() > 110).await;
}

fn read_first_record(cluster: &Cluster) -> Record {
    let request = PageRequest { log: LogId { period: 0, mailbox: 0 }, length: 1, start: 0, end: 1 };
    cluster.get_replica(1).unwrap().read_page(&request).unwrap().records[0]
}

async fn wipe_server(cluster: &mut Cluster, server: usize) {
    cluster.crash_server(server).await;
    cluster.servers[server].disk.data = DiskImage::create_empty().data;
    cluster.start_server(server).await;
}

/// Passes the sender and content of each answer to a query through `alter`, which may drop it.
pub fn alter_answers(
    cluster: &Cluster,
    alter: impl Fn(usize, QueryResponse) -> Option<QueryResponse> + Send + 'static,
) {
    cluster.peers.lock().conditions.filter = Some(Box::new(move |message| {
        match decode_message(&message.bytes).filter(|_| message.channel == Channel::Recovery) {
            Some(RecoveryMessage::Response(id, Some(answer))) => {
                let answer = RecoveryMessage::Response(id, Some(alter(message.sender, answer)?));
                Some(Message { bytes: encode_message(&answer), ..message })
            }
            _ => Some(message),
        }
    }));
}
