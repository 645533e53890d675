//! A relay's greeting, and the signature that ties it to the key in the relay's entry.

use bytes::{Buf, Bytes};
use qcf_crypto::{
    Digest,
    ed25519::{PublicKey, Signature, SigningKey},
    hash::hash_labeled,
};
use qcf_protocol::version::{WIRE_VERSION, check_wire_version};

use super::SessionId;
use crate::{ChannelError, MAX_GREETING_BYTES};

const PROOF_LABEL: &str = "qcf-v1-relay-proof";

/// What precedes the service's bytes in a relay's greeting. Every later wire protocol version must keep
/// it, so that a dialer learns of a mismatch.
#[derive(Clone)]
pub struct RelayProof {
    version: u16,
    /// That of the relay's TLS connection, or zeros if a web server ends the client's.
    pub certificate: Digest,
    /// The relay's Unix time, or 0 in an early greeting.
    pub time_s: u64,
    signature: Signature,
}

pub fn hash_certificate(der: &[u8]) -> Digest {
    hash_labeled("qcf-v1-relay-certificate", &der)
}

impl RelayProof {
    pub const SIZE: usize = 2 + 32 + 8 + 64;
    /// Stands for the session in an early greeting, which precedes every request.
    pub const NO_SESSION: SessionId = [0; _];

    pub fn sign(key: &SigningKey, certificate: Digest, session: &SessionId, time_s: u64) -> Self {
        let signature = key.sign(PROOF_LABEL, &(WIRE_VERSION, certificate, session, time_s));
        Self { version: WIRE_VERSION, certificate, time_s, signature }
    }

    pub fn encode_greeting(&self, content: &[u8]) -> Result<Vec<u8>, ChannelError> {
        if content.len() > MAX_GREETING_BYTES {
            return Err(ChannelError::TooLarge { limit_bytes: MAX_GREETING_BYTES });
        }
        let Self { version, certificate, time_s, signature } = self;
        let (version, time_s) = (version.to_be_bytes(), time_s.to_be_bytes());
        Ok([&version[..], &certificate.0, &time_s, &signature.0, content].concat())
    }

    /// Returns the proof and the content of `greeting`, if the holder of `key` made it for `session`.
    pub fn verify_greeting(
        mut greeting: Bytes,
        key: &PublicKey,
        session: &SessionId,
    ) -> Result<(Self, Bytes), ChannelError> {
        let wrong_key = || ChannelError::WrongListener("the greeting has another key".into());
        if greeting.len() < Self::SIZE {
            return Err(wrong_key());
        }
        let version = greeting.get_u16();
        let certificate = Digest(std::array::from_fn(|_| greeting.get_u8()));
        let time_s = greeting.get_u64();
        let signature = Signature(std::array::from_fn(|_| greeting.get_u8()));
        key.verify(PROOF_LABEL, &(version, certificate, session, time_s), &signature)
            .map_err(|_| wrong_key())?;
        Ok((Self { version, certificate, time_s, signature }, greeting))
    }

    pub fn check_version(&self) -> Result<(), ChannelError> {
        Ok(check_wire_version(self.version)?)
    }
}
