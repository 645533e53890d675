//! The Merkle tree of RFC 6962, with one proof format: the roots of the subtrees beside a range.
//!
//! Mailbox logs, the table of mailboxes and the nonce lists all use it.

use std::{convert::Infallible, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{Digest, hash::hash_parts};

use crate::VerifyError;

pub fn hash_leaf(bytes: &[u8]) -> Digest {
    hash_parts(&[&[0], bytes])
}

pub fn hash_node(left: &Digest, right: &Digest) -> Digest {
    hash_parts(&[&[1], &left.0, &right.0])
}

/// Returns the root of the tree whose leaf hashes are `leaves`.
pub fn compute_root(leaves: &[Digest]) -> Digest {
    match leaves {
        [] => hash_parts(&[]),
        [leaf] => *leaf,
        _ => {
            let (left, right) = leaves.split_at(get_split(&(0..leaves.len() as u64)) as usize);
            hash_node(&compute_root(left), &compute_root(right))
        }
    }
}

/// Returns the first leaf of the right child of `subtree`, which has two leaves or more.
pub fn get_split(subtree: &Range<u64>) -> u64 {
    subtree.start + (1 << (subtree.end - subtree.start - 1).ilog2())
}

/// Returns, left to right, the largest subtrees of a tree of `size` leaves that lie outside the
/// non-empty `range`. Their roots are the proof of `range`.
pub fn list_proof_subtrees(size: u64, range: &Range<u64>) -> Vec<Range<u64>> {
    let (mut subtrees, mut stack) = (Vec::new(), Vec::new());
    stack.push(0..size);
    while let Some(subtree) = stack.pop() {
        if subtree.end <= range.start || range.end <= subtree.start {
            subtrees.push(subtree);
        } else if subtree.start < range.start || range.end < subtree.end {
            let split = get_split(&subtree);
            stack.extend([split..subtree.end, subtree.start..split]);
        }
    }
    subtrees
}

/// Returns the root of `subtree`, splitting it until `get_known_root` has an answer. It must have
/// one for every single leaf.
pub fn compute_subtree_root<E>(
    subtree: Range<u64>,
    get_known_root: &mut impl FnMut(&Range<u64>) -> Result<Option<Digest>, E>,
) -> Result<Digest, E> {
    if let Some(root) = get_known_root(&subtree)? {
        return Ok(root);
    }
    let split = get_split(&subtree);
    let left = compute_subtree_root(subtree.start..split, get_known_root)?;
    Ok(hash_node(&left, &compute_subtree_root(split..subtree.end, get_known_root)?))
}

/// A range of leaves with its proof: enough to compute the root and to prove any part of the range.
pub struct PartialTree<'a> {
    size: u64,
    start: u64,
    leaves: &'a [Digest],
    proof: &'a [Digest],
    proof_subtrees: Vec<Range<u64>>,
}

impl<'a> PartialTree<'a> {
    /// Refuses an empty range, a range past `size` and a proof of the wrong length.
    pub fn new(
        size: u64,
        start: u64,
        leaves: &'a [Digest],
        proof: &'a [Digest],
    ) -> Result<Self, VerifyError> {
        let end = start.checked_add(leaves.len() as u64).filter(|&end| start < end && end <= size);
        let proof_subtrees =
            list_proof_subtrees(size, &(start..end.ok_or(VerifyError::InvalidProof)?));
        if proof_subtrees.len() != proof.len() {
            return Err(VerifyError::InvalidProof);
        }
        Ok(Self { size, start, leaves, proof, proof_subtrees })
    }

    pub fn compute_root(&self) -> Digest {
        self.compute_subtree_root(0..self.size)
    }

    pub fn verify(&self, expected_root: &Digest) -> Result<(), VerifyError> {
        if self.compute_root() == *expected_root { Ok(()) } else { Err(VerifyError::InvalidProof) }
    }

    /// Returns the proof of the leaf at `index`, which lies in this range.
    pub fn prove_leaf(&self, index: u64) -> Vec<Digest> {
        let subtrees = list_proof_subtrees(self.size, &(index..index + 1));
        subtrees.into_iter().map(|subtree| self.compute_subtree_root(subtree)).collect()
    }

