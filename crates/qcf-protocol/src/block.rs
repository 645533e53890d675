//! Blocks, and the proof that one holds a client's nonce.

use std::{
    io::{self, Read, Write},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{Digest, define_byte_array, hash::hash_labeled};

use crate::{
    Change, Header, LogId, Record, RecordGroup, Submission, VerifiedCheckpoint, VerifyError,
    change::encoding::{read_block_field, write_block_field},
    codec::{read_list, read_value},
    constants::{MAX_BLOCK_GROUP_COUNT, MAX_BLOCK_RECORD_COUNT, MAX_CHANGE_SIZE, MAX_SERVER_COUNT},
    merkle::{LeafProof, Tree, hash_leaf},
    mixing::Transaction,
};

/// Starts the encoding of a body with groups. No list of submissions has this length, so a body
/// without groups keeps the encoding, and so the digest, that earlier releases gave it.
const GROUPS_MARKER: [u8; 4] = [u8::MAX; 4];
/// The same for a body with transactions, which precede the groups.
const TRANSACTIONS_MARKER: [u8; 4] = (u32::MAX - 1).to_le_bytes();

define_byte_array!(
    /// A random value that a client uses for one request.
    Nonce,
    32
);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub header: Header,
    pub body: Body,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Body {
    pub submissions: Vec<Submission>,
    /// Their records are appended after `submissions`.
    pub groups: Vec<Arc<RecordGroup>>,
    /// They are applied after `groups`.
    pub transactions: Vec<Arc<Transaction>>,
    /// The roots of the servers' trees of pending nonces; one for each server at most.
    pub nonce_roots: Vec<Digest>,
    /// Makes this block the last of its epoch.
    pub change: Option<Box<Change>>,
}

/// Leads from a nonce to its server's root, and from there to a header's `nonce_root`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NonceProof {
    pub in_server: LeafProof,
    pub in_block: LeafProof,
}

impl BorshSerialize for Body {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if !self.transactions.is_empty() {
            (TRANSACTIONS_MARKER, &self.transactions).serialize(writer)?;
        }
        if !self.groups.is_empty() {
            (GROUPS_MARKER, &self.groups).serialize(writer)?;
        }
        (&self.submissions, &self.nonce_roots).serialize(writer)?;
        write_block_field(&self.change, writer)
    }
}

impl BorshDeserialize for Body {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Self::read_limited(reader, MAX_CHANGE_SIZE)
    }
}

impl Body {
    /// Refuses lists that are longer than a valid block's, and a change above `max_change_size`.
    pub fn read_limited(reader: &mut impl Read, max_change_size: usize) -> io::Result<Self> {
        let (transactions, prefix) = match read_value(reader)? {
            TRANSACTIONS_MARKER => (Transaction::read_list(reader)?, read_value(reader)?),
            prefix => (Vec::new(), prefix),
        };
        let (groups, length) = match prefix {
            GROUPS_MARKER => {
                (read_list::<_, _, MAX_BLOCK_GROUP_COUNT>(reader)?, read_value(reader)?)
            }
            length => (Vec::new(), length),
        };
        Ok(Self {
            groups,
            transactions,
            submissions: read_list::<_, _, MAX_BLOCK_RECORD_COUNT>(
                &mut <[u8; 4]>::as_slice(&length).chain(&mut *reader),
            )?,
            nonce_roots: read_list::<_, _, MAX_SERVER_COUNT>(reader)?,
            change: read_block_field(&mut reader.take(1 + max_change_size as u64))?,
        })
    }

    /// Returns the records of the submissions, and then those of the groups.
    pub fn list_records(&self) -> impl Iterator<Item = (LogId, &Record)> {
        let grouped = self.groups.iter().flat_map(|group| &group.records);
        (self.submissions.iter().map(|submission| (submission.log, &submission.record)))
            .chain(grouped.map(|(log, record)| (*log, record)))
    }

    /// Includes what the transactions append.
    pub fn count_records(&self) -> usize {
        self.submissions.len()
            + self.groups.iter().map(|group| group.records.len()).sum::<usize>()
            + self.transactions.iter().map(|it| it.count_records()).sum::<usize>()
    }

    pub fn compute_digest(&self) -> Digest {
        hash_labeled("qcf-v1-body", self)
    }

    /// Returns the tree whose root is the header's `nonce_root`.
    pub fn build_nonce_tree(&self) -> Tree {
        Tree::new(self.nonce_roots.iter().map(|root| hash_leaf(&root.0)).collect())
    }
}

impl NonceProof {
    /// Verifies that `checkpoint` was created after `nonce`, and so covers every earlier receipt.
    pub fn verify(
        &self,
        nonce: &Nonce,
        checkpoint: &VerifiedCheckpoint,
    ) -> Result<(), VerifyError> {
        let server_root = self.in_server.compute_root(hash_leaf(&nonce.0))?;
        let nonce_root = self.in_block.compute_root(hash_leaf(&server_root.0))?;
        if nonce_root == checkpoint.get_header().nonce_root {
            Ok(())
        } else {
            Err(VerifyError::InvalidProof)
        }
    }
}
