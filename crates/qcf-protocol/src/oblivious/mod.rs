//! Chunked Oblivious HTTP (RFC 9458 and draft-ietf-ohai-chunked-ohttp): sealing a request to one
//! server, and the keys and routes for it.
//!
//! The only suite is X25519, HKDF-SHA-256 and AES-128-GCM. `docs/reference/transport.md` gives the bytes.

mod binary_http;
mod chunks;
mod request;
mod response;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::ed25519;

use self::chunks::get_max_sealed_size;
pub use self::{
    request::GatewaySecret,
    response::{ResponseOpener, ResponseSealer},
};
use crate::{
    FormatError, codec,
    constants::MAX_MESSAGE_SIZE,
    read::{MAX_STREAM_CHUNK_COUNT, MAX_STREAM_SIZE},
};

/// Takes a sealed request: as it is at a gateway, and after a [`Route`] at a relay.
pub const REQUEST_PATH: &str = "/request";
/// Like [`REQUEST_PATH`], for a read. Its response is a stream of segments.
pub const STREAM_PATH: &str = "/stream";
/// Returns a [`SignedGatewayKey`]. A relay takes the server's identity key as the body.
pub const KEY_PATH: &str = "/key";
/// At a relay: waits in its queue of reads, and returns its current [`RelayGreeting`].
pub const QUEUE_PATH: &str = "/queue";
/// At a relay: takes an [`EpochRange`](crate::EpochRange), and returns its transitions.
pub const TRANSITIONS_PATH: &str = "/transitions";
/// Returns zeros, whose acknowledgements grow the listener's congestion window before a read needs it.
pub const PADDING_PATH: &str = "/padding";
/// Returns a gateway's [`SendBacklog`].
pub const PROBE_PATH: &str = "/probe";
/// The size limit of a sealed message, with its route.
pub const MAX_SEALED_SIZE: usize = get_max_sealed_size(MAX_MESSAGE_SIZE + MAX_SEALING_OVERHEAD);
/// The size limit of all segments of a stream, the last of which holds no chunk.
pub const MAX_SEALED_STREAM_SIZE: usize =
    MAX_STREAM_SIZE + (MAX_STREAM_CHUNK_COUNT + 1) * MAX_SEALING_OVERHEAD;

/// The route, the header and the framing of a message that fits in one chunk.
const MAX_SEALING_OVERHEAD: usize = 256;
const KEY_LABEL: &str = "qcf-v1-gateway-key";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    #[error("the gateway key is not signed by the server's identity key")]
    InvalidSignature,
    #[error("cannot encrypt to the gateway key")]
    Encryption,
    #[error("the sealed message does not decrypt")]
    Decryption,
    #[error("the sealed message ends before its final chunk")]
    Truncated,
    #[error(transparent)]
    Format(#[from] FormatError),
}

/// The public half of a gateway's current key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GatewayKey {
    pub key_id: u8,
    pub public_key: [u8; 32],
}

/// A gateway key has no validity period, which a client could check only with its own clock. An
/// outdated key is harmless: its secret half is erased.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedGatewayKey {
    pub key: GatewayKey,
    pub signature: ed25519::Signature,
}

/// A gateway key whose signature has been checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerifiedGatewayKey(SignedGatewayKey);

/// What a relay sends with its handshake.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RelayGreeting {
    /// The latest epoch that the relay has verified.
    pub epoch: u64,
    /// Whether the relay limits new operations, so that a client should expect longer waits.
    pub is_congested: bool,
    /// Whether a new read must first wait at [`QUEUE_PATH`].
    pub has_queue: bool,
    /// Whether a read for which nobody waits should come back later.
    pub is_deferring_syncs: bool,
    pub keys: KeyList,
}

/// The gateway key of every server that a relay reaches, by a prefix of the server's identity key.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyList(Vec<([u8; 8], SignedGatewayKey)>);

/// Tells a relay the destination of a sealed request, and the key that it is sealed to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Route {
    pub server: ed25519::PublicKey,
    pub key: GatewayKey,
}

