//! Blocks, and the proof that one holds a client's nonce.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{Digest, define_byte_array, hash::hash_labeled};

use crate::{
    Change, Header, Submission, VerifiedCheckpoint, VerifyError,
    change::encoding::{read_block_field, write_block_field},
    merkle::{LeafProof, Tree, hash_leaf},
};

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

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Body {
    pub submissions: Vec<Submission>,
    /// The roots of the servers' trees of pending nonces; one for each server at most.
    pub nonce_roots: Vec<Digest>,
    /// Makes this block the last of its epoch.
    #[borsh(serialize_with = "write_block_field", deserialize_with = "read_block_field")]
    pub change: Option<Box<Change>>,
}

/// Leads from a nonce to its server's root, and from there to a header's `nonce_root`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NonceProof {
    pub in_server: LeafProof,
    pub in_block: LeafProof,
}

impl Body {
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
