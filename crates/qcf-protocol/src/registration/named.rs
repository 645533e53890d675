//! The body of a named request, which proves its sender's address without a lookup.

use borsh::BorshDeserialize;
use qcf_crypto::{Digest, ed25519, hash::hash_labeled, ibe::G1Bytes};

use super::{OwnershipCertificate, RevocationList};
use crate::{
    Address, LogId, Network, Plaintext, RecordKind, VerifyError,
    constants::MAX_NOTE_SIZE,
    error::{Encoding, Field, require_range},
};

const SIGNATURE_LABEL: &str = "qcf-v1-named-request";
/// The signature covers the expiry, or a holder of the recipient's key could post the request again
/// under a later date.
const DATED_SIGNATURE_LABEL: &str = "qcf-v2-named-request";
const MALFORMED: VerifyError = VerifyError::Malformed(Encoding::NamedRequest);

/// A registered address with the means to prove it.
#[derive(Clone, Copy)]
pub struct NamedSender<'a> {
    pub address: &'a Address,
    pub certificate: &'a OwnershipCertificate,
    pub device_key: &'a ed25519::SigningKey,
}

/// A request that [`NamedRequest::verify`] accepted.
pub struct NamedRequest<'a> {
    sender: Address,
    certificate: OwnershipCertificate,
    note: &'a [u8],
}

/// A note that does not fit beside the proof of the sender's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoteTooLong {
    #[error(
        "the note has {size} bytes, but a named request from this address holds {limit} at most"
    )]
    Note { size: usize, limit: usize },
    #[error("the sender's address is too long for a named request")]
    Address,
}

impl NamedSender<'_> {
    /// Returns the bytes that the proof leaves for the note.
    pub fn get_note_field_size(&self) -> Result<usize, NoteTooLong> {
        let proof_size = self.encode_proof(&ed25519::Signature([0; 64])).len();
        MAX_NOTE_SIZE.checked_sub(proof_size).ok_or(NoteTooLong::Address)
    }

    /// Returns the plaintext of the record to `recipient` in `log` with `expiry_s`, whose U is `point`.
    pub fn create_plaintext(
        &self,
        network: &Network,
        recipient: &Address,
        log: LogId,
        expiry_s: u32,
        point: &G1Bytes,
        note: &[u8],
    ) -> Result<Plaintext, NoteTooLong> {
        let (size, limit) = (note.len(), self.get_note_field_size()?);
        if size > limit {
            return Err(NoteTooLong::Note { size, limit });
        }
        let statement = hash_statement(network, self.address, recipient, log, point, note);
        let proof =
            self.encode_proof(&self.device_key.sign(DATED_SIGNATURE_LABEL, &(statement, expiry_s)));
        let body = zeroize::Zeroizing::new([&proof, note].concat());
        Ok(Plaintext::new(RecordKind::NamedRequest, &body).expect("the note size was checked"))
    }

    fn encode_proof(&self, signature: &ed25519::Signature) -> Vec<u8> {
        let address = self.address.as_str().as_bytes();
        [&self.certificate.encode_compact(), &signature.0[..], &[address.len() as u8], address]
            .concat()
    }
}

impl<'a> NamedRequest<'a> {
    /// Verifies the `body` of a [`RecordKind::NamedRequest`] record in `log` with `expiry_s`, whose U is
    /// `point`, and that was decrypted with a key of `recipient`.
    pub fn verify(
        network: &Network,
        recipient: &Address,
        log: LogId,
        expiry_s: u32,
        point: &G1Bytes,
        mut body: &'a [u8],
    ) -> Result<Self, VerifyError> {
        let certificate = OwnershipCertificate::decode_compact(&mut body)?;
        let (signature, address_size): (ed25519::Signature, u8) =
            BorshDeserialize::deserialize(&mut body).map_err(|_| MALFORMED)?;
        let (address, note) = body.split_at_checked(address_size.into()).ok_or(MALFORMED)?;
        let sender =
            str::from_utf8(address).ok().and_then(|text| Address::from_canonical(text).ok());
        let sender = sender.ok_or(MALFORMED)?;
        let statement = hash_statement(network, &sender, recipient, log, point, note);
        let key = &certificate.device_key;
        // The logs and page queues may hold records of earlier releases, which signed no expiry.
        key.verify(DATED_SIGNATURE_LABEL, &(statement, expiry_s), &signature)
            .or_else(|_| key.verify(SIGNATURE_LABEL, &statement, &signature))?;
        let periods = certificate.verify(network, &sender)?.get_periods();
        require_range(Field::RegisteredPeriod, log.period, periods)?;
        Ok(Self { sender, certificate, note })
    }

    pub fn get_sender(&self) -> &Address {
        &self.sender
    }

    /// Returns whether the owner of the address has revoked the sending device. `revocations` must be no
    /// older than a checkpoint that holds the record.
    pub fn is_revoked(&self, network: &Network, revocations: &RevocationList) -> bool {
        revocations.is_revoked(network, &self.certificate.get_claim(&self.sender))
    }

    pub fn get_note(&self) -> &'a [u8] {
        self.note
    }
}

/// Binds the recipient and U, so that a recipient cannot pass the proof on, nor redirect the reply.
fn hash_statement(
    network: &Network,
    sender: &Address,
    recipient: &Address,
    log: LogId,
    point: &G1Bytes,
    note: &[u8],
) -> Digest {
    hash_labeled(SIGNATURE_LABEL, &(network.get_id(), sender, recipient, log, point, note))
}