/// What a client tells a relay about a sealed request, so that an overloaded relay refuses only new
/// operations of the right kind. The calls on the client's connection show both facts anyway, and
/// the relay forwards neither.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestClass {
    /// Whether the operation has had no answer yet.
    pub is_first: bool,
    pub kind: RequestKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    /// A read, whose response the relay forwards as it arrives.
    Stream,
    /// See [`Request::is_send`](crate::Request::is_send).
    Send,
    /// The upload of a sync, whose response the server holds for seconds.
    Upload,
    Other,
}

/// How long sends wait for blocks at one server, in tenths of that server's target.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SendBacklog(u8);

impl GatewayKey {
    pub fn sign(self, identity_key: &ed25519::SigningKey) -> SignedGatewayKey {
        SignedGatewayKey { key: self, signature: identity_key.sign(KEY_LABEL, &self) }
    }
}

impl SignedGatewayKey {
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        codec::decode(bytes, size_of::<Self>())
    }

    pub fn verify(
        self,
        identity_key: &ed25519::PublicKey,
    ) -> Result<VerifiedGatewayKey, SealError> {
        identity_key
            .verify(KEY_LABEL, &self.key, &self.signature)
            .map_err(|_| SealError::InvalidSignature)?;
        Ok(VerifiedGatewayKey(self))
    }
}

impl VerifiedGatewayKey {
    /// Decodes a [`SignedGatewayKey`] and verifies that `identity_key` signed it.
    pub fn decode(bytes: &[u8], identity_key: &ed25519::PublicKey) -> Result<Self, SealError> {
        SignedGatewayKey::decode(bytes)?.verify(identity_key)
    }

    pub fn get_signed_key(&self) -> &SignedGatewayKey {
        &self.0
    }
}

impl KeyList {
    pub fn add_key(&mut self, server: &ed25519::PublicKey, key: &VerifiedGatewayKey) {
        self.0.push((std::array::from_fn(|index| server.0[index]), key.0));
    }

    /// Returns whether `server` has an entry, without verifying it.
    pub fn has_entry(&self, server: &ed25519::PublicKey) -> bool {
        self.0.iter().any(|(prefix, _)| server.0.starts_with(prefix))
    }

    /// Returns the listed key of `server`, if its signature verifies.
    pub fn find_key(&self, server: &ed25519::PublicKey) -> Option<VerifiedGatewayKey> {
        let (_, key) = self.0.iter().find(|(prefix, _)| server.0.starts_with(prefix))?;
        key.verify(server).ok()
    }
}

impl Route {
    pub const SIZE: usize = 32 + 1 + 32;

    pub fn prepend_to(&self, sealed_request: &[u8]) -> Vec<u8> {
        [&codec::encode(self), sealed_request].concat()
    }

    /// Decodes the first [`Self::SIZE`] bytes of `bytes`.
    pub fn decode_prefix(mut bytes: &[u8]) -> Result<Self, FormatError> {
        Self::deserialize(&mut bytes).map_err(codec::to_malformed)
    }
}

impl RequestClass {
    /// Returns the path of this kind, with a query for the rest.
    pub fn to_path(self) -> &'static str {
        match (self.kind, self.is_first) {
            (RequestKind::Stream, false) => STREAM_PATH,
            (RequestKind::Stream, true) => "/stream?first",
            (RequestKind::Send, false) => "/request?send",
            (RequestKind::Send, true) => "/request?first&send",
            (RequestKind::Upload, false) => "/request?upload",
            (RequestKind::Upload, true) => "/request?first&upload",
            (RequestKind::Other, false) => REQUEST_PATH,
            (RequestKind::Other, true) => "/request?first",
        }
    }

    pub fn from_path(path: &str) -> Option<Self> {
        let is_first = path.contains("first");
        let kinds =
            [RequestKind::Stream, RequestKind::Send, RequestKind::Upload, RequestKind::Other];
        kinds.map(|kind| Self { is_first, kind }).into_iter().find(|class| class.to_path() == path)
    }
}

impl SendBacklog {
    /// Rounds down, and saturates at 25.5.
    pub fn from_ratio(ratio: f64) -> Self {
        Self((ratio * 10.0) as u8)
    }

    pub fn get_ratio(self) -> f64 {
        f64::from(self.0) / 10.0
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        codec::decode(bytes, size_of::<Self>())
    }
}
