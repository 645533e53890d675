//! Votes that are withheld, or that contradict each other.

use std::collections::VecDeque;

use qcf_consensus::{Channel, votes::decode_vote};
use qcf_protocol::{Digest, VoteSubject};
use rand::RngExt;

use super::{Attack, leader::decode_proposal_header};
use crate::{cluster::Cluster, network::Message};

/// Votes only in the views that a Byzantine server leads, so every other quorum needs every honest
/// server.
#[derive(Default)]
pub struct WithheldVotes {
    /// The latest of those views.
    views: VecDeque<u64>,
}

/// Sends each recipient, at random, its replica's vote, one that conflicts with it, or both.
pub struct Equivocation;

impl WithheldVotes {
    fn record_proposal(&mut self, cluster: &Cluster, message: &Message) {
        if cluster.is_byzantine(message.sender)
            && let Some(header) = decode_proposal_header(message)
            && !self.views.contains(&header.view)
        {
            self.views.push_front(header.view);
            self.views.truncate(4);
        }
    }
}

impl Attack for WithheldVotes {
    fn alter_sent(&mut self, cluster: &mut Cluster, message: Message) -> Option<Message> {
        self.record_proposal(cluster, &message);
        let is_sent = match message.channel {
            Channel::Votes => self.views.contains(&decode_vote(&message.bytes)?.view),
            // A certificate would carry its votes. A heartbeat is only the epoch.
            Channel::Certificates | Channel::Resolver => message.bytes.len() == size_of::<u64>(),
            _ => true,
        };
        is_sent.then_some(message)
    }

    fn alter_received(&mut self, cluster: &mut Cluster, message: Message) -> Option<Message> {
        self.record_proposal(cluster, &message);
        Some(message)
    }
}

impl Attack for Equivocation {
    fn alter_sent(&mut self, cluster: &mut Cluster, message: Message) -> Option<Message> {
        let vote = decode_vote(&message.bytes).filter(|_| message.channel == Channel::Votes);
        let Some(vote) = vote.filter(|_| cluster.rng.random_ratio(1, 4)) else {
            return Some(message);
        };
        let block = Digest(cluster.rng.random());
        let subject = match vote.subject {
            VoteSubject::Notarize { parent_view, .. } => {
                VoteSubject::Notarize { parent_view, block }
            }
            VoteSubject::Finalize { .. } => VoteSubject::Nullify,
            VoteSubject::Nullify => VoteSubject::Finalize { parent_view: vote.view - 1, block },
        };
        let bytes = cluster.sign_vote(message.sender, vote.view, subject)?;
        cluster.peers.lock().send_message(Message { bytes, ..message });
        cluster.rng.random::<bool>().then_some(message)
    }
}