    fn compute_subtree_root(&self, subtree: Range<u64>) -> Digest {
        let Ok(root) = compute_subtree_root(subtree, &mut |subtree| {
            Ok::<_, Infallible>(self.get_known_root(subtree))
        });
        root
    }

    fn get_known_root(&self, subtree: &Range<u64>) -> Option<Digest> {
        if self.start <= subtree.start && subtree.end - self.start <= self.leaves.len() as u64 {
            let offset = (subtree.start - self.start) as usize;
            return Some(compute_root(&self.leaves[offset..(subtree.end - self.start) as usize]));
        }
        self.proof_subtrees.iter().position(|known| known == subtree).map(|index| self.proof[index])
    }
}

/// The right edge of an append-only tree: one root for each set bit of its length, largest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Frontier {
    length: u64,
    peaks: Vec<Digest>,
}

impl Frontier {
    /// Returns the largest complete subtrees of a tree of `length` leaves, left to right.
    pub fn list_subtrees(length: u64) -> Vec<Range<u64>> {
        list_proof_subtrees(length + 1, &(length..length + 1))
    }

    /// Builds the frontier of `length` leaves from the roots of [`Self::list_subtrees`].
    pub fn build<E>(
        length: u64,
        get_subtree_root: impl FnMut(Range<u64>) -> Result<Digest, E>,
    ) -> Result<Self, E> {
        let peaks = Self::list_subtrees(length).into_iter().map(get_subtree_root);
        Ok(Self { length, peaks: peaks.collect::<Result<_, _>>()? })
    }

    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// Returns the roots of [`Self::list_subtrees`].
    pub fn get_peaks(&self) -> &[Digest] {
        &self.peaks
    }

    pub fn push(&mut self, leaf: Digest) {
        let kept_count = self.peaks.len() - self.length.trailing_ones() as usize;
        let peak =
            self.peaks.drain(kept_count..).rfold(leaf, |right, left| hash_node(&left, &right));
        self.peaks.push(peak);
        self.length += 1;
    }

    pub fn compute_root(&self) -> Digest {
        let root = self.peaks.iter().rev().copied().reduce(|right, left| hash_node(&left, &right));
        root.unwrap_or_else(|| compute_root(&[]))
    }
}

/// A tree of a fixed number of leaves, held whole in memory.
#[derive(Clone, Debug)]
pub struct Tree {
    /// Leaves first. The last node of a level of odd length moves up unchanged.
    levels: Vec<Vec<Digest>>,
}

impl Tree {
    pub fn new(leaves: Vec<Digest>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            levels.push(level.chunks(2).map(compute_root).collect());
        }
        Self { levels }
    }

    pub fn get_root(&self) -> Digest {
        compute_root(&self.levels[self.levels.len() - 1])
    }

    /// Replaces leaves, given in order of their index, and hashes each of their ancestors once.
    pub fn update(&mut self, leaves: impl IntoIterator<Item = (usize, Digest)>) {
        let mut indexes = Vec::new();
        for (index, leaf) in leaves {
            self.levels[0][index] = leaf;
            indexes.push(index);
        }
        for height in 1..self.levels.len() {
            indexes.iter_mut().for_each(|index| *index /= 2);
            indexes.dedup();
            for &index in &indexes {
                let children = &self.levels[height - 1];
                self.levels[height][index] =
                    compute_root(&children[2 * index..children.len().min(2 * index + 2)]);
            }
        }
    }

    /// Returns the proof of the leaf at `index`, which is below the number of leaves.
    pub fn prove_leaf(&self, index: u64) -> LeafProof {
        let size = self.levels[0].len() as u64;
        let get_root = |subtree: Range<u64>| {
            let height = (subtree.end - subtree.start).next_power_of_two().ilog2();
            self.levels[height as usize][(subtree.start >> height) as usize]
        };
        let path =
            list_proof_subtrees(size, &(index..index + 1)).into_iter().map(get_root).collect();
        LeafProof { size, index, path }
    }
}

/// The proof of one leaf, with its index and the size of its tree.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeafProof {
    pub size: u64,
    pub index: u64,
    pub path: Vec<Digest>,
}

impl LeafProof {
    pub fn compute_root(&self, leaf: Digest) -> Result<Digest, VerifyError> {
        Ok(PartialTree::new(self.size, self.index, &[leaf], &self.path)?.compute_root())
    }
}
