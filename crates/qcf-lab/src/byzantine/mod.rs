//! The lying parts that the lab plugs into the real server, one file for each mode.
//! docs/development/testing.md says what each does and what catches it.

mod behavior;
mod censor;
mod collusion;
mod equivocate;
mod exhaust;
mod false_refusal;
mod flood;
mod flood_records;
mod forge_certificate;
mod forge_receipt;
mod forge_share;
mod garbage;
mod invalid_block;
mod mixing;
mod pacer;
mod records;
mod slow_share;
mod stale_read;
mod stall;
mod truncate_read;
mod withhold;

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use qcf_consensus::{Channel, Inbound, PeerKey, PeerSender};
use qcf_protocol::{
    Descriptor, Network, ReadRequest, Request, Response, Roster, Submission, mixing::Transaction,
};
use qcf_server::{
    Handler, Hooks, Ledger, MixingFault, ReplicaHandle,
    replica::messages::{RecoveryMessage, encode_message},
};

use self::{
    behavior::{Behavior, Chunks, MODE_QUERY_ID, Server, TICK_INTERVAL},
    mixing::forge_value::ForgeValue,
};
use crate::{serve::control::Control, trace::Mode};

/// Hooks that follow the mode in the server's settings, and change nothing while it has none.
#[derive(Clone)]
pub struct ByzantineHooks(Arc<State>);

/// A server has one mode of each layer at most.
#[derive(Clone, Copy, PartialEq)]
pub enum Layer {
    General,
    Mixing,
}

struct State {
    layer: Layer,
    control: Arc<Control>,
    peer_sender: OnceLock<Arc<dyn PeerSender>>,
    /// Set once the server serves clients, a few milliseconds after it starts.
    modes: OnceLock<Vec<(Server, Box<dyn Behavior>)>>,
}

/// Passes calls to the behavior of the current mode, or else to the honest `inner`.
struct Interceptor<T> {
    hooks: ByzantineHooks,
    inner: T,
}

impl ByzantineHooks {
    pub fn new(control: Arc<Control>, layer: Layer) -> Self {
        Self(Arc::new(State {
            layer,
            control,
            peer_sender: OnceLock::new(),
            modes: OnceLock::new(),
        }))
    }

    fn get_behavior(&self) -> Option<(&Server, &dyn Behavior)> {
        let settings = self.0.control.get_settings();
        let mode =
            if self.0.layer == Layer::Mixing { settings.mixing_mode } else { settings.mode }?;
        let (server, behavior) =
            self.0.modes.get()?.iter().find(|(server, _)| server.mode == mode)?;
        Some((server, behavior.as_ref()))
    }

    fn run_ticks(self) {
        loop {
            for (server, behavior) in self.0.modes.get().into_iter().flatten() {
                behavior.observe_state(server);
            }
            if let Some((server, behavior)) = self.get_behavior() {
                behavior.send_unsolicited(server);
            }
            std::thread::sleep(TICK_INTERVAL);
        }
    }
}

impl Hooks for ByzantineHooks {
    fn wrap_peer_sender(&self, peer_sender: Arc<dyn PeerSender>) -> Arc<dyn PeerSender> {
        let inner = self.0.peer_sender.get_or_init(|| peer_sender).clone();
        Arc::new(Interceptor { hooks: self.clone(), inner })
    }

    fn wrap_handler(&self, handler: Arc<dyn Handler>, replica: &ReplicaHandle) -> Arc<dyn Handler> {
        let peer_sender =
            self.0.peer_sender.get().expect("the replica opens before clients are served");
        let create_mode = |mode| {
            let server = Server {
                mode,
                peer_sender: peer_sender.clone(),
                handler: handler.clone(),
                replica: replica.clone(),
                control: self.0.control.clone(),
            };
            (server, create_behavior(mode))
        };
        let modes = match self.0.layer {
            Layer::General => [&Mode::IN_PROFILES[..], &Mode::PEER_ABUSE, &Mode::HOSTILE].concat(),
            Layer::Mixing => Mode::OF_MIXING.into(),
        };
        self.0.modes.get_or_init(|| modes.into_iter().map(create_mode).collect());
        let hooks = self.clone();
        std::thread::spawn(move || hooks.run_ticks());
        Arc::new(Interceptor { hooks: self.clone(), inner: handler })
    }

    fn get_proposal_delay(&self) -> Duration {
        let behavior = self.get_behavior();
        behavior.map_or(Duration::ZERO, |(server, behavior)| behavior.get_proposal_delay(server))
    }

    fn admits_submission(&self, submission: &Submission) -> bool {
        (self.get_behavior())
            .is_none_or(|(server, behavior)| behavior.admits_submission(server, submission))
    }

    fn admits_transaction(&self, _network: &Network, transaction: &Transaction) -> bool {
        self.get_behavior()
            .is_none_or(|(server, behavior)| behavior.admits_transaction(server, transaction))
    }

    fn intercept_message(&self, message: &Inbound) -> bool {
        if let Some((server, behavior)) = self.get_behavior() {
            behavior.observe_message(server, message);
        }
        let refusal = encode_message(&RecoveryMessage::Response(MODE_QUERY_ID, None));
        message.channel == Channel::Recovery
            && message.bytes.starts_with(&refusal[..refusal.len() - 1])
    }

