//! Hops and slices on slow uplinks delay their batch, and never the blocks.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use qcf_consensus::Channel;
use qcf_protocol::{codec::encode, mixing::Transaction};
use qcf_server::replica::{
    list_hop_order,
    messages::{PendingMessage, ProposalMessage, QueryResponse, RecoveryMessage, decode_message},
};
use qcf_testing::{
    byzantine::mixing::{
        BatchStep, FaultyResponder, ResponseFault, SlowHolderAttack, decode_recovery_message,
    },
    cluster::{Cluster, Setup},
    limits::MAX_STALL_MS,
    network::Message,
};
use rand::{RngExt, seq::IndexedRandom};

use super::evidence::start_batches;
use crate::random_faults::{list_seeds, run_listed_seeds};

const MBIT_S: u32 = 125_000;
/// 1,000 rows of cover, which nearly fill a slice.
const SLICE_COVER_PER_HOUR: u32 = 720_000;

/// How often each slice certificate was gossiped, by sender, recipient and its digest.
type CopyCounts = Arc<Mutex<BTreeMap<(usize, usize, [u8; 32]), usize>>>;

/// journal/bugs/fixed/server/limits-1.md
#[test]
fn blocks_continue_while_a_batch_crosses_uplinks_of_2_mbit_s() {
    create_setup(4, 5).run(async |cluster| {
        start_batches(cluster, 1).await;
        cluster.peers.lock().conditions.slow_uplinks.extend((0..4).map(|it| (it, 2 * MBIT_S)));
        let copy_counts = count_slice_copies(cluster, |_| false);
        finish_batches_without_stall(cluster, 120_000).await;
        assert_eq!(copy_counts.lock().values().max(), Some(&1));
    });
}

#[test]
fn blocks_continue_while_a_batch_crosses_random_uplinks_and_up_to_f_servers_are_down() {
    run_listed_seeds(list_seeds(0..2), |seed| {
        let server_count = if seed % 2 == 0 { 4 } else { 7 };
        Setup { seed, ..create_setup(server_count, 2) }.run(async |cluster| {
            start_batches(cluster, 1).await;
            for server in 0..server_count {
                let rate_mbit_s = *[1, 2, 10, 1000].choose(&mut cluster.rng).unwrap();
                println!("the uplink of server {server} has {rate_mbit_s} Mbit/s");
                cluster.peers.lock().conditions.slow_uplinks.insert(server, rate_mbit_s * MBIT_S);
                if server < (server_count - 1) / 3 && cluster.rng.random_ratio(2, 3) {
                    println!("server {server} is down");
                    cluster.crash_server(server).await;
                }
            }
            finish_batches_without_stall(cluster, 300_000).await;
        });
    });
}

/// journal/bugs/fixed/server/limits-2.md
#[test]
fn a_slice_is_gossiped_once_during_an_outage_and_reaches_the_servers_that_return() {
    create_setup(4, 1).run(async |cluster| {
        start_batches(cluster, 1).await;
        let copy_counts = count_slice_copies(cluster, |_| false);
        cluster.wait_until("a slice is gossiped", 30_000, |_| !copy_counts.lock().is_empty()).await;
        let combiner = copy_counts.lock().first_key_value().unwrap().0.0;
        let stopped_servers = [1, 2].map(|offset| (combiner + offset) % 4);
        for server in stopped_servers {
            cluster.crash_server(server).await;
        }
        cluster.run_for(30_000).await;
        assert_eq!(copy_counts.lock().values().max(), Some(&1));
        for server in stopped_servers {
            cluster.start_server(server).await;
        }
        cluster.wait_for_deliveries(5000).await;
    });
}

/// No block holds the slice meanwhile, since its voters would have to download it from the leader.
#[test]
fn a_slice_whose_first_copies_are_lost_is_gossiped_again_and_fails_no_view() {
    create_setup(4, 1).run(async |cluster| {
        start_batches(cluster, 1).await;
        let copy_counts = count_slice_copies(cluster, |copy_count| copy_count <= 2);
        cluster.wait_until("a slice is gossiped", 30_000, |_| !copy_counts.lock().is_empty()).await;
        let count_failed_views = |cluster: &Cluster| {
            let header = &cluster.get_honest_tip().checkpoint.header;
            header.view - header.height
        };
        let failed_count = count_failed_views(cluster);
        cluster.wait_for_deliveries(10_000).await;
        assert_eq!(copy_counts.lock().values().max(), Some(&3));
        assert_eq!(count_failed_views(cluster), failed_count);
    });
}

/// It stands for faulty servers that announce a slice which too few honest voters hold.
#[test]
fn leaders_omit_a_slice_after_late_views() {
    create_setup(4, 1).run(async |cluster| {
        start_batches(cluster, 1).await;
        let is_shuffled =
            |it: &Cluster| BatchStep::find_committed(it).is_some_and(|it| it.is_decryption);
        cluster.wait_until("the batch is shuffled", 30_000, is_shuffled).await;
        cluster.peers.lock().conditions.filter = Some(Box::new(|message| {
            let is_lost = match message.channel {
                Channel::Proposals => matches!(
                    decode_message(&message.bytes),
                    Some(ProposalMessage::Compact(block)) if !block.transactions.is_empty()
                ),
                _ => matches!(
                    decode_recovery_message(&message),
                    Some(RecoveryMessage::Response(_, Some(QueryResponse::Blocks(_))))
                ),
            };
            (!is_lost).then_some(message)
        }));
        let start_ms = cluster.get_time_ms();
        cluster.run_for(20_000).await;
        assert!(is_shuffled(cluster), "a block holds the slice");
        let gap_ms = cluster.get_longest_gap_ms(&cluster.servers[0].commit_times_ms, start_ms);
        assert!(gap_ms <= MAX_STALL_MS, "no block was committed for {gap_ms} ms");
        cluster.peers.lock().conditions.filter = None;
        cluster.wait_for_deliveries(10_000).await;
    });
}

