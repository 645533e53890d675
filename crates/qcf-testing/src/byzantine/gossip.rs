//! Gossips a lying exit's groups faster than blocks take them, so that they wait or are dropped,
//! and gives each honest server each group after another delay, so that the mempools differ.

use std::{collections::BTreeMap, sync::Arc};

use qcf_consensus::Channel;
use qcf_protocol::RecordGroup;
use qcf_server::replica::messages::{MAX_PENDING_GROUP_COUNT, PendingMessage, encode_message};
use rand::RngExt;

use super::Attack;
use crate::{cluster::Cluster, network::Message};

const BATCH_INTERVAL_MS: u64 = 10;
/// The first batches are larger, to fill the sender's queues.
const BURST_BATCH_COUNT: u64 = 10;
const BURST_GROUP_COUNT: u32 = 30;
const BATCH_GROUP_COUNT: u32 = 1;
const MAX_DELAY_BATCH_COUNT: u64 = 30;
const GROUP_RECORD_COUNT: usize = 10;

#[derive(Default)]
pub struct StaggeredGossip {
    next_batch_ms: u64,
    batch_number: u64,
    /// By batch number and recipient.
    delayed: BTreeMap<(u64, usize), Vec<Arc<RecordGroup>>>,
}

impl Attack for StaggeredGossip {
    fn run_step(&mut self, cluster: &mut Cluster, sender: usize) {
        if cluster.get_time_ms() < self.next_batch_ms {
            return;
        }
        self.next_batch_ms = cluster.get_time_ms() + BATCH_INTERVAL_MS - 1;
        self.batch_number += 1;
        let recipients = cluster.list_honest_members();
        let (group_count, max_delay) = match self.batch_number <= BURST_BATCH_COUNT {
            true => (BURST_GROUP_COUNT, 0),
            false => (BATCH_GROUP_COUNT, MAX_DELAY_BATCH_COUNT),
        };
        for _ in 0..group_count {
            let group =
                Arc::new(cluster.create_group(&cluster.get_last_ended_slot(), GROUP_RECORD_COUNT));
            for &recipient in &recipients {
                let batch_number = self.batch_number + cluster.rng.random_range(0..=max_delay);
                self.delayed.entry((batch_number, recipient)).or_default().push(group.clone());
            }
        }
        let due = self.delayed.extract_if(..(self.batch_number + 1, 0), |_, _| true);
        for ((_, recipient), groups) in due {
            for groups in groups.chunks(MAX_PENDING_GROUP_COUNT).map(<[_]>::to_vec) {
                let bytes = encode_message(&PendingMessage { groups, ..PendingMessage::default() });
                let message = Message { sender, recipient, channel: Channel::Pending, bytes };
                cluster.peers.lock().send_message(message);
            }
        }
    }
}