    fn observe_proposal_parent(&self, parent: &Arc<Ledger>) {
        if let Some((_, behavior)) = self.get_behavior() {
            behavior.observe_proposal_parent(parent);
        }
    }

    fn has_mixing_fault(&self, fault: MixingFault) -> bool {
        self.get_behavior()
            .is_some_and(|(server, behavior)| behavior.has_mixing_fault(server, fault))
    }

    fn admits_nonces(&self) -> bool {
        self.get_behavior().is_none_or(|(server, behavior)| behavior.admits_nonces(server))
    }
}

impl PeerSender for Interceptor<Arc<dyn PeerSender>> {
    fn send(&self, channel: Channel, recipients: &[PeerKey], bytes: Bytes) {
        if channel == Channel::Votes && self.hooks.0.layer == Layer::General {
            self.hooks.0.control.record_vote(&bytes);
        }
        match self.hooks.get_behavior() {
            Some((server, behavior)) => behavior.send_message(server, channel, recipients, bytes),
            None => self.inner.send(channel, recipients, bytes),
        }
    }

    fn track_roster(&self, roster: &Roster) {
        self.inner.track_roster(roster);
    }

    fn track_pending_members(&self, descriptors: &[Descriptor]) {
        self.inner.track_pending_members(descriptors);
    }

    fn is_transferring(&self, peer: &PeerKey) -> bool {
        self.inner.is_transferring(peer)
    }

    fn refund_received_bytes(&self, peer: &PeerKey, size: usize) {
        self.inner.refund_received_bytes(peer, size);
    }

    fn block_peer(&self, peer: &PeerKey) {
        self.inner.block_peer(peer);
    }
}

#[async_trait]
impl Handler for Interceptor<Arc<dyn Handler>> {
    async fn handle(&self, request: Request) -> Response {
        match self.hooks.get_behavior() {
            Some((server, behavior)) => behavior.answer_request(server, request).await,
            None => self.inner.handle(request).await,
        }
    }

    fn is_serving(&self) -> bool {
        self.inner.is_serving()
    }

    fn read(self: Arc<Self>, request: ReadRequest) -> Chunks {
        match self.hooks.get_behavior() {
            Some((server, behavior)) => behavior.answer_read(server, request),
            None => self.inner.clone().read(request),
        }
    }
}

fn create_behavior(mode: Mode) -> Box<dyn Behavior> {
    match mode {
        Mode::Equivocate => Box::<equivocate::Equivocate>::default(),
        Mode::Withhold => Box::new(withhold::Withhold),
        Mode::Stall => Box::<stall::Stall>::default(),
        Mode::Censor => Box::new(censor::Censor),
        Mode::ForgeShare => Box::new(forge_share::ForgeShare),
        Mode::SlowShare => Box::new(slow_share::SlowShare),
        Mode::StaleRead => Box::<stale_read::StaleRead>::default(),
        Mode::TruncateRead => Box::<truncate_read::TruncateRead>::default(),
        Mode::ForgeReceipt => Box::<forge_receipt::ForgeReceipt>::default(),
        Mode::FalseRefusal => Box::<false_refusal::FalseRefusal>::default(),
        Mode::Flood => Box::new(flood::Flood),
        Mode::Garbage => Box::<garbage::Garbage>::default(),
        Mode::Exhaust => Box::<exhaust::Exhaust>::default(),
        Mode::ForgeCertificate => Box::<forge_certificate::ForgeCertificate>::default(),
        Mode::FloodRecords => Box::<flood_records::FloodRecords>::default(),
        Mode::InvalidBlock => Box::<invalid_block::InvalidBlock>::default(),
        Mode::ForgeHop => Box::new(ForgeValue(MixingFault::InvalidHop)),
        Mode::RepeatRow => Box::new(ForgeValue(MixingFault::RepeatedRow)),
        Mode::ForgeDecryptionShare => Box::new(ForgeValue(MixingFault::InvalidShares)),
        Mode::ForgePlaintext => Box::new(ForgeValue(MixingFault::InvalidPlaintexts)),
        Mode::ForgeCheckShare => Box::new(ForgeValue(MixingFault::InvalidCheckShares)),
        Mode::ForgeDealing => Box::new(ForgeValue(MixingFault::InvalidDealing)),
        Mode::ForgeAttestation => Box::<mixing::forge_attestation::ForgeAttestation>::default(),
        Mode::EquivocateHop => Box::<mixing::equivocate_hop::EquivocateHop>::default(),
        Mode::WithholdMixing => Box::new(mixing::withhold_mixing::WithholdMixing),
        Mode::TrickleMixing => Box::<mixing::trickle_mixing::TrickleMixing>::default(),
        Mode::FalseComplaint => Box::<mixing::false_complaint::FalseComplaint>::default(),
        Mode::ForgeAcceptance => Box::<mixing::forge_acceptance::ForgeAcceptance>::default(),
        Mode::ForgeManifest => Box::<mixing::forge_manifest::ForgeManifest>::default(),
    }
}
