//! Gossips valid records with work, some to every honest server and some to a few. The first kind
//! makes leaders propose larger blocks. Voters must fetch the second kind, and verify its work,
//! within the view.

use qcf_consensus::Channel;
use qcf_crypto::work::Work;
use qcf_protocol::Submission;
use qcf_server::replica::messages::{PendingMessage, encode_message};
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
            next_batch_ms: 0,
        }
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
            Submission { work: Some(Work([0, 1, 2, 3])), ..submission }
        };
        let batch: Vec<_> =
            (0..self.shared_count + self.selective_count).map(create_submission).collect();
        let (shared, selective) = batch.split_at(self.shared_count);
        for recipient in cluster.list_honest_members() {
            let selected =
                selective.iter().filter(|_| cluster.rng.random_bool(RECIPIENT_PROBABILITY));
            let submissions = shared.iter().chain(selected).cloned().collect();
            let bytes =
                encode_message(&PendingMessage { submissions, ..PendingMessage::default() });
            let message = Message { sender, recipient, channel: Channel::Pending, bytes };
            cluster.peers.lock().send_message(message);
        }
    }
}