/// journal/bugs/fixed/mixing/review-101.md
#[test]
fn f_liars_restart_no_batch_whose_only_honest_holder_has_a_slow_uplink() {
    create_setup(7, 1).run(async |cluster| {
        start_batches(cluster, 1).await;
        let (id, batch) = cluster.get_mixing_state().batches.pop_first().unwrap();
        let order = list_hop_order(&batch.get_next_hop(id), &[], 7);
        let (liars, holder) = (vec![order[0].into(), order[1].into()], order[6].into());
        cluster.peers.lock().conditions.slow_uplinks.insert(holder, MBIT_S);
        for &liar in &liars {
            cluster.add_attack(liar, SlowHolderAttack::new(liars.clone(), holder));
        }
        let has_one_honest_holder = |cluster: &Cluster| {
            let output = cluster.get_mixing_state().batches.pop_first().unwrap().1.output;
            output.is_some_and(|it| {
                it.attesters
                    .iter()
                    .all(|it| usize::from(it) == holder || cluster.is_byzantine(it.into()))
            })
        };
        cluster.wait_until("a liar's hop is committed", 10_000, has_one_honest_holder).await;
        let is_finished = |cluster: &Cluster| {
            let Some((id, batch)) = cluster.get_mixing_state().batches.pop_first() else {
                return true;
            };
            let mut reporters = batch.loss_reporters.iter().map(usize::from);
            assert!(reporters.all(|it| liars.contains(&it)), "{:?}", batch.loss_reporters);
            assert_eq!(batch.get_next_hop(id).attempt, 0);
            false
        };
        cluster.wait_until("the batch is finished", 300_000, is_finished).await;
        cluster.wait_for_deliveries(1000).await;
    });
}

/// A silent server may be an honest one whose parts are on their way, so the restart takes minutes.
#[test]
fn a_lost_output_restarts_its_batch_although_an_attester_never_answers() {
    Setup::for_mixing(4).run(async |cluster| {
        start_batches(cluster, 1).await;
        let get_batch = |it: &Cluster| it.get_mixing_state().batches.pop_first().unwrap();
        let has_output = |cluster: &Cluster| get_batch(cluster).1.output.is_some();
        cluster.wait_until("a hop is committed", 10_000, has_output).await;
        let silent_server = get_batch(cluster).1.output.unwrap().attesters.iter().next().unwrap();
        cluster.add_attack(silent_server.into(), FaultyResponder::new(ResponseFault::SilentBlobs));
        for server in 0..4 {
            super::faults::damage_outputs(cluster, server).await;
        }
        for server in 0..4 {
            cluster.start_server(server).await;
        }
        let has_restarted = |cluster: &Cluster| {
            let batches = cluster.get_mixing_state().batches;
            batches.iter().any(|(id, batch)| batch.get_next_hop(*id).attempt == 1)
        };
        let duration_ms = cluster.wait_until("the restart", 180_000, has_restarted).await;
        println!("{duration_ms} ms");
        cluster.wait_for_deliveries(60_000).await;
    });
}

fn create_setup(server_count: usize, slice_count: u32) -> Setup {
    let cover_per_mailbox_per_hour = slice_count * SLICE_COVER_PER_HOUR;
    Setup { cover_per_mailbox_per_hour, ..Setup::for_mixing(server_count) }
}

/// `is_lost` gets the number of each copy on its link, from 1.
fn count_slice_copies(cluster: &Cluster, is_lost: fn(usize) -> bool) -> CopyCounts {
    let copy_counts = CopyCounts::default();
    let counts = copy_counts.clone();
    let count_copies = move |message: Message| {
        let pending = (message.channel == Channel::Pending).then(|| decode_message(&message.bytes));
        let PendingMessage { transactions, .. } = pending.flatten().unwrap_or_default();
        for slice in transactions.iter().filter(|it| matches!(***it, Transaction::Slice(_))) {
            let digest = qcf_protocol::merkle::hash_leaf(&encode(slice));
            let mut counts = counts.lock();
            let count = counts.entry((message.sender, message.recipient, digest.0)).or_default();
            *count += 1;
            if is_lost(*count) {
                return None;
            }
        }
        Some(message)
    };
    cluster.peers.lock().conditions.filter = Some(Box::new(count_copies));
    copy_counts
}

async fn finish_batches_without_stall(cluster: &mut Cluster, timeout_ms: u64) {
    // Only a server that has crashed since may have committed the envelope so far.
    let has_batch = |it: &Cluster| !it.get_mixing_state().batches.is_empty();
    cluster.wait_until("a running server has the batch", MAX_STALL_MS, has_batch).await;
    let (start_ms, mut commit_ms, mut height) = (cluster.get_time_ms(), cluster.get_time_ms(), 0);
    let mut max_gap_ms = 0;
    while !cluster.get_mixing_state().batches.is_empty() {
        cluster.run_for(20).await;
        let now_ms = cluster.get_time_ms();
        max_gap_ms = max_gap_ms.max(now_ms - commit_ms);
        assert!(max_gap_ms <= MAX_STALL_MS, "no block follows height {height} for {max_gap_ms} ms");
        assert!(now_ms - start_ms < timeout_ms, "the batch is unfinished after {timeout_ms} ms");
        if std::mem::replace(&mut height, cluster.get_height()) != height {
            commit_ms = now_ms;
        }
    }
    println!("{} ms, longest gap {max_gap_ms} ms", cluster.get_time_ms() - start_ms);
    cluster.wait_for_deliveries(10_000).await;
}
