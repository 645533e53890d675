//! Gossips valid records with work, some to every honest server and some to a few. Voters must fetch
//! the second kind, and verify its work, within the view.

use std::sync::Arc;

use qcf_consensus::Channel;
use qcf_protocol::{constants::MAX_GROUP_RECORD_COUNT, pass::get_block_quota};
use qcf_server::replica::messages::{MAX_PENDING_GROUP_COUNT, PendingMessage, encode_message};
use rand::RngExt;

use super::Attack;
use crate::{
    cluster::{Cluster, USED_MAILBOX_COUNT},
    network::Message,
};

const BATCH_INTERVAL_MS: u64 = 50;
/// The share of the honest servers that get a record of the second kind.
const RECIPIENT_PROBABILITY: f64 = 0.2;

/// Needs a difficulty at which every counter is a solution.
pub struct SelectiveGossip {
    /// The records of each kind in a batch.
    shared_count: usize,
    selective_count: usize,
    has_groups: bool,
    next_batch_ms: u64,
}

impl SelectiveGossip {
    /// Each honest server gets about `shared_per_s` and `selective_per_s` records a second.
    pub fn new(shared_per_s: usize, selective_per_s: usize) -> Self {
        let batch_count_per_s = 1000 / BATCH_INTERVAL_MS as usize;
        Self {
            shared_count: shared_per_s / batch_count_per_s,
            selective_count: (selective_per_s as f64 / RECIPIENT_PROBABILITY) as usize
                / batch_count_per_s,
            has_groups: false,
            next_batch_ms: 0,
        }
    }

    /// Adds full groups of a lying exit, each for a few servers, and more than the sender's quota.
    pub fn with_groups(self) -> Self {
        Self { has_groups: true, ..self }
    }
}

impl Attack for SelectiveGossip {
    fn run_step(&mut self, cluster: &mut Cluster, sender: usize) {
        if cluster.get_time_ms() < self.next_batch_ms {
            return;
        }
        self.next_batch_ms = cluster.get_time_ms() + BATCH_INTERVAL_MS - 1;
        let create_submission = |_| {
            let mut submission = cluster.create_submission();
            submission.log.mailbox += USED_MAILBOX_COUNT;
            submission
        };
        let batch: Vec<_> =
            (0..self.shared_count + self.selective_count).map(create_submission).collect();
        let (shared, selective) = batch.split_at(self.shared_count);
        let group_count =
            usize::from(self.has_groups) * 2 * get_block_quota(cluster.setup.roster_size);
        let slot = cluster.get_last_ended_slot();
        let groups = Vec::from_iter(
            (0..group_count).map(|_| Arc::new(cluster.create_group(&slot, MAX_GROUP_RECORD_COUNT))),
        );
        for recipient in cluster.list_honest_members() {
            let selected =
                selective.iter().filter(|_| cluster.rng.random_bool(RECIPIENT_PROBABILITY));
            let submissions = shared.iter().chain(selected).cloned().collect();
            let selected = groups.iter().filter(|_| cluster.rng.random_bool(RECIPIENT_PROBABILITY));
            let groups = selected.take(MAX_PENDING_GROUP_COUNT).cloned().collect();
            let bytes = encode_message(&PendingMessage {
                submissions,
                groups,
                ..PendingMessage::default()
            });
            let message = Message { sender, recipient, channel: Channel::Pending, bytes };
            cluster.peers.lock().send_message(message);
        }
    }
}
