//! Repeats honest servers' valid messages, on every channel but that of the votes, which name their
//! signer.

use std::collections::VecDeque;

use bytes::Bytes;
use qcf_consensus::Channel;
use rand::RngExt;

use super::Attack;
use crate::{cluster::Cluster, network::Message};

const RETAINED_MESSAGE_COUNT: usize = 256;
/// Each channel's messages are below the lowest rate limit.
const SEND_INTERVAL_MS: u64 = 20;

#[derive(Default)]
pub struct Replay {
    /// By channel.
    messages: [VecDeque<Bytes>; Channel::ALL.len()],
    next_send_ms: u64,
}

impl Attack for Replay {
    fn run_step(&mut self, cluster: &mut Cluster, server: usize) {
        if cluster.get_time_ms() < self.next_send_ms {
            return;
        }
        self.next_send_ms = cluster.get_time_ms() + SEND_INTERVAL_MS;
        for (channel, messages) in Channel::ALL.into_iter().zip(&self.messages) {
            if !messages.is_empty() {
                let index = cluster.rng.random_range(0..messages.len());
                cluster.send_to_honest_members(server, channel, &messages[index]);
            }
        }
    }

    fn alter_received(&mut self, _cluster: &mut Cluster, message: Message) -> Option<Message> {
        if message.channel != Channel::Votes {
            let messages = &mut self.messages[message.channel as usize];
            messages.push_front(Bytes::copy_from_slice(&message.bytes));
            messages.truncate(RETAINED_MESSAGE_COUNT);
        }
        Some(message)
    }
}
