//! Sends each message at once, late or never, so that the honest servers see each proposal, vote and
//! certificate on different sides of their timeouts.

use std::collections::BTreeMap;

use rand::RngExt;

use super::Attack;
use crate::{cluster::Cluster, network::Message};

/// A little more than the certification timeout.
const MAX_DELAY_MS: u64 = 600;

/// It must be the last of a server's attacks, since a delayed message passes no later one.
#[derive(Default)]
pub struct RandomDelays {
    /// By the time at which they are sent.
    messages: BTreeMap<u64, Vec<Message>>,
}

impl Attack for RandomDelays {
    fn run_step(&mut self, cluster: &mut Cluster, _server: usize) {
        let due = self.messages.extract_if(..=cluster.get_time_ms(), |_, _| true);
        due.flat_map(|(_, messages)| messages)
            .for_each(|message| cluster.peers.lock().send_message(message));
    }

    fn alter_sent(&mut self, cluster: &mut Cluster, message: Message) -> Option<Message> {
        match cluster.rng.random_range(0..4) {
            _ if cluster.is_byzantine(message.recipient) => return Some(message),
            0 => return Some(message),
            1 => {}
            _ => {
                let time_ms = cluster.get_time_ms() + cluster.rng.random_range(0..MAX_DELAY_MS);
                self.messages.entry(time_ms).or_default().push(message);
            }
        }
        None
    }
}
