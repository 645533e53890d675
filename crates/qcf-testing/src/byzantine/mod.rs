//! Byzantine servers. Each runs a real replica, so it follows the chain, and its attacks alter what
//! that replica sends and receives, and add messages of their own.

mod delay;
mod flood;
mod gossip;
mod invalid_block;
mod late_notarization;
mod leader;
pub mod mixing;
mod random;
mod replay;
mod responder;
mod selective_gossip;
mod voter;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use qcf_consensus::{Channel, votes::encode_vote};
use qcf_protocol::{
    Checkpoint, Network, VoteSubject, change::reshare::ReshareStep, mixing::Transaction,
};
use qcf_server::{Hooks, Ledger, MixingFault};

pub use self::{
    delay::RandomDelays,
    flood::{Flood, FloodKind},
    gossip::StaggeredGossip,
    invalid_block::{BlockDraft, Violation},
    late_notarization::LateNotarization,
    leader::{TwinLeader, decode_proposal_header},
    replay::Replay,
    responder::CostlyResponses,
    selective_gossip::SelectiveGossip,
    voter::{Equivocation, WithheldVotes},
};
use crate::{block_fuzzer::Sample, cluster::Cluster, network::Message};

pub trait Attack {
    /// Called in each step of the simulation while `server` runs.
    fn run_step(&mut self, _cluster: &mut Cluster, _server: usize) {}

    /// Alters or drops a message that the server's replica sends.
    fn alter_sent(&mut self, _cluster: &mut Cluster, message: Message) -> Option<Message> {
        Some(message)
    }

    /// Alters or drops a message before the server's replica receives it.
    fn alter_received(&mut self, _cluster: &mut Cluster, message: Message) -> Option<Message> {
        Some(message)
    }
}

#[derive(Default)]
pub struct ServerHooks {
    /// The state on which the server last built a block.
    pub(crate) proposal_parent: Mutex<Option<Arc<Ledger>>>,
    /// Unless it is `None`, it gets each transaction that the server has tried to propose.
    pub(crate) samples: Mutex<Option<Vec<Sample>>>,
    mixing_fault: Mutex<Option<MixingFault>>,
    pub withheld_steps: Mutex<Option<StepFilter>>,
    omitted_envelopes: Mutex<Option<OmittedEnvelopes>>,
}

pub type StepFilter = fn(&ReshareStep) -> bool;

/// A server that posts none of the selected steps of a reshare.
pub struct WithheldSteps(pub StepFilter);

/// A leader that proposes everything but envelopes, `proposal_delay` after its view begins.
#[derive(Clone, Copy)]
pub struct OmittedEnvelopes {
    pub proposal_delay: Duration,
}

impl Hooks for ServerHooks {
    fn admits_transaction(&self, network: &Network, transaction: &Transaction) -> bool {
        if let Some(samples) = &mut *self.samples.lock() {
            let parent = self.proposal_parent.lock().clone().expect("the server builds a block");
            samples.push(Sample {
                network: network.clone(),
                parent,
                transaction: transaction.clone(),
            });
        }
        self.omitted_envelopes.lock().is_none() || transaction.list_envelopes().is_empty()
    }

    fn get_proposal_delay(&self) -> Duration {
        self.omitted_envelopes.lock().map_or(Duration::ZERO, |it| it.proposal_delay)
    }

    fn observe_proposal_parent(&self, parent: &Arc<Ledger>) {
        *self.proposal_parent.lock() = Some(parent.clone());
    }

    fn has_mixing_fault(&self, fault: MixingFault) -> bool {
        *self.mixing_fault.lock() == Some(fault)
    }

    fn posts_reshare_step(&self, step: &ReshareStep) -> bool {
        self.withheld_steps.lock().is_none_or(|is_withheld| !is_withheld(step))
    }
}

impl Attack for WithheldSteps {
    fn run_step(&mut self, cluster: &mut Cluster, server: usize) {
        *cluster.servers[server].hooks.withheld_steps.lock() = Some(self.0);
    }
}

impl Attack for OmittedEnvelopes {
    fn run_step(&mut self, cluster: &mut Cluster, server: usize) {
        *cluster.servers[server].hooks.omitted_envelopes.lock() = Some(*self);
    }
}

impl Attack for MixingFault {
    fn run_step(&mut self, cluster: &mut Cluster, server: usize) {
        *cluster.servers[server].hooks.mixing_fault.lock() = Some(*self);
    }
}

impl Cluster {
    /// Makes `server` Byzantine for the rest of the run. Its attacks apply in the order of addition.
    pub fn add_attack(&mut self, server: usize, attack: impl Attack + 'static) {
        self.peers.lock().byzantine_servers.insert(server);
        self.attacks.push((server, Box::new(attack)));
    }

    pub fn is_byzantine(&self, server: usize) -> bool {
        self.peers.lock().byzantine_servers.contains(&server)
    }

    pub fn list_honest_members(&self) -> Vec<usize> {
        self.list_members().into_iter().filter(|&server| !self.is_byzantine(server)).collect()
    }

    pub fn run_attacks(&mut self) {
        let mut attacks = std::mem::take(&mut self.attacks);
        let (sent, received) = self.peers.lock().take_intercepted_messages();
        for message in sent {
            let sender = message.sender;
            let mut own = attacks.iter_mut().filter(|(server, _)| *server == sender);
            let altered =
                own.try_fold(message, |message, (_, attack)| attack.alter_sent(self, message));
            altered.into_iter().for_each(|message| self.peers.lock().send_message(message));
        }
        for message in received {
            let recipient = message.recipient;
            let mut own = attacks.iter_mut().filter(|(server, _)| *server == recipient);
            let altered =
                own.try_fold(message, |message, (_, attack)| attack.alter_received(self, message));
            altered.into_iter().for_each(|message| self.peers.lock().deliver_message(message));
        }
        for (server, attack) in &mut attacks {
            if self.get_replica(*server).is_some() && self.get_height() > 0 {
                attack.run_step(self, *server);
            }
        }
        self.attacks = attacks;
    }

    /// Returns the latest checkpoint of any server that runs.
    fn find_latest_checkpoint(&self) -> Option<Checkpoint> {
        let tips = (0..self.servers.len()).filter_map(|server| self.get_replica(server)?.get_tip());
        tips.max_by_key(|tip| tip.checkpoint.header.height).map(|tip| tip.checkpoint.clone())
    }

    fn send_to_honest_members(&self, sender: usize, channel: Channel, bytes: &Bytes) {
        for recipient in self.list_honest_members() {
            let message = Message { sender, recipient, channel, bytes: bytes.clone() };
            self.peers.lock().send_message(message);
        }
    }

    /// Returns `None` if `server` is not in the latest roster.
    fn sign_vote(&self, server: usize, view: u64, subject: VoteSubject) -> Option<Bytes> {
        let index = self.find_roster_index(server)?;
        let (network, key) = (self.network.clone(), &self.keys.servers[server].signing_key);
        Some(encode_vote(Arc::new(network), index, key, view, subject))
    }
}
