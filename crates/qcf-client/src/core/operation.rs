//! Single calls to servers, and the account of what they cost and how they failed.

use std::{fmt, sync::Arc, time::Duration};

use parking_lot::Mutex;
use qcf_protocol::{
    Checkpoint, Network, Rejection, Request, Response, ServerIndex, VerifiedCheckpoint, VerifyError,
};

use super::{Core, Timing};
use crate::transport::{ErrorKind, LinkId, TransportError};

/// [`Traffic::faults`] keeps this many.
const MAX_FAULT_COUNT: usize = 256;
/// Under overload, relays keep their queueing delay near two default round trips.
const CONGESTED_ROUND_TRIP_FACTOR: u32 = 3;

/// The calls of one send, fetch or registration. Dropping a method's future cancels its calls.
pub struct Operation {
    pub(super) core: Core,
    link: LinkId,
    timing: Timing,
    traffic: Arc<Mutex<Traffic>>,
}

/// What an [`Operation`] has done on the network.
#[derive(Clone, Debug, Default)]
pub struct Traffic {
    /// Includes calls that failed or were cancelled.
    pub call_count: u64,
    /// The bytes of completed calls, as the transport counts them.
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// Whether there was a sign of overload that the faulty servers cannot give by themselves.
    pub is_congested: bool,
    /// The first 256 answers that were passed over.
    pub faults: Vec<(ServerIndex, Fault)>,
}

/// Why one server's answer was passed over.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Fault {
    #[error("{0}")]
    Transport(#[from] TransportError),
    /// The server's own claim, which proves nothing.
    #[error("{0}")]
    Rejected(#[from] Rejection),
    /// The server misbehaved.
    #[error("invalid answer: {0}")]
    Invalid(#[from] VerifyError),
}

/// No server gave a verifiable answer within the timeout.
#[derive(Clone, Debug, thiserror::Error)]
pub struct Unanswered {
    /// What was asked for.
    pub subject: &'static str,
    pub timeout: Duration,
    pub last_fault: Option<(ServerIndex, Fault)>,
}

impl Fault {
    /// The fault of a server that answers with a response to another kind of request.
    pub const UNEXPECTED_RESPONSE: Self =
        Self::Invalid(VerifyError::Invalid("the response is of another kind"));

    pub(super) fn is_relay_overload(&self) -> bool {
        matches!(self, Self::Transport(error) if error.kind == ErrorKind::RelayOverloaded)
    }
}

impl fmt::Display for Unanswered {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "no server gave {} within {:?}", self.subject, self.timeout)?;
        match &self.last_fault {
            Some((server, fault)) => {
                write!(formatter, " (last failure, at server {server}: {fault})")
            }
            None => Ok(()),
        }
    }
}

impl Operation {
    pub(super) fn new(core: Core) -> Self {
        Self { timing: *core.get_timing(), core, link: LinkId::generate(), traffic: Arc::default() }
    }

    /// Returns a handle on this operation that asks `hedge_width` servers at once.
    pub(crate) fn with_hedge_width(&self, hedge_width: usize) -> Self {
        Self {
            core: self.core.clone(),
            link: self.link,
            timing: Timing { hedge_width, ..self.timing },
            traffic: self.traffic.clone(),
        }
    }

    /// Returns the network with every configuration that has been verified so far.
    pub fn get_network(&self) -> Arc<Network> {
        self.core.get_network()
    }

    pub fn get_timing(&self) -> &Timing {
        &self.timing
    }

    pub fn get_traffic(&self) -> Traffic {
        self.traffic.lock().clone()
    }

    /// Calls one server of the latest known roster, without a timeout. The response is not
    /// verified, and is never [`Response::Rejected`].
    pub async fn call(&self, server: ServerIndex, request: &Request) -> Result<Response, Fault> {
        let network = self.get_network();
        let member = network
            .get_config()
            .roster
            .members
            .get(usize::from(server))
            .ok_or(Rejection::Unavailable)?;
        self.traffic.lock().call_count += 1;
        let reply = self.core.0.transport.call(&member.descriptor, request, self.link).await?;
        let mut traffic = self.traffic.lock();
        traffic.bytes_sent += reply.bytes_sent;
        traffic.bytes_received += reply.bytes_received;
        traffic.is_congested |= reply.is_congested;
        match reply.response {
            Response::Rejected(rejection) => Err(rejection.into()),
            response => Ok(response),
        }
    }

    /// Verifies a checkpoint from `server`, which must supply the links to its epoch if that is
    /// new.
    pub async fn verify_checkpoint(
        &self,
        server: ServerIndex,
        checkpoint: &Checkpoint,
    ) -> Result<VerifiedCheckpoint, Fault> {
        loop {
            let network = self.get_network();
            let next_epoch = network.get_config().epoch + 1;
            if checkpoint.header.epoch < next_epoch {
                return Ok(self.core.0.certificates.verify(&network, checkpoint)?);
            }
            match self.call(server, &Request::Link(next_epoch)).await? {
                Response::Link(Some(link)) if link.config.epoch == next_epoch => {
                    self.core.add_link(*link)?
                }
                _ => return Err(VerifyError::UnknownEpoch(checkpoint.header.epoch).into()),
            }
        }
    }

    /// Returns the round trip from which hedging delays derive. Under congestion it is longer,
    /// because a late answer is then in a queue, and a second request would only lengthen that
    /// queue.
    pub(super) fn estimate_round_trip(&self) -> Duration {
        let factor = if self.is_congested() { CONGESTED_ROUND_TRIP_FACTOR } else { 1 };
        factor * self.get_timing().round_trip
    }

    pub(super) fn is_congested(&self) -> bool {
        self.traffic.lock().is_congested
    }

    pub(super) fn record_congestion(&self) {
        self.traffic.lock().is_congested = true;
    }

    pub(super) fn record_fault(&self, server: ServerIndex, fault: Fault) {
        let mut traffic = self.traffic.lock();
        if traffic.faults.len() < MAX_FAULT_COUNT {
            traffic.faults.push((server, fault));
        }
    }

    pub(super) fn describe_timeout(&self, subject: &'static str) -> Unanswered {
        let last_fault = self.traffic.lock().faults.last().cloned();
        Unanswered { subject, timeout: self.get_timing().timeout, last_fault }
    }
}
