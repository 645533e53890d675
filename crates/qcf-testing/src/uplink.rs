//! A slow uplink that all connections of a server share, as `qcf_consensus::p2p` uses it: paced messages get
//! the rate that the others leave, and delay those by a bounded queue.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use qcf_consensus::p2p::MAX_QUEUE_DELAY;

use crate::{connection::SendQueue, network::Message};

/// The headers of IP, TCP and the encryption.
const OVERHEAD_SIZE: usize = 80;

/// For each priority, the queue of each recipient. None is empty.
#[derive(Default)]
pub struct Uplink([BTreeMap<usize, RecipientQueue>; 3]);

#[derive(Default)]
struct RecipientQueue {
    messages: SendQueue,
    /// The bytes of the first message that have left.
    sent_size: f64,
}

impl Uplink {
    /// `delay` is the propagation delay of `message`.
    pub fn push_message(&mut self, message: Message, delay: Duration) {
        let queues = &mut self.0[message.channel.get_queue_index(message.bytes.len())];
        queues.entry(message.recipient).or_default().messages.push_message(message, delay);
    }

    pub fn has_paced_message(&self, recipient: usize) -> bool {
        self.0[2].contains_key(&recipient)
    }

    pub fn remove_recipient(&mut self, recipient: usize) {
        self.0.iter_mut().for_each(|queues| _ = queues.remove(&recipient));
    }

    /// Transmits `byte_count` bytes. Returns the messages that have left, each with its remaining delay.
    pub fn transmit_bytes(&mut self, mut byte_count: f64) -> VecDeque<(Duration, Message)> {
        let queue_delay = if self.0[2].is_empty() { Duration::ZERO } else { MAX_QUEUE_DELAY };
        let mut sent = VecDeque::new();
        for queues in &mut self.0 {
            while byte_count >= 1.0 && !queues.is_empty() {
                let share = byte_count / queues.len() as f64;
                queues.retain(|_, queue| {
                    let (_, first) = queue.messages.0.front().expect("no queue is empty");
                    let rest = (first.bytes.len() + OVERHEAD_SIZE) as f64 - queue.sent_size;
                    byte_count -= share.min(rest);
                    queue.sent_size += share;
                    if share >= rest {
                        let (delay, message) = queue.messages.0.pop_front().unwrap();
                        sent.push_back((delay + queue_delay, message));
                        queue.sent_size = 0.0;
                    }
                    !queue.messages.0.is_empty()
                });
            }
        }
        sent
    }
}
