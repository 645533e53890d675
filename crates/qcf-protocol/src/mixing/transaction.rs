//! What blocks take for mixing, and what the servers sign for it with their roster keys.

use std::{
    io::{self, Read},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{
    Digest,
    hash::{encode_labeled, hash_labeled},
    multisig::{self, Signature, SigningKey},
};
use qcf_mixnet::{
    BatchContext, CheckShare, Complaint, Dealing, KeySet, ReceiverKey, SLICE_ROW_COUNT,
    SliceStatement,
};

use super::{
    BatchId, ENVELOPE_RECORD_COUNT, Envelope, EnvelopeSubmission, MAX_BLOCK_TRANSACTION_COUNT,
    MAX_BLOCK_TRANSACTIONS_SIZE, get_threshold,
};
use crate::{
    Change, Network, Record, Roster, ServerIndex, Signers, VerifyError,
    change::reshare::SignedReshareStep, codec::read_list, constants::MAX_SERVER_COUNT,
    error::require, registration::Revocation,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Transaction {
    Envelopes(EnvelopeSubmission),
    Hop(Box<HopCertificate>),
    Slice(Box<SliceCertificate>),
    Statement(Box<SignedStatement>),
    /// A valid change of the roster. It starts the reshares that a block needs to apply that change.
    Handover(Box<Change>),
    Revocation(Box<Revocation>),
    /// An approved change of the roster without a handover. It starts the reshare of the master key.
    Reshare(Box<Change>),
    ReshareStep(Box<SignedReshareStep>),
}

/// Names one hop of a batch. The index after the last hop stands for the batch's decryption.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct HopId {
    pub batch: BatchId,
    /// How often the batch was started again.
    pub attempt: u32,
    pub index: u16,
}

/// It names the author, since one liar could otherwise commit its hops under the names of others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HopStatement {
    pub key_number: u64,
    pub hop: HopId,
    pub author: ServerIndex,
    pub input_digest: Digest,
    pub output_digest: Digest,
    pub proof_digest: Digest,
}

/// A hop with its author's signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedHop {
    pub statement: HopStatement,
    pub signature: Signature,
}

/// The aggregate signature of f + 1 servers or more, of which one is honest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestations {
    pub signers: Signers,
    pub signature: Signature,
}

/// Each attester has verified the hop's proof, and synced its output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HopCertificate {
    pub hop: SignedHop,
    pub attestations: Attestations,
}

/// The decryption of one slice, as its combiner claims it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SliceResult {
    pub statement: SliceStatement,
    /// The mailbox and the record of each row.
    #[borsh(deserialize_with = "read_list::<_, _, SLICE_ROW_COUNT>")]
    pub records: Vec<(u32, Record)>,
}

/// Each attester has computed the statement and the records from the rows and the claimed plaintexts.
/// The shares prove that those are the decryption.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SliceCertificate {
    pub result: SliceResult,
    pub attestations: Attestations,
    #[borsh(deserialize_with = "read_list::<_, _, MAX_SERVER_COUNT>")]
    pub shares: Vec<CheckShare>,
}

/// What one server says.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Statement {
    Dkg {
        number: u64,
        step: DkgStep,
    },
    /// No peer has supplied the input of this hop.
    OutputLost(HopId),
    /// What blocks of header version 1 have in place of a [`ShareReport`] without shares.
    SharesMissing {
        share_number: u64,
    },
    Shares(ShareReport),
}

