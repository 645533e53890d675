//! The nonces that wait for a block: this server's own, and the roots that its peers ask it to
//! propose.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use qcf_protocol::{
    Body, Digest, Nonce, NonceProof, ServerIndex,
    merkle::{Tree, hash_leaf},
};
use tokio::sync::oneshot;

use crate::replica::Tip;

/// Half a second of the reconnect storm, were every phone to pick this server.
pub const MAX_NONCE_COUNT: usize = 4096;
/// At one tree each 20 ms, a block may take 2.5 s from the root's dispatch to its commit.
const MAX_TREE_COUNT: usize = 128;

pub type NonceReply = oneshot::Sender<(Arc<Tip>, NonceProof)>;

/// Each tree holds every nonce that is still waiting, so a leader needs only the latest root, and a
/// censored nonce is in the root that the next leader gets.
#[derive(Default)]
pub struct NoncePool {
    /// By sequence number.
    waiting: BTreeMap<u64, (Nonce, NonceReply)>,
    next_sequence: u64,
    /// Each tree with the sequence numbers of its leaves, oldest first.
    trees: VecDeque<(Tree, Vec<u64>)>,
    /// The latest root of each peer, with its arrival time.
    peer_roots: BTreeMap<ServerIndex, (Digest, u64)>,
}

impl NoncePool {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.peer_roots.is_empty()
    }

    /// Returns the sequence number after that of the latest waiting nonce.
    pub fn get_own_end(&self) -> u64 {
        self.waiting.last_key_value().map_or(0, |(sequence, _)| sequence + 1)
    }

    /// Drops `reply` if too many nonces wait.
    pub fn insert(&mut self, nonce: Nonce, reply: NonceReply) {
        if self.waiting.len() < MAX_NONCE_COUNT {
            self.waiting.insert(self.next_sequence, (nonce, reply));
            self.next_sequence += 1;
        }
    }

    pub fn insert_peer_root(&mut self, peer: ServerIndex, root: Digest, now_ms: u64) {
        self.peer_roots.insert(peer, (root, now_ms));
    }

    /// Returns the root of a tree that holds every waiting nonce, if there is one.
    pub fn build_own_root(&mut self) -> Option<Digest> {
        let last_sequence = *self.waiting.last_key_value()?.0;
        if self.trees.back().is_none_or(|(_, sequences)| sequences.last() < Some(&last_sequence)) {
            let leaves = self.waiting.values().map(|(nonce, _)| hash_leaf(&nonce.0));
            if self.trees.len() == MAX_TREE_COUNT {
                self.trees.pop_front();
            }
            self.trees
                .push_back((Tree::new(leaves.collect()), self.waiting.keys().copied().collect()));
        }
        self.trees.back().map(|(tree, _)| tree.get_root())
    }

    /// Returns the roots for a block of this server. A peer that still waits afterwards sends its
    /// root again.
    pub fn take_roots(&mut self) -> Vec<Digest> {
        let peer_roots = std::mem::take(&mut self.peer_roots);
        self.build_own_root()
            .into_iter()
            .chain(peer_roots.into_values().map(|(root, _)| root))
            .collect()
    }

    /// Removes the waiting nonces that `body` holds, and returns their proofs.
    pub fn take_proofs(&mut self, body: &Body) -> Vec<(NonceReply, NonceProof)> {
        let find_root = |(tree_index, (tree, _)): (usize, &(Tree, Vec<u64>))| {
            Some((tree_index, body.nonce_roots.iter().position(|root| *root == tree.get_root())?))
        };
        let Some((tree_index, root_index)) =
            self.trees.iter().enumerate().rev().find_map(find_root)
        else {
            return Vec::new();
        };
        let in_block = body.build_nonce_tree().prove_leaf(root_index as u64);
        let Some((tree, sequences)) = self.trees.drain(..=tree_index).next_back() else {
            return Vec::new();
        };
        let prove_nonce = |(leaf_index, sequence)| {
            let (_, reply) = self.waiting.remove(&sequence)?;
            Some((
                reply,
                NonceProof { in_server: tree.prove_leaf(leaf_index), in_block: in_block.clone() },
            ))
        };
        (0..).zip(sequences).filter_map(prove_nonce).collect()
    }

    /// Forgets the nonces whose clients have left, and the peers' roots that arrived before
    /// `oldest_ms`.
    pub fn remove_abandoned(&mut self, oldest_ms: u64) {
        self.waiting.retain(|_, (_, reply)| !reply.is_closed());
        self.peer_roots.retain(|_, (_, arrival_ms)| *arrival_ms >= oldest_ms);
    }
}
