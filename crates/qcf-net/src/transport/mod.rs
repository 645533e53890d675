//! How a request reaches one server without revealing who sent it.
//!
//! [`RelayTransport`] seals each request to its server and sends it through one of the network's
//! relays, directly, through an HTTP proxy, or through an anonymity network such as Tor or Nym.

mod connector;
mod context;
mod dial;
mod dial_policy;
mod exchange;
mod health;
mod lag;
mod pool;
mod proxy;
mod queue;
mod relay;
mod selection;

use std::sync::Arc;

use async_trait::async_trait;
pub use context::{FirstRelay, OperationContext, OperationId};
pub use dial_policy::{DialPolicy, DialRefusal};
use futures::stream::BoxStream;
pub use health::{RelayHealth, RelayState};
pub use pool::Pooling;
pub use proxy::{ProxyDialer, ProxyError, format_proxy_url, is_http_proxy, parse_proxy_url};
pub use qcf_channel::LinkMeter;
use qcf_protocol::{
    Descriptor, EpochRange, ReadChunk, ReadRequest, RelayEntry, Request, Response,
    oblivious::SealError, version::VersionMismatch,
};
pub use relay::RelayTransport;

/// Delivers requests to servers. It verifies nothing in a response but its encryption.
///
/// Dropping a method's future cancels it.
#[async_trait]
pub trait Transport: Send + Sync {
    /// Returns the address of the proxy through which every connection goes, if any.
    fn get_proxy_address(&self) -> Option<&str> {
        None
    }

    /// Connects the operation unless it is connected, and ends by a timeout of its own. Afterwards
    /// `context` holds a measurement of the link, and the relay's epoch.
    async fn connect(&self, context: &OperationContext) -> Result<(), TransportError>;

    /// Sends `request` to `server` and returns its response. The request may arrive more than once.
    ///
    /// A dead server is an error at once, but a server that is alive and withholds its response is
    /// not: the caller sets the timeout.
    async fn call(
        &self,
        server: &Descriptor,
        request: &Request,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError>;

    /// Like [`Self::call`], for a read. Returns once the first chunk has arrived; a later failure is
    /// an error in the stream. By default no server answers reads.
    async fn open_stream(
        &self,
        _server: &Descriptor,
        _request: &ReadRequest,
        _context: &OperationContext,
    ) -> Result<TransportStream, TransportError> {
        Err(ErrorKind::ServerUnreachable.into_unsent_error())
    }

    /// Replaces the relays that new connections go to, if the transport has any.
    fn set_relays(&self, _relays: &[RelayEntry]) {}

    /// Returns a transport like this one, with the same proxy, that uses `relays` alone.
    fn create_sibling(&self, _relays: &[RelayEntry]) -> Option<Arc<dyn Transport>> {
        None
    }

    /// Connects to every relay, if the transport has any.
    async fn check_relays(&self, _context: &OperationContext) -> Vec<RelayHealth> {
        Vec::new()
    }

    /// Returns [`Response::Transitions`] with the first transitions of `epochs`. No server may learn of
    /// this call.
    async fn fetch_transitions(
        &self,
        epochs: EpochRange,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError>;
}

/// A response, with the bytes that its call transferred: sealed messages, transitions and gateway keys,
/// without TLS and HTTP/2 framing.
#[derive(Clone, Debug)]
pub struct TransportResponse {
    pub response: Response,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// Whether the relay says that its queues are long. No server can cause this.
    pub is_congested: bool,
}

/// The answer to a read. The other fields are those of [`TransportResponse`], without the chunks.
pub struct TransportStream {
    /// Each chunk with its sealed size. A stream that is cut ends with an error. Dropping it cancels
    /// the read.
    pub chunks: BoxStream<'static, Result<(ReadChunk, u64), TransportError>>,
    pub bytes_sent: u64,
    pub bytes_received: u64,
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
    /// No relay connected, and most of them have another wire protocol version. A retry is no remedy.
    #[error("cannot use the relay {address}: {mismatch}")]
    RelayVersion { address: String, mismatch: VersionMismatch },
    /// No relay connected, and most of them answered as those of wire protocol 4 and earlier do. That
    /// answer is not authenticated, so a firewall can cause it too.
    #[error("cannot use the relay {address}: {}", qcf_channel::ChannelError::OutdatedRelay)]
    RelayOutdated { address: String },
    /// The caller should back off: another server is no remedy, and no server can cause this.
    #[error("the relays are overloaded")]
    RelayOverloaded,
    #[error("the proxy is unavailable: {0}")]
    ProxyUnavailable(String),
    /// Either the proxy or the relay may be the cause: see [`ProxyError::Closed`].
    #[error("{0}")]
    ProxyClosedRequest(String),
    /// A retry is no remedy, and could lock the account.
    #[error("the proxy is unavailable: {0}")]
    ProxyRefusedCredentials(String),
    /// The [`DialPolicy`] has refused the connection, so nothing was dialed.
    #[error("this client refuses to connect: {0}")]
    DialRefused(String),
    #[error("the server is unreachable or overloaded")]
    ServerUnreachable,
    /// As [`Self::ServerUnreachable`], and so are more servers than may fail.
    #[error("the server is unreachable, and the relays reach fewer than a quorum of the servers")]
    QuorumUnreachable,
    /// As [`Self::ServerUnreachable`], with the cause that the relay gives.
    #[error("version mismatch: the server uses another wire protocol than the relay")]
    ServerVersion,
    /// The server, or a relay on the way, sent a key or a response that does not verify or decode.
    #[error("invalid response: {0}")]
    InvalidResponse(#[from] SealError),
}

impl TransportResponse {
    /// Returns `response` with no bytes counted, for a transport that has no wire.
    pub fn from_response(response: Response) -> Self {
        Self { response, bytes_sent: 0, bytes_received: 0, is_congested: false }
    }
}

impl ErrorKind {
    /// Returns whether the failure lies with the link, the proxy or the relays, and not with a
    /// server.
    pub fn is_link_failure(&self) -> bool {
        matches!(
            self,
            Self::RelayUnavailable(_)
                | Self::RelayVersion { .. }
                | Self::RelayOutdated { .. }
                | Self::RelayOverloaded
                | Self::ProxyUnavailable(_)
                | Self::ProxyClosedRequest(_)
                | Self::ProxyRefusedCredentials(_)
                | Self::DialRefused(_)
        )
    }

    pub(crate) fn is_relay_mismatch(&self) -> bool {
        matches!(self, Self::RelayVersion { .. } | Self::RelayOutdated { .. })
    }

    /// Returns the error of a call that sent no request.
    pub(crate) fn into_unsent_error(self) -> TransportError {
        TransportError { kind: self, was_sent: false }
    }
}
