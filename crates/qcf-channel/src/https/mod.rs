//! The channel between a client and a relay, which is ordinary HTTPS.
//!
//! Every request is a `POST` to the relay's URL, and every response has status 200. The route and the
//! real status are header fields. So a web server in front of the relay needs no rule for paths, logs
//! neither value, and replaces no response with an error page.

mod certificate_check;
mod early_greeting;
mod handshake;
mod proof;

use http::HeaderName;

pub use self::{
    certificate_check::{
        CA_FILE_VARIABLE, CertificateFileError, trust_authorities, verify_certificate_chain,
    },
    early_greeting::encode_early_greeting,
    handshake::HttpsHandshake,
    proof::{RelayProof, hash_certificate},
};

/// A client offers both, as common clients do, and needs the first.
pub const APPLICATION_PROTOCOLS: [&[u8]; 2] = [b"h2", b"http/1.1"];

/// A [`SessionId`] in hexadecimal. A request without it is a visitor's.
pub const SESSION_HEADER: HeaderName = HeaderName::from_static("x-session-id");
/// The path and query for the service. A request without it asks for the greeting.
pub const ROUTE_HEADER: HeaderName = HeaderName::from_static("x-route");
/// The relay's status. A response without it is not the relay's.
pub const STATUS_HEADER: HeaderName = HeaderName::from_static("x-status");

/// Holds a browser's cookies.
pub const MAX_HEADER_LIST_BYTES: u32 = 16 << 10;
/// Holds the fields that a site adds to each response. Chromium has the same limit, so no site can exceed it.
const MAX_RESPONSE_HEADER_LIST_BYTES: u32 = 256 << 10;

/// Random for each connection. It tells a relay behind a web server which requests share one, and
/// nobody can guess another client's.
pub type SessionId = [u8; 16];

#[cfg(test)]
mod tests;
