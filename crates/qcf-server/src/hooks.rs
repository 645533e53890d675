//! The points at which a test program changes a server's behavior.
//!
//! Only the `fault-injection` feature exports [`Hooks`] and the functions that install them.
//! Without it no other crate can name the trait, and [`NoHooks`] is its only implementation.

use std::{sync::Arc, time::Duration};

use qcf_consensus::Inbound;
use qcf_consensus::PeerSender;
use qcf_protocol::{
    Network, RecordGroup, Submission,
    change::reshare::ReshareStep,
    mixing::{HopId, Transaction},
};

use crate::{
    Handler, ReplicaHandle,
    ledger::{InitialLogs, Ledger},
};

pub trait Hooks: Send + Sync + 'static {
    /// Returns the records that the logs hold before block 1. Called at a start without a snapshot.
    fn take_initial_logs(&self, _network: &Network) -> anyhow::Result<Option<InitialLogs>> {
        Ok(None)
    }

    /// Wraps everything that the server sends to its peers.
    fn wrap_peer_sender(&self, peer_sender: Arc<dyn PeerSender>) -> Arc<dyn PeerSender> {
        peer_sender
    }

    /// Wraps the answers to clients. Called inside a tokio runtime.
    fn wrap_handler(
        &self,
        handler: Arc<dyn Handler>,
        _replica: &ReplicaHandle,
    ) -> Arc<dyn Handler> {
        handler
    }

    /// Called with every message from a peer, before admission. Returns whether to discard it.
    fn intercept_message(&self, _message: &Inbound) -> bool {
        false
    }

    /// Called just before the server, as leader, builds a block on the state `parent`.
    fn observe_proposal_parent(&self, _parent: &Arc<Ledger>) {}

    /// Returns the least time between entering a view as its leader and proposing.
    fn get_proposal_delay(&self) -> Duration {
        Duration::ZERO
    }

    /// Returns whether the server, as leader, proposes `transaction`.
    fn admits_transaction(&self, _network: &Network, _transaction: &Transaction) -> bool {
        true
    }

    /// Returns whether the server, as leader, proposes `submission`.
    fn admits_submission(&self, _submission: &Submission) -> bool {
        true
    }

    /// Returns whether the server, as leader, proposes `group`.
    fn admits_group(&self, _group: &Arc<RecordGroup>) -> bool {
        true
    }

    /// Returns whether the server signs and sends this kind of invalid value when it mixes or reshares.
    fn has_mixing_fault(&self, _fault: MixingFault) -> bool {
        false
    }

    /// Returns whether the server posts `step` of a reshare now.
    fn posts_reshare_step(&self, _step: &ReshareStep) -> bool {
        true
    }

    /// Returns whether the server, as the author of `hop`, leaves the rows in their order.
    fn keeps_row_order(&self, _network: &Network, _hop: &HopId) -> bool {
        false
    }

    /// Returns whether the server, as leader, proposes nonce roots.
    fn admits_nonces(&self) -> bool {
        true
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MixingFault {
    /// The output is right, and the proof is for another hop.
    InvalidHop,
    /// A copy of the first row replaces the last one.
    RepeatedRow,
    InvalidShares,
    InvalidPlaintexts,
    InvalidCheckShares,
    /// Its dealings give every other server invalid shares, also of the master key.
    InvalidDealing,
}

/// The server as shipped.
pub struct NoHooks;

impl Hooks for NoHooks {}
