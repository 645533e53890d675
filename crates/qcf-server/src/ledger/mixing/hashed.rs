//! Large values of the agreed state, which would take too long to hash for each block.

use std::{
    io::{self, Read, Write},
    ops::Deref,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{Digest, hash::hash_labeled};

/// A shared value with its digest. It is encoded as the value alone.
#[derive(Debug, PartialEq, Eq)]
pub struct Hashed<T>(Arc<(T, Digest)>);

impl<T: BorshSerialize> Hashed<T> {
    pub fn new(value: T) -> Self {
        let digest = hash_labeled("qcf-v3-state-value", &value);
        Self(Arc::new((value, digest)))
    }
}

impl<T> Hashed<T> {
    pub fn get_digest(&self) -> Digest {
        self.0.1
    }
}

impl<T> Clone for Hashed<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Deref for Hashed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.0
    }
}

impl<T: BorshSerialize> BorshSerialize for Hashed<T> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        T::serialize(self, writer)
    }
}

impl<T: BorshSerialize + BorshDeserialize> BorshDeserialize for Hashed<T> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        T::deserialize_reader(reader).map(Self::new)
    }
}
