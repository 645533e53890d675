//! The proof that a record is saved, on the wire and as a file.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::Digest;

use crate::{
    Checkpoint, EpochTransition, FormatError, HeadProof, LogId, Network, Page, Record, ServerIndex,
    VerifiedCheckpoint, VerifyError,
    codec::{decode, encode, to_malformed},
    constants::MAX_FILE_SIZE,
    error::{Field, require, require_equal, require_increase},
    record::compute_record_id,
};

const FILE_MAGIC: &[u8; 11] = b"qcf-receipt";
const FILE_VERSION: u8 = 1;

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
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptFile {
    pub network_id: Digest,
    pub transitions: Vec<EpochTransition>,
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

    pub fn to_file(&self, network: &Network) -> ReceiptFile {
        let transitions = (1..=self.checkpoint.get_header().epoch)
            .filter_map(|epoch| network.get_transition(epoch))
            .collect();
        ReceiptFile { network_id: *network.get_id(), transitions, proof: self.proof.clone() }
    }
}

impl ReceiptFile {
    pub fn encode(&self) -> Vec<u8> {
        encode(&(FILE_MAGIC, FILE_VERSION, self))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        match bytes.strip_prefix(FILE_MAGIC).and_then(<[u8]>::split_first) {
            Some((&FILE_VERSION, content)) => decode(content, MAX_FILE_SIZE),
            Some((&version, _)) => Err(FormatError::UnsupportedVersion(version.into())),
            None => Err(to_malformed("the file does not start with \"qcf-receipt\"")),
        }
    }

    pub fn verify(self, network: &Network) -> Result<Receipt, VerifyError> {
        network.check_id(self.network_id)?;
        // Starting at the genesis verifies every transition in the file, including those that `network`
        // knows.
        let mut network = Network::new(network.get_genesis().clone(), Vec::new())?;
        for transition in self.transitions {
            require_increase(Field::Epoch, transition.config.epoch, network.get_config().epoch)?;
            network.add_transition(transition)?;
        }
        let epoch = self.proof.checkpoint.header.epoch;
        let receipt = self.proof.verify(&network)?;
        require_equal(Field::Epoch, network.get_config().epoch, epoch).map(|()| receipt)
    }
}
