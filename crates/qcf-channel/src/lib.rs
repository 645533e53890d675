//! The connections between clients, relays and gateways.
//!
//! A channel is TLS, one *greeting* from the listener, and then HTTP/2. Towards a relay it is ordinary
//! HTTPS. Towards a gateway it pins an Ed25519 key. Both ends bound every buffer, and no error or log
//! line contains a remote address.

// The dialing end shares modules with the listeners.
#![cfg_attr(not(feature = "service"), allow(dead_code, unused_imports))]

#[cfg(feature = "service")]
pub mod admin;
mod body;
mod budget;
mod connection;
mod descriptors;
#[cfg(feature = "service")]
pub mod gateway;
mod greeting;
mod https;
#[cfg(feature = "service")]
mod idle;
#[cfg(feature = "service")]
mod listener;
mod meter;
mod monitor;
mod segments;
mod socket;
#[cfg(any(target_os = "linux", target_os = "android"))]
mod socket_options;
mod tls;
mod tls_provider;
mod tls_records;
mod upload;
mod wait_queue;

use std::{io, time::Duration};

pub use budget::Reservation;
use bytes::Bytes;
pub use connection::{Connection, ConnectionOptions, MAX_FRAME_BYTES, StreamResponse};
pub use descriptors::{DescriptorLimitError, get_spare_descriptor_count};
pub use http::StatusCode;
pub use https::{
    CA_FILE_VARIABLE, CertificateFileError, HttpsHandshake, trust_authorities,
    verify_certificate_chain,
};
#[cfg(feature = "service")]
pub use listener::{
    Limits, Listener, ListenerStatus, Responder, Segment, Service, Website, serve, serve_https,
};
pub use meter::{LinkMeter, MAX_ROUND_TRIP};
pub use monitor::Lag;
use qcf_protocol::version::VersionMismatch;
pub use segments::SegmentReceiver;
pub use socket::{bind_listener, connect_tcp, select_bbr};
pub use wait_queue::{OVERDUE_TIME, WaitQueue};

/// The largest greeting, in bytes.
pub const MAX_GREETING_BYTES: usize = 48 << 10;

/// Replaces status 200 while a relay limits new operations: the dialer should expect longer waits.
pub const CONGESTED_STATUS: StatusCode = StatusCode::NON_AUTHORITATIVE_INFORMATION;

/// A last resort against a request that is never answered. Callers cancel earlier, except on the
/// slowest links.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_HEADER_LIST_BYTES: u32 = 1 << 10;
const MAX_STREAMS_PER_CONNECTION: u32 = 4096;

/// An HTTP response.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HttpResponse {
    pub status: StatusCode,
    pub body: Bytes,
}

impl HttpResponse {
    /// Returns `body` with status 200.
    pub fn from_body(body: impl Into<Bytes>) -> Self {
        Self { status: StatusCode::OK, body: body.into() }
    }

    /// Returns `status` with an empty body.
    pub fn from_status(status: StatusCode) -> Self {
        Self { status, body: Bytes::new() }
    }
}

/// A failure of a connection or of one request on it.
#[derive(Debug, thiserror::Error)]
pub enum ChannelError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Tls(#[from] tokio_rustls::rustls::Error),
    #[error(
        "the answer is not from the holder of its key: a captive portal or a firewall may be \
         intercepting connections, or the network file is outdated ({0})"
    )]
    WrongListener(String),
    #[error(
        "its certificate is not accepted: a captive portal or a firewall may be intercepting \
         connections, or its operator must replace the certificate ({0})"
    )]
    Certificate(tokio_rustls::rustls::Error),
    #[error(transparent)]
    CertificateFile(#[from] CertificateFileError),
    /// Not authenticated, unlike [`Self::Version`].
    #[error(
        "version mismatch, unless a firewall interferes: it refuses ordinary HTTPS, as relays of \
         wire protocol 4 and earlier do; its operator must upgrade it"
    )]
    OutdatedRelay,
    #[error("its web server does not offer HTTP/2")]
    NoHttp2,
    #[error(
        "its web server closes the connection after one request; its operator must turn on keep-alive"
    )]
    NoKeepAlive,
    #[error("its web server answered with status {status} in place of the relay")]
    WebServer { status: StatusCode },
    #[error("the greeting was refused with status {status}")]
    Refused { status: StatusCode },
    #[error("the connection was closed")]
    Closed,
    #[error(transparent)]
    Http2(#[from] h2::Error),
    #[error(transparent)]
    InvalidRequest(#[from] http::Error),
    #[error(transparent)]
    Version(#[from] VersionMismatch),
    #[error("the message exceeds the limit of {limit_bytes} bytes")]
    TooLarge { limit_bytes: usize },
    #[error("the stream ends inside a segment")]
    Truncated,
    #[error("the stream failed with status {status}")]
    Aborted { status: StatusCode },
    #[error("the memory budget is exhausted")]
    Overloaded,
    #[error("the operation timed out")]
    TimedOut,
}

impl From<tokio::time::error::Elapsed> for ChannelError {
    fn from(_: tokio::time::error::Elapsed) -> Self {
        Self::TimedOut
    }
}
