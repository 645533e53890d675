//! Oblivious HTTP (RFC 9458): sealing a request to one server, and the keys and routes for it.
//!
//! The only suite is X25519, HKDF-SHA-256 and AES-128-GCM. `docs/transport.md` gives the bytes.

use borsh::{BorshDeserialize, BorshSerialize};
use ohttp::{
    ClientRequest, ClientResponse, KeyConfig, ServerResponse, SymmetricSuite,
    hpke::{Aead, Kdf, Kem},
};
use qcf_crypto::ed25519;
use zeroize::Zeroizing;

use crate::{FormatError, Request, Response, codec, constants::MAX_MESSAGE_SIZE};

/// Takes a sealed request: as it is at a gateway, and after a [`Route`] at a relay.
pub const REQUEST_PATH: &str = "/request";
/// Returns a [`SignedGatewayKey`]. A relay takes the server's identity key as the body.
pub const KEY_PATH: &str = "/key";
/// At a relay: takes an [`EpochRange`](crate::EpochRange), and returns its links.
pub const TRANSITIONS_PATH: &str = "/transitions";
/// Returns a gateway's [`SendBacklog`].
pub const PROBE_PATH: &str = "/probe";
/// The size limit of a sealed message, with its route.
pub const MAX_SEALED_SIZE: usize = MAX_MESSAGE_SIZE + 256;

const KEY_LABEL: &str = "qcf-v1-gateway-key";
/// Binary HTTP (RFC 9292) up to the content length: `POST https:///`, with no header fields.
const REQUEST_PREFIX: &[u8] = b"\x00\x04POST\x05https\x00\x01/\x00";
/// Binary HTTP up to the content length: status 200, with no header fields.
const RESPONSE_PREFIX: &[u8] = b"\x01\x40\xc8\x00";
/// Marks a variable-length integer as four bytes long, so that its size never varies.
const FOUR_BYTE_INTEGER: u32 = 0x8000_0000;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    #[error("the gateway key is not signed by the server's identity key")]
    InvalidSignature,
    #[error("Oblivious HTTP failed: {0}")]
    Encapsulation(String),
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
    /// See [`Request::is_send`].
    pub is_send: bool,
}

/// How long sends wait for blocks at one server, in tenths of that server's target.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SendBacklog(u8);

/// A gateway's secret key. It has no encoding, and is zeroized on drop.
pub struct GatewaySecret {
    server: ohttp::Server,
    signed_key: SignedGatewayKey,
}

/// Opens the response to one sealed request.
pub struct ResponseOpener(ClientResponse);

/// Seals the response to one opened request.
pub struct ResponseSealer(ServerResponse);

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

    /// Returns the encapsulated `request`, whose size depends only on the request's padded size.
    pub fn seal_request(&self, request: &Request) -> Result<(Vec<u8>, ResponseOpener), SealError> {
        let GatewayKey { key_id, public_key } = &self.0.key;
        // RFC 9458, section 3.1: key id, KEM, public key, and a list of one KDF and AEAD.
        let config = [&[*key_id, 0x00, 0x20][..], public_key, &[0, 4, 0, 1, 0, 1]].concat();
        let message =
            Zeroizing::new(frame_content(REQUEST_PREFIX, &Zeroizing::new(request.encode())));
        let (sealed, opener) =
            ClientRequest::from_encoded_config(&config)?.encapsulate(&message)?;
        Ok((sealed, ResponseOpener(opener)))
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
    /// By `is_first` and then `is_send`.
    const PATHS: [[&str; 2]; 2] =
        [[REQUEST_PATH, "/request?send"], ["/request?first", "/request?first&send"]];

    /// Returns [`REQUEST_PATH`] with this class as its query.
    pub fn to_path(self) -> &'static str {
        Self::PATHS[usize::from(self.is_first)][usize::from(self.is_send)]
    }

    pub fn from_path(path: &str) -> Option<Self> {
        let class = Self { is_first: path.contains("first"), is_send: path.contains("send") };
        (class.to_path() == path).then_some(class)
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

impl GatewaySecret {
    /// Generates a key from the operating system's randomness and signs it with `identity_key`.
    pub fn generate(key_id: u8, identity_key: &ed25519::SigningKey) -> Result<Self, SealError> {
        let suite = SymmetricSuite::new(Kdf::HkdfSha256, Aead::Aes128Gcm);
        let config = KeyConfig::new(key_id, Kem::X25519Sha256, vec![suite])?;
        let public_key =
            config.encoded_public_key()?.try_into().expect("an X25519 key has 32 bytes");
        let key = GatewayKey { key_id, public_key };
        let signed_key = SignedGatewayKey { key, signature: identity_key.sign(KEY_LABEL, &key) };
        Ok(Self { server: ohttp::Server::new(config)?, signed_key })
    }

    pub fn get_signed_key(&self) -> &SignedGatewayKey {
        &self.signed_key
    }

    /// Returns whether `sealed_request` names this key's id.
    pub fn matches_request(&self, sealed_request: &[u8]) -> bool {
        sealed_request.first() == Some(&self.signed_key.key.key_id)
    }

    /// Decrypts `sealed_request`. The inner error is for a plaintext that is not a request, so that
    /// its rejection can be sealed and the relay does not see it.
    pub fn open_request(
        &self,
        sealed_request: &[u8],
    ) -> Result<(Result<Request, FormatError>, ResponseSealer), SealError> {
        let (message, sealer) = self.server.decapsulate(sealed_request)?;
        let request =
            extract_content(REQUEST_PREFIX, &Zeroizing::new(message)).and_then(Request::decode);
        Ok((request, ResponseSealer(sealer)))
    }
}

impl ResponseSealer {
    pub fn seal_response(self, response: &Response) -> Result<Vec<u8>, SealError> {
        Ok(self.0.encapsulate(&frame_content(RESPONSE_PREFIX, &response.encode()))?)
    }
}

impl ResponseOpener {
    pub fn open_response(self, sealed_response: &[u8]) -> Result<Response, SealError> {
        let message = self.0.decapsulate(sealed_response)?;
        Ok(Response::decode(extract_content(RESPONSE_PREFIX, &message)?)?)
    }
}

impl From<ohttp::Error> for SealError {
    fn from(error: ohttp::Error) -> Self {
        Self::Encapsulation(error.to_string())
    }
}

/// Returns a known-length Binary HTTP message. The empty trailer section is truncated.
fn frame_content(prefix: &[u8], content: &[u8]) -> Vec<u8> {
    [prefix, &encode_length(content), content].concat()
}

/// Accepts only what [`frame_content`] writes: any freedom of encoding could identify a client.
fn extract_content<'a>(prefix: &[u8], message: &'a [u8]) -> Result<&'a [u8], FormatError> {
    match message.strip_prefix(prefix).and_then(<[u8]>::split_first_chunk) {
        Some((length, content)) if *length == encode_length(content) => Ok(content),
        _ => Err(codec::to_malformed("unexpected Binary HTTP framing")),
    }
}

fn encode_length(content: &[u8]) -> [u8; 4] {
    (FOUR_BYTE_INTEGER | content.len() as u32).to_be_bytes()
}
