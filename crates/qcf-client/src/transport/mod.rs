//! How a request reaches one server without revealing who sent it.
//!
//! [`RelayTransport`] goes through the network's relays, and [`Socks5Transport`] through an
//! anonymity network such as Tor or Nym. Both seal each request to its server.

mod pool;
mod relay;
mod socks5;

use async_trait::async_trait;
pub use pool::Pooling;
use qcf_protocol::{Descriptor, Request, Response, oblivious::SealError};
pub use relay::RelayTransport;
pub use socks5::Socks5Transport;

/// Delivers requests to servers. It verifies nothing in a response but its encryption.
#[async_trait]
pub trait Transport: Send + Sync {
    /// Sends `request` to `server` and returns its response. The request may arrive more than once.
    ///
    /// A dead server is an error at once, but a server that is alive and withholds its response is
    /// not: the caller sets the timeout. Dropping the future cancels the call.
    async fn call(
        &self,
        server: &Descriptor,
        request: &Request,
        link: LinkId,
    ) -> Result<Reply, TransportError>;
}

/// Names the calls of one operation. Calls with different values never share a connection, except
/// under [`Pooling::Shared`]. The value itself is never sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LinkId(u64);

impl LinkId {
    pub fn generate() -> Self {
        Self(rand::random())
    }
}

/// A response, with the bytes that its call transferred: sealed messages and gateway keys, without
/// TLS and HTTP/2 framing.
#[derive(Clone, Debug)]
pub struct Reply {
    pub response: Response,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// Whether the relay says that its queues are long. No server can cause this.
    pub is_congested: bool,
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{kind}")]
pub struct TransportError {
    pub kind: ErrorKind,
    /// False only if no byte of the request left the device. A relay's word never makes it false.
    pub was_sent: bool,
}

/// The party that failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ErrorKind {
    /// Every relay that was tried failed. The text gives the last cause.
    #[error("no relay is available: {0}")]
    RelayUnavailable(String),
    /// The caller should back off: another server is no remedy, and no server can cause this.
    #[error("the relays are overloaded")]
    RelayOverloaded,
    #[error("the SOCKS5 proxy is unavailable: {0}")]
    ProxyUnavailable(String),
    #[error("the server is unreachable or overloaded")]
    ServerUnreachable,
    /// The server, or a relay on the way, sent a key or a response that does not verify or decode.
    #[error("invalid response: {0}")]
    InvalidResponse(#[from] SealError),
}
