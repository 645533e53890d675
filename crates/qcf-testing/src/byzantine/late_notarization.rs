//! A leader whose block is notarized while some honest servers never receive it.

use qcf_consensus::{Channel, votes::decode_vote};
use qcf_protocol::VoteSubject;

use super::{Attack, decode_proposal_header};
use crate::{cluster::Cluster, network::Message};

const HEARTBEAT_INTERVAL_MS: u64 = 200;

/// As leader it sends `victims` no proposal. It holds its notarize votes until one of them has timed
/// out, so their engines never ask for the block. It casts no finalize vote.
#[derive(Default)]
pub struct LateNotarization {
    victims: Vec<usize>,
    proposed_view: u64,
    /// Each with its view.
    held_votes: Vec<(u64, Message)>,
    released_view: u64,
    next_heartbeat_ms: u64,
}

impl LateNotarization {
    pub fn new(victims: Vec<usize>) -> Self {
        Self { victims, ..Self::default() }
    }
}

impl Attack for LateNotarization {
    /// Without heartbeats, the held votes would trigger the failure detector.
    fn run_step(&mut self, cluster: &mut Cluster, sender: usize) {
        if cluster.get_time_ms() >= self.next_heartbeat_ms {
            self.next_heartbeat_ms = cluster.get_time_ms() + HEARTBEAT_INTERVAL_MS;
            for recipient in cluster.list_members().into_iter().filter(|&peer| peer != sender) {
                let (channel, bytes) = (Channel::Certificates, vec![0; 8].into());
                cluster.peers.lock().send_message(Message { sender, recipient, channel, bytes });
            }
        }
    }

    fn alter_sent(&mut self, _: &mut Cluster, message: Message) -> Option<Message> {
        let is_victim = self.victims.contains(&message.recipient);
        match message.channel {
            Channel::Proposals => {
                self.proposed_view = decode_proposal_header(&message)?.view;
                (!is_victim).then_some(message)
            }
            Channel::Votes => {
                let vote = decode_vote(&message.bytes)
                    .filter(|vote| matches!(vote.subject, VoteSubject::Notarize { .. }))?;
                if (vote.view == self.proposed_view && !is_victim)
                    || vote.view <= self.released_view
                {
                    return Some(message);
                }
                self.held_votes.push((vote.view, message));
                None
            }
            _ => Some(message),
        }
    }

    fn alter_received(&mut self, cluster: &mut Cluster, message: Message) -> Option<Message> {
        if message.channel == Channel::Votes
            && let Some(vote) = decode_vote(&message.bytes)
            && vote.subject == VoteSubject::Nullify
        {
            self.released_view = self.released_view.max(vote.view);
            for (_, held) in self.held_votes.extract_if(.., |(view, _)| *view <= vote.view) {
                cluster.peers.lock().send_message(held);
            }
        }
        Some(message)
    }
}
