//! Gossips valid records faster than their mailboxes' allowance, so that they wait and are evicted,
//! and gives each honest server each record after another delay, so that the mempools differ.

use std::collections::BTreeMap;

use qcf_consensus::Channel;
use qcf_protocol::Submission;
use qcf_server::replica::messages::{PendingMessage, encode_message};
use rand::RngExt;

use super::Attack;
use crate::{
    cluster::{Cluster, USED_MAILBOX_COUNT},
    network::Message,
};

const BATCH_INTERVAL_MS: u64 = 10;
/// The first batches are larger, to use up the allowance that the mailboxes have saved.
const BURST_BATCH_COUNT: u64 = 10;
const BURST_RECORD_COUNT: u32 = 300;
const BATCH_RECORD_COUNT: u32 = 10;
const MAX_DELAY_BATCH_COUNT: u64 = 30;
/// The flooded mailboxes follow those of the clients.
const FLOODED_MAILBOX_COUNT: u32 = 10;

#[derive(Default)]
pub struct StaggeredGossip {
    next_batch_ms: u64,
    batch_number: u64,
    /// By batch number and recipient.
    delayed: BTreeMap<(u64, usize), Vec<Submission>>,
}

impl Attack for StaggeredGossip {
    fn run_step(&mut self, cluster: &mut Cluster, sender: usize) {
        if cluster.get_time_ms() < self.next_batch_ms {
            return;
        }
        self.next_batch_ms = cluster.get_time_ms() + BATCH_INTERVAL_MS - 1;
        self.batch_number += 1;
        let recipients = cluster.list_honest_members();
        let (record_count, max_delay) = match self.batch_number <= BURST_BATCH_COUNT {
            true => (BURST_RECORD_COUNT, 0),
            false => (BATCH_RECORD_COUNT, MAX_DELAY_BATCH_COUNT),
        };
        for index in 0..record_count {
            let mut submission = cluster.create_submission();
            submission.log.mailbox = USED_MAILBOX_COUNT + index % FLOODED_MAILBOX_COUNT;
            for &recipient in &recipients {
                let batch_number = self.batch_number + cluster.rng.random_range(0..=max_delay);
                self.delayed.entry((batch_number, recipient)).or_default().push(submission.clone());
            }
        }
        let due = self.delayed.extract_if(..(self.batch_number + 1, 0), |_, _| true);
        for ((_, recipient), submissions) in due {
            let bytes =
                encode_message(&PendingMessage { submissions, ..PendingMessage::default() });
            let message = Message { sender, recipient, channel: Channel::Pending, bytes };
            cluster.peers.lock().send_message(message);
        }
    }
}