/// Whether the server has valid shares from the DKG `share_number`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShareReport {
    pub share_number: u64,
    pub has_shares: bool,
    /// The agreed time at which it has looked. The report expires, so that nobody can post it again once it is false.
    pub time_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DkgStep {
    Receiver(ReceiverKey),
    Dealing(Box<Dealing>),
    Complaint(Complaint),
    /// The server has synced its shares of `key`, which is the sum of these dealings.
    Ready {
        dealings_digest: Digest,
        key: KeySet,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedStatement {
    pub server: ServerIndex,
    pub statement: Statement,
    pub signature: Signature,
}

impl Transaction {
    /// Refuses a list that no valid block has.
    pub fn read_list<R: Read>(reader: &mut R) -> io::Result<Vec<Arc<Self>>> {
        let max_size = size_of::<u32>() + MAX_BLOCK_TRANSACTIONS_SIZE;
        read_list::<_, _, MAX_BLOCK_TRANSACTION_COUNT>(&mut reader.take(max_size as u64))
    }

    /// It covers the proofs too.
    pub fn compute_id(&self) -> Digest {
        hash_labeled("qcf-v3-transaction", self)
    }

    /// Returns the size of its encoding in bytes.
    pub fn get_size(&self) -> usize {
        borsh::object_length(self).expect("a transaction has a size")
    }

    pub fn list_envelopes(&self) -> &[Envelope] {
        match self {
            Self::Envelopes(submission) => &submission.envelopes,
            _ => &[],
        }
    }

    /// Returns about how many records it appends.
    pub fn count_records(&self) -> usize {
        match self {
            Self::Slice(certificate) => certificate.result.records.len(),
            _ => self.list_envelopes().len() * ENVELOPE_RECORD_COUNT as usize,
        }
    }
}

impl BatchId {
    pub fn create_context(&self, network: &Network, key_number: u64) -> BatchContext {
        BatchContext {
            network_id: *network.get_id(),
            key_number,
            slot: self.slot,
            index: self.index.into(),
        }
    }
}

impl HopStatement {
    pub fn sign_as_author(self, network: &Network, key: &SigningKey) -> SignedHop {
        SignedHop { statement: self, signature: key.sign(&self.encode_authorship(network)) }
    }

    /// Returns what an attester signs.
    pub fn encode_attestation(&self, network: &Network) -> Vec<u8> {
        encode_labeled("qcf-v3-hop-attestation", &(network.get_id(), self))
    }

    fn encode_authorship(&self, network: &Network) -> Vec<u8> {
        encode_labeled("qcf-v3-hop-author", &(network.get_id(), self))
    }
}

impl SignedHop {
    pub fn verify(&self, network: &Network) -> Result<(), VerifyError> {
        let message = self.statement.encode_authorship(network);
        network.verify_server_signature(self.statement.author, &message, &self.signature)
    }
}

impl Attestations {
    /// Fails if a signature is no point.
    pub fn aggregate(
        signatures: impl IntoIterator<Item = (ServerIndex, Signature)>,
    ) -> Result<Self, VerifyError> {
        let (signers, signatures): (Vec<_>, Vec<_>) = signatures.into_iter().unzip();
        Ok(Self {
            signers: signers.into_iter().collect(),
            signature: multisig::aggregate(&signatures)?,
        })
    }

    pub fn verify(&self, network: &Network, message: &[u8]) -> Result<(), VerifyError> {
        let config = network.get_config();
        let (count, required) =
            (self.signers.get_count(), get_threshold(config.roster.members.len()));
        require(count >= required, VerifyError::TooFewSigners { count, required })?;
        network.verify_signers(config.epoch, self.signers, message, &self.signature)
    }
}

impl HopCertificate {
    pub fn verify(&self, network: &Network) -> Result<(), VerifyError> {
        self.hop.verify(network)?;
        self.attestations.verify(network, &self.hop.statement.encode_attestation(network))
    }
}

impl SliceResult {
    pub fn get_batch(&self) -> BatchId {
        let BatchContext { slot, index, .. } = self.statement.context.batch;
        BatchId { slot, index: index.try_into().unwrap_or(u16::MAX) }
    }

    /// Returns what an attester signs. The statement names the network, the batch, its output and the
    /// slice, so the signature is of no use for another slice.
    pub fn encode_attestation(&self) -> Vec<u8> {
        let records_digest = hash_labeled("qcf-v3-slice-records", &self.records);
        encode_labeled("qcf-v3-slice-attestation", &(self.statement, records_digest))
    }
}

impl SliceCertificate {
    pub fn verify(&self, network: &Network, key: &KeySet) -> Result<(), VerifyError> {
        self.attestations.verify(network, &self.result.encode_attestation())?;
        self.result.statement.verify(&key.decode()?, &self.shares)?;
        Ok(())
    }
}

impl Statement {
    pub fn sign(self, network: &Network, server: ServerIndex, key: &SigningKey) -> Transaction {
        let signature = key.sign(&self.encode_message(network, server));
        Transaction::Statement(Box::new(SignedStatement { server, statement: self, signature }))
    }

    fn encode_message(&self, network: &Network, server: ServerIndex) -> Vec<u8> {
        let digest = hash_labeled("qcf-v3-statement-content", self);
        encode_labeled("qcf-v3-statement", &(network.get_id(), server, digest))
    }
}

impl SignedStatement {
    pub fn verify_signature(&self, network: &Network) -> Result<(), VerifyError> {
        let message = self.statement.encode_message(network, self.server);
        network.verify_server_signature(self.server, &message, &self.signature)
    }

    /// `self.server` is an index of `roster`, which is not one of `network` yet.
    pub fn verify_in_roster(&self, network: &Network, roster: &Roster) -> Result<(), VerifyError> {
        let (index, server_count) = (self.server, roster.members.len());
        let member = roster.members.get(usize::from(index));
        let key = member.ok_or(VerifyError::UnknownServer { index, server_count })?.signing_key;
        let message = self.statement.encode_message(network, index);
        Ok(multisig::verify([&key.decode()?], &message, &self.signature)?)
    }
}

impl Network {
    /// Verifies the signature of the server `index` of the latest roster.
    pub fn verify_server_signature(
        &self,
        index: ServerIndex,
        message: &[u8],
        signature: &Signature,
    ) -> Result<(), VerifyError> {
        let config = self.get_config();
        let server_count = config.roster.members.len();
        require(
            usize::from(index) < server_count,
            VerifyError::UnknownServer { index, server_count },
        )?;
        self.verify_signers(config.epoch, Signers::from_iter([index]), message, signature)
    }
}
