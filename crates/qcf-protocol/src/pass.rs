//! The groups in which an exit mix of release 0.2 or 0.3 released the records of a slot. No request carries
//! one any more, and none is valid once the servers mix. Stored blocks hold them.
//!
//! A block takes a group whole, so one signature and one entry of a proposal cover all its records.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{Digest, ed25519, hash::hash_labeled};

use crate::{
    Checkpoint, HeadProof, LogId, Network, Receipt, ReceiptProof, Record, Slot, VerifiedCheckpoint,
    VerifyError,
    codec::read_list,
    constants::{BLOCK_QUOTA_SUM, MAX_GROUP_RECORD_COUNT},
    error::{Field, require, require_equal, require_range},
    record::compute_record_id,
};

/// An exit signs (network id, group id) under this label.
const PASS_LABEL: &str = "qcf-v2-pass";
/// A group is committed about three blocks after it arrives, and its receipts travel for a fourth.
const WINDOW_BLOCK_COUNT: usize = 4;

/// Records of one slot with their pass.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordGroup {
    pub slot: u64,
    /// 1 to [`MAX_GROUP_RECORD_COUNT`].
    #[borsh(deserialize_with = "read_records")]
    pub records: Vec<(LogId, Record)>,
    pub pass: ed25519::Signature,
}

/// The receipts of a group, in its order, not yet verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GroupReceipts {
    pub checkpoint: Checkpoint,
    #[borsh(deserialize_with = "read_list::<_, _, MAX_GROUP_RECORD_COUNT>")]
    pub proofs: Vec<InclusionProof>,
}

/// A [`ReceiptProof`] without its checkpoint, log and record.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InclusionProof {
    pub head: HeadProof,
    pub position: u64,
    pub path: Vec<Digest>,
}

/// Returns how many groups, and how many records with work, a leader proposes for each server.
pub const fn get_block_quota(server_count: usize) -> usize {
    BLOCK_QUOTA_SUM.div_ceil(server_count)
}

/// Returns how many groups of one exit a server holds at once. It refuses more as overloaded.
pub const fn get_group_window(server_count: usize) -> usize {
    WINDOW_BLOCK_COUNT * get_block_quota(server_count)
}

/// Returns the id of the group of `slot` whose records have `record_ids`.
pub fn compute_group_id(slot: u64, record_ids: &[Digest]) -> Digest {
    hash_labeled("qcf-v2-group", &(slot, record_ids))
}

impl RecordGroup {
    pub fn sign(
        network: &Network,
        slot: u64,
        records: Vec<(LogId, Record)>,
        exit_key: &ed25519::SigningKey,
    ) -> Self {
        let id = hash_group(slot, &records);
        Self { slot, records, pass: exit_key.sign(PASS_LABEL, &(network.get_id(), id)) }
    }

    /// The id excludes the pass.
    pub fn compute_id(&self) -> Digest {
        hash_group(self.slot, &self.records)
    }

    /// Checks the number of records and that each belongs to the slot, which it returns.
    pub fn check_records(&self, network: &Network) -> Result<Slot, VerifyError> {
        require(!network.get_config().parameters.has_server_mixing, VerifyError::ObsoletePass)?;
        require_range(Field::GroupRecordCount, self.records.len(), 1..=MAX_GROUP_RECORD_COUNT)?;
        let slot = network.get_slot(self.slot)?;
        self.records.iter().try_for_each(|(log, record)| slot.check_record(*log, record))?;
        Ok(slot)
    }

    /// Verifies that the slot's exit signed this group, whose id is `id`.
    pub fn verify_pass(&self, network: &Network, id: &Digest) -> Result<(), VerifyError> {
        let exit = network.get_slot(self.slot)?.exit;
        Ok(exit.verify(PASS_LABEL, &(network.get_id(), id), &self.pass)?)
    }
}

impl GroupReceipts {
    /// Returns the receipt of each record of `group`. `checkpoint` is the verified form of this
    /// response's own checkpoint.
    pub fn verify_under(
        self,
        network: &Network,
        checkpoint: VerifiedCheckpoint,
        group: &RecordGroup,
    ) -> Result<Vec<Receipt>, VerifyError> {
        require_equal(Field::ReceiptCount, self.proofs.len(), group.records.len())?;
        let verify_proof = |(proof, &(log, record)): (InclusionProof, _)| {
            let proof = proof.into_receipt_proof(self.checkpoint.clone(), log, record);
            proof.verify_under(network, checkpoint.clone())
        };
        self.proofs.into_iter().zip(&group.records).map(verify_proof).collect()
    }
}

impl InclusionProof {
    pub fn into_receipt_proof(
        self,
        checkpoint: Checkpoint,
        log: LogId,
        record: Record,
    ) -> ReceiptProof {
        let Self { head, position, path } = self;
        ReceiptProof { checkpoint, log, head, position, record, path }
    }
}

fn hash_group(slot: u64, records: &[(LogId, Record)]) -> Digest {
    let ids = records.iter().map(|(log, record)| compute_record_id(*log, &record.hash_leaf()));
    compute_group_id(slot, &ids.collect::<Vec<_>>())
}

fn read_records<R: Read>(reader: &mut R) -> io::Result<Vec<(LogId, Record)>> {
    let records = read_list::<_, _, MAX_GROUP_RECORD_COUNT>(reader)?;
    if records.is_empty() { Err(io::Error::other("a group has no record")) } else { Ok(records) }
}
