//! The proof that a record is saved, on the wire and as a file.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::Digest;

use crate::{
    Checkpoint, CompactTransition, EpochTransition, FormatError, HeadProof, LogId, Network, Page,
    Record, ServerIndex, Transition, VerifiedCheckpoint, VerifyError,
    archive::is_archive,
    codec::{decode, encode, to_malformed},
    error::{Field, require, require_digest, require_equal, require_increase},
    mixing::{ManifestPart, ManifestProof, MixingError},
    record::compute_record_id,
};

pub const FILE_MAGIC: &[u8; 11] = b"qcf-receipt";
/// Has a whole configuration for each epoch. It is still written if there is none.
const FULL_VERSION: u8 = 1;
const COMPACT_VERSION: u8 = 2;
/// Has compact transitions, and an [`Inclusion::Manifest`].
const MANIFEST_VERSION: u8 = 3;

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

/// Like [`ReceiptProof`], for a record of any send path.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SavedProof {
    pub checkpoint: Checkpoint,
    pub log: LogId,
    pub position: u64,
    pub record: Record,
    pub inclusion: Inclusion,
}

/// How a checkpoint commits to a record's position.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Inclusion {
    Log { head: HeadProof, path: Vec<Digest> },
    Manifest(Box<ManifestProof>),
}

/// A verified proof that a quorum agreed on a record at a position.
#[derive(Clone, Debug)]
pub struct Receipt {
    proof: SavedProof,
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
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReceiptFile {
    pub network_id: Digest,
    /// All have the same form. Compact ones may skip the epochs that keep the roster.
    pub transitions: Vec<Transition>,
    pub proof: SavedProof,
}

impl ReceiptProof {
    pub fn verify(self, network: &Network) -> Result<Receipt, VerifyError> {
        SavedProof::from(self).verify(network)
    }

    /// See [`SavedProof::verify_under`].
    pub fn verify_under(
        self,
        network: &Network,
        checkpoint: VerifiedCheckpoint,
    ) -> Result<Receipt, VerifyError> {
        SavedProof::from(self).verify_under(network, checkpoint)
    }
}

impl From<ReceiptProof> for SavedProof {
    fn from(ReceiptProof { checkpoint, log, head, position, record, path }: ReceiptProof) -> Self {
        Self { checkpoint, log, position, record, inclusion: Inclusion::Log { head, path } }
    }
}

impl SavedProof {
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
        match &self.inclusion {
            Inclusion::Log { head, path } => {
                let head = head.clone().verify(network, &checkpoint, self.log)?;
                let page = Page { proof: path.clone(), records: vec![self.record] };
                head.verify_page(self.position..self.position.saturating_add(1), page)?;
            }
            Inclusion::Manifest(proof) => proof.verify(network, &checkpoint, &self)?,
        }
        Ok(Receipt { proof: self, checkpoint })
    }

    /// Returns `None` for a proof from a manifest.
    pub fn to_log_proof(&self) -> Option<ReceiptProof> {
        let Self { checkpoint, log, position, record, inclusion } = self.clone();
        let Inclusion::Log { head, path } = inclusion else { return None };
        Some(ReceiptProof { checkpoint, log, head, position, record, path })
    }

    /// Returns whether it convinces others than the record's sender, as a [`ReceiptFile`] must. See
    /// [`ManifestProof::envelope`].
    pub fn is_transferable(&self) -> bool {
        !matches!(&self.inclusion, Inclusion::Manifest(proof) if proof.envelope.is_none())
    }

    /// Returns the first epoch whose configuration the verification needs.
    fn find_first_epoch(&self, network: &Network) -> u64 {
        let epoch = self.checkpoint.header.epoch;
        let Inclusion::Manifest(proof) = &self.inclusion else {
            // The layout of an archive is that of an earlier epoch.
            return if is_archive(self.log.period) { 0 } else { epoch };
        };
        let slot = network.get_mixing_slot(ManifestPart::decode(&proof.part).batch.slot);
        let end_ms = slot.map_or(0, |slot| slot.end_ms);
        // The configuration of an epoch that starts after a slot may lack its terms.
        let has_slot = |epoch: &u64| {
            network.get_transition(*epoch).is_some_and(|it| it.checkpoint.header.time_ms < end_ms)
        };
        let accepted_epoch = proof.envelope.as_ref().map_or(epoch, |it| it.checkpoint.header.epoch);
        (1..=epoch.min(accepted_epoch)).rfind(has_slot).unwrap_or(0)
    }
}

impl Receipt {
    /// Returns the verified log, position and record, with their proofs.
    pub fn get_proof(&self) -> &SavedProof {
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
        let first_epoch = self.proof.find_first_epoch(network);
        let earlier =
            network.list_sparse_transitions(first_epoch).expect("each delta has applied before");
        let later = (first_epoch + 1..=self.checkpoint.get_header().epoch)
            .filter_map(|epoch| network.get_transition(epoch));
        let transitions = earlier.into_iter().chain(later).map(Transition::from).collect();
        ReceiptFile { network_id: *network.get_id(), transitions, proof: self.proof.clone() }
    }
}

impl ReceiptFile {
    pub fn encode(&self) -> Vec<u8> {
        let Self { network_id, transitions, proof } = self;
        let is_compact = transitions.iter().any(Transition::is_compact);
        let version = if is_compact { COMPACT_VERSION } else { FULL_VERSION };
        match proof.to_log_proof() {
            Some(proof) => encode(&(FILE_MAGIC, version, network_id, transitions, proof)),
            None => encode(&(FILE_MAGIC, MANIFEST_VERSION, network_id, transitions, proof)),
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        match bytes.strip_prefix(FILE_MAGIC).and_then(<[u8]>::split_first) {
            Some((&FULL_VERSION, content)) => {
                Self::decode_content::<EpochTransition, ReceiptProof>(content)
            }
            Some((&COMPACT_VERSION, content)) => {
                Some(Self::decode_content::<CompactTransition, ReceiptProof>(content)?)
                    .filter(|file| !file.transitions.is_empty())
                    .ok_or_else(|| to_malformed("a receipt of version 2 has no transition"))
            }
            Some((&MANIFEST_VERSION, content)) => {
                Some(Self::decode_content::<CompactTransition, SavedProof>(content)?)
                    .filter(|file| matches!(file.proof.inclusion, Inclusion::Manifest(_)))
                    .ok_or_else(|| to_malformed("a receipt of version 3 has no manifest"))
            }
            Some((&version, _)) => Err(FormatError::UnsupportedVersion(version.into())),
            None => Err(to_malformed("the file does not start with \"qcf-receipt\"")),
        }
    }

    pub fn verify(self, known: &Network) -> Result<Receipt, VerifyError> {
        known.check_id(self.network_id)?;
        require(self.proof.is_transferable(), MixingError::MissingEnvelope)?;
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

    fn decode_content<
        T: BorshDeserialize + Into<Transition>,
        P: BorshDeserialize + Into<SavedProof>,
    >(
        content: &[u8],
    ) -> Result<Self, FormatError> {
        let (network_id, transitions, proof): (_, Vec<T>, P) = decode(content, usize::MAX)?;
        Ok(Self {
            network_id,
            transitions: transitions.into_iter().map(T::into).collect(),
            proof: proof.into(),
        })
    }
}
