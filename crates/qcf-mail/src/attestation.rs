//! An intake server's signed statement that a proof came directly from its sender's mail service.
//!
//! A proof whose DKIM signature omits `To`, or a MIME header that could hide words, needs these. They
//! travel as header lines before it.

use std::collections::BTreeSet;

use data_encoding::BASE64;
use qcf_crypto::ed25519::{PublicKey, Signature, SigningKey};
use qcf_protocol::{Address, Roster, ServerIndex};

const LABEL: &str = "qcf-v2-delivery";
const LINE_PREFIX: &str = "Qcf-Delivery: ";
/// The base64 encoding of the key and the signature.
const ENCODED_SIZE: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attestation {
    identity_key: PublicKey,
    signature: Signature,
}

impl Attestation {
    /// Attests a proof from `sender` that names `digest`, which binds the network.
    pub fn sign(identity_key: &SigningKey, sender: &Address, digest: &[u8; 32]) -> Self {
        let signature = identity_key.sign(LABEL, &(sender, digest));
        Self { identity_key: identity_key.get_public_key(), signature }
    }

    /// Returns the member of `roster` that has signed this for the proof from `sender` that names `digest`.
    pub fn find_attester(
        &self,
        roster: &Roster,
        sender: &Address,
        digest: &[u8; 32],
    ) -> Option<ServerIndex> {
        let index = roster.find_index(&self.identity_key)?;
        self.identity_key.verify(LABEL, &(sender, digest), &self.signature).is_ok().then_some(index)
    }

    /// Returns the attestation in the first line of `message`, and the remaining lines.
    fn parse_line(message: &[u8]) -> Option<(Self, &[u8])> {
        let line = message.strip_prefix(LINE_PREFIX.as_bytes())?;
        let (encoded, rest) = line.split_at_checked(ENCODED_SIZE)?;
        let bytes = BASE64.decode(encoded).ok()?;
        let (key, signature) = bytes.split_first_chunk()?;
        let (identity_key, signature) = (PublicKey(*key), Signature(signature.try_into().ok()?));
        Some((Self { identity_key, signature }, rest.strip_prefix(b"\r\n")?))
    }
}

pub fn prepend_attestations(attestations: &[Attestation], message: &[u8]) -> Vec<u8> {
    let encode_line = |Attestation { identity_key, signature }: &Attestation| {
        let encoded = BASE64.encode(&[&identity_key.0[..], &signature.0].concat());
        format!("{LINE_PREFIX}{encoded}\r\n")
    };
    [attestations.iter().map(encode_line).collect::<String>().as_bytes(), message].concat()
}

/// Reverses [`prepend_attestations`]. The attestations are not verified.
pub fn split_attestations(mut message: &[u8]) -> (Vec<Attestation>, &[u8]) {
    let mut attestations = Vec::new();
    while let Some((attestation, rest)) = Attestation::parse_line(message) {
        attestations.push(attestation);
        message = rest;
    }
    (attestations, message)
}

/// Returns how many members of `roster` have attested the proof from `sender` that names `digest`.
/// It reads no more attestations than `roster` has members.
pub fn count_attesters(
    attestations: &[Attestation],
    roster: &Roster,
    sender: &Address,
    digest: &[u8; 32],
) -> usize {
    let find_attester = |it: &Attestation| it.find_attester(roster, sender, digest);
    let candidates = attestations.iter().take(roster.members.len());
    candidates.filter_map(find_attester).collect::<BTreeSet<_>>().len()
}
