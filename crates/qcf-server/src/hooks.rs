//! The points at which a test program changes a server's behavior. `qcf` changes none.

use std::{sync::Arc, time::Duration};

use qcf_consensus::PeerSender;
use qcf_protocol::Submission;

use crate::{Handler, ReplicaHandle};

pub trait Hooks: Send + Sync + 'static {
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

    /// Returns the least time between entering a view as its leader and proposing.
    fn get_proposal_delay(&self) -> Duration {
        Duration::ZERO
    }

    /// Returns whether the server, as leader, proposes `submission`.
    fn admits_submission(&self, _submission: &Submission) -> bool {
        true
    }

    /// Returns whether the server, as leader, proposes nonce roots.
    fn admits_nonces(&self) -> bool {
        true
    }
}

/// The server as shipped.
pub struct NoHooks;

impl Hooks for NoHooks {}
