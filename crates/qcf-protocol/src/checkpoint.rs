//! Block headers, the votes on them, and the certificates that make them checkpoints.

use std::{
    io::{self, Read, Write},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{
    Digest,
    hash::{encode_labeled, hash_labeled},
    multisig,
};
use serde::{Deserialize, Serialize};

use crate::{
    Network, Signers, VerifyError,
    codec::read_value,
    constants::HEADER_VERSION,
    delay::Delay,
    error::{Field, require_range},
    registration::RevocationHead,
};

/// Starts the encoding of a header with a delay. It is no version, so a header without a delay keeps the
/// encoding, and so the digest, that earlier releases gave it.
const DELAY_MARKER: u8 = u8::MAX;
/// The same for a header with revocations. It precedes the marker of a delay.
const REVOCATIONS_MARKER: u8 = u8::MAX - 1;

/// Commits to a block's body and to the state after the block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Header {
    /// From 1 to [`HEADER_VERSION`].
    pub version: u8,
    /// The epoch whose roster votes on this block.
    pub epoch: u64,
    /// The view in which this block was first proposed.
    pub view: u64,
    /// 1 for the first block, counted across epochs.
    pub height: u64,
    /// Agreed time in Unix milliseconds.
    pub time_ms: u64,
    /// The digest of the parent's header; the network id at height 1.
    pub parent: Digest,
    pub body_digest: Digest,
    /// The configuration after this block: that of the next epoch if the block holds a change.
    pub config_digest: Digest,
    /// The root of the tree over the servers' nonce roots in this block.
    pub nonce_root: Digest,
    /// Commits to the state that only servers use: the pass counts, the leader penalties and the
    /// [beacons](crate::beacon).
    pub control_digest: Digest,
    /// The root of the table of mailboxes of each retained period, oldest first, and then of each
    /// [notice archive](crate::archive).
    pub period_roots: Vec<Digest>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delay: Option<Delay>,
    /// Present from the network's first revocation on. It tells every reader whether its list is current.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revocations: Option<RevocationHead>,
}

/// What a vote in one view says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum VoteSubject {
    Notarize { parent_view: u64, block: Digest },
    Nullify,
    Finalize { parent_view: u64, block: Digest },
}

/// The aggregate of a quorum of finalize votes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Certificate {
    pub view: u64,
    pub parent_view: u64,
    pub signers: Signers,
    pub signature: multisig::Signature,
}

/// A header with its finalization certificate, not yet verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Checkpoint {
    pub header: Header,
    pub certificate: Certificate,
}

/// A checkpoint that [`Checkpoint::verify`] accepted. Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedCheckpoint(Arc<Checkpoint>);

impl Header {
    /// Returns the digest that identifies the block.
    pub fn compute_digest(&self) -> Digest {
        hash_labeled("qcf-v1-header", self)
    }
}

impl BorshSerialize for Header {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if let Some(head) = &self.revocations {
            borsh::to_writer(&mut *writer, &(REVOCATIONS_MARKER, head))?;
        }
        if let Some(delay) = &self.delay {
            borsh::to_writer(&mut *writer, &(DELAY_MARKER, delay))?;
        }
        let numbers = [self.epoch, self.view, self.height, self.time_ms];
        let digests = [
            self.parent,
            self.body_digest,
            self.config_digest,
            self.nonce_root,
            self.control_digest,
        ];
        borsh::to_writer(writer, &(self.version, numbers, digests, &self.period_roots))
    }
}

impl BorshDeserialize for Header {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (revocations, marker) = match read_value(reader)? {
            REVOCATIONS_MARKER => (Some(read_value(reader)?), read_value(reader)?),
            marker => (None, marker),
        };
        let (delay, version) = match marker {
            DELAY_MARKER => (Some(read_value(reader)?), read_value(reader)?),
            version => (None, version),
        };
        Ok(Self {
            version,
            epoch: read_value(reader)?,
            view: read_value(reader)?,
            height: read_value(reader)?,
            time_ms: read_value(reader)?,
            parent: read_value(reader)?,
            body_digest: read_value(reader)?,
            config_digest: read_value(reader)?,
            nonce_root: read_value(reader)?,
            control_digest: read_value(reader)?,
            period_roots: read_value(reader)?,
            delay,
            revocations,
        })
    }
}

impl VoteSubject {
    /// Returns the bytes that a server signs.
    pub fn encode_message(&self, network_id: &Digest, epoch: u64, view: u64) -> Vec<u8> {
        encode_labeled("qcf-v1-vote", &(network_id, epoch, view, self))
    }
}

impl Checkpoint {
    /// Verifies the certificate against the roster of the header's epoch: one pairing check.
    pub fn verify(self, network: &Network) -> Result<VerifiedCheckpoint, VerifyError> {
        self.verify_signature(network, self.header.epoch)?;
        Ok(VerifiedCheckpoint(Arc::new(self)))
    }

    /// Verifies the certificate against the roster of `roster_epoch`.
    pub(crate) fn verify_signature(
        &self,
        network: &Network,
        roster_epoch: u64,
    ) -> Result<(), VerifyError> {
        let Self { header, certificate } = self;
        require_range(Field::HeaderVersion, header.version, 1..=HEADER_VERSION)?;
        let subject = VoteSubject::Finalize {
            parent_view: certificate.parent_view,
            block: header.compute_digest(),
        };
        let message = subject.encode_message(network.get_id(), header.epoch, certificate.view);
        network.verify_quorum(roster_epoch, certificate.signers, &message, &certificate.signature)
    }
}

impl VerifiedCheckpoint {
    pub fn get_header(&self) -> &Header {
        &self.0.header
    }

    pub fn get_signers(&self) -> Signers {
        self.0.certificate.signers
    }

    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.0
    }
}
