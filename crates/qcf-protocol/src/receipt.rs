//! The proof that a record is saved, on the wire and as a file.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::Digest;

use crate::{
    Checkpoint, CompactTransition, EpochTransition, FormatError, HeadProof, LogId, Network, Page,
    Record, ServerIndex, Transition, VerifiedCheckpoint, VerifyError,
    archive::is_archive,
    codec::{decode, encode, to_malformed},
    error::{Field, require, require_digest, require_equal, require_increase},
    record::compute_record_id,
};

pub const FILE_MAGIC: &[u8; 11] = b"qcf-receipt";
/// Has a whole configuration for each epoch. It is still written if there is none.
const FULL_VERSION: u8 = 1;
const COMPACT_VERSION: u8 = 2;

/// A checkpoint and the inclusion proof of one record, not yet verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptProof {
    pub checkpoint: Checkpoint,
    pub log: LogId,
    pub head: HeadProof,
    pub position: u64,
    pub record: Record,
    pub path: Vec<Digest>,
}

/// A verified proof that a quorum agreed on a record at a position.
#[derive(Clone, Debug)]
pub struct Receipt {
    proof: ReceiptProof,
    checkpoint: VerifiedCheckpoint,
}

/// A receipt with the transitions that any network file of its network needs to verify it.
///
/// ```
/// use qcf_protocol::{Network, ReceiptFile};
///
/// # std::env::set_current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors"))?;
/// let network = Network::parse(&std::fs::read_to_string("network.toml")?)?;
/// let receipt = ReceiptFile::decode(&std::fs::read("receipt.bin")?)?.verify(&network)?;
/// assert_eq!(receipt.get_proof().position, 1);
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct ReceiptFile {
    pub network_id: Digest,
    /// All have the same form. Compact ones may skip the epochs that keep the roster.
    pub transitions: Vec<Transition>,
    pub proof: ReceiptProof,
}

impl ReceiptProof {
    pub fn verify(self, network: &Network) -> Result<Receipt, VerifyError> {
        let checkpoint = self.checkpoint.clone().verify(network)?;
        self.verify_under(network, checkpoint)
    }

    /// Verifies the proofs under `checkpoint`, the verified form of this receipt's own checkpoint.
    pub fn verify_under(
        self,
        network: &Network,
        checkpoint: VerifiedCheckpoint,
    ) -> Result<Receipt, VerifyError> {
        require(
            self.checkpoint == *checkpoint.get_checkpoint(),
            VerifyError::ReceiptForAnotherCheckpoint {
                expected_view: checkpoint.get_checkpoint().certificate.view,
                actual_view: self.checkpoint.certificate.view,
            },
        )?;
        let head = self.head.clone().verify(network, &checkpoint, self.log)?;
        let page = Page { proof: self.path.clone(), records: vec![self.record] };
        head.verify_page(self.position..self.position.saturating_add(1), page)?;
        Ok(Receipt { proof: self, checkpoint })
    }
}

impl Receipt {
    /// Returns the verified log, position and record, with their proofs.
    pub fn get_proof(&self) -> &ReceiptProof {
        &self.proof
    }

    pub fn get_checkpoint(&self) -> &VerifiedCheckpoint {
        &self.checkpoint
    }

    /// Returns the indexes of the servers that signed, in ascending order.
    pub fn list_signers(&self) -> Vec<ServerIndex> {
        self.checkpoint.get_signers().into()
    }

    pub fn compute_record_id(&self) -> Digest {
        compute_record_id(self.proof.log, &self.proof.record.hash_leaf())
    }

    /// The size of the file depends on the changes of the roster, and not on the number of epochs.
    pub fn to_file(&self, network: &Network) -> ReceiptFile {
        let epoch = self.checkpoint.get_header().epoch;
        let transitions = match is_archive(self.proof.log.period) {
            true => (1..=epoch).filter_map(|epoch| network.get_transition(epoch)).collect(),
            false => network.list_sparse_transitions(epoch).expect("each delta has applied before"),
        };
        let transitions = transitions.into_iter().map(Transition::from).collect();
        ReceiptFile { network_id: *network.get_id(), transitions, proof: self.proof.clone() }
    }
}

impl ReceiptFile {
    pub fn encode(&self) -> Vec<u8> {
        let is_compact = self.transitions.iter().any(Transition::is_compact);
        encode(&(FILE_MAGIC, if is_compact { COMPACT_VERSION } else { FULL_VERSION }, self))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        match bytes.strip_prefix(FILE_MAGIC).and_then(<[u8]>::split_first) {
            Some((&FULL_VERSION, content)) => Self::decode_content::<EpochTransition>(content),
            Some((&COMPACT_VERSION, content)) => {
                Some(Self::decode_content::<CompactTransition>(content)?)
                    .filter(|file| !file.transitions.is_empty())
                    .ok_or_else(|| to_malformed("a receipt of version 2 has no transition"))
            }
            Some((&version, _)) => Err(FormatError::UnsupportedVersion(version.into())),
            None => Err(to_malformed("the file does not start with \"qcf-receipt\"")),
        }
    }

    pub fn verify(self, known: &Network) -> Result<Receipt, VerifyError> {
        known.check_id(self.network_id)?;
        // Starting at the genesis verifies every transition in the file, including those of `known`.
        let mut network = Network::new(known.get_genesis().clone(), Vec::new())?;
        for transition in self.transitions {
            let epoch = transition.get_epoch();
            require_increase(Field::Epoch, epoch, network.get_config().epoch)?;
            // The layout of an archive is that of an earlier epoch, which a gap could hide.
            match is_archive(self.proof.log.period) {
                true => network.add_transition(transition)?,
                false => network.add_sparse_transition(transition)?,
            }
            if let Ok(expected) = known.get_config_digest(epoch) {
                require_digest(Field::ConfigDigest, network.get_config_digest(epoch)?, expected)?;
            }
        }
        let epoch = self.proof.checkpoint.header.epoch;
        let receipt = self.proof.verify(&network)?;
        require_equal(Field::Epoch, network.get_config().epoch, epoch).map(|()| receipt)
    }

    fn decode_content<T: BorshDeserialize + Into<Transition>>(
        content: &[u8],
    ) -> Result<Self, FormatError> {
        let (network_id, transitions, proof): (_, Vec<T>, _) = decode(content, usize::MAX)?;
        Ok(Self { network_id, transitions: transitions.into_iter().map(T::into).collect(), proof })
    }
}
