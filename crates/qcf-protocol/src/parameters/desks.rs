//! The desks of a layout.

use std::{
    collections::BTreeSet,
    io::{self, Read, Write},
};

use borsh::{BorshDeserialize, BorshSerialize};
use rpds::RedBlackTreeSetSync;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Address;

/// A sorted set of addresses, encoded like a [`BTreeSet`]. It is persistent: a clone shares its
/// memory, and an edit copies only one path of the tree, so every epoch can keep its own.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Desks(RedBlackTreeSetSync<Address>);

impl Desks {
    pub fn contains(&self, address: &Address) -> bool {
        self.0.contains(address)
    }

    pub fn insert(&mut self, address: Address) {
        self.0.insert_mut(address);
    }

    /// Returns whether `address` was listed.
    pub fn remove(&mut self, address: &Address) -> bool {
        self.0.remove_mut(address)
    }

    pub fn len(&self) -> usize {
        self.0.size()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> <&Self as IntoIterator>::IntoIter {
        self.into_iter()
    }
}

impl<'a> IntoIterator for &'a Desks {
    type Item = &'a Address;
    type IntoIter = <&'a RedBlackTreeSetSync<Address> as IntoIterator>::IntoIter;

    fn into_iter(self) -> Self::IntoIter {
        self.0.iter()
    }
}

impl FromIterator<Address> for Desks {
    fn from_iter<I: IntoIterator<Item = Address>>(addresses: I) -> Self {
        Self(addresses.into_iter().collect())
    }
}

impl Extend<Address> for Desks {
    fn extend<I: IntoIterator<Item = Address>>(&mut self, addresses: I) {
        addresses.into_iter().for_each(|address| self.insert(address));
    }
}

impl BorshSerialize for Desks {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        borsh::to_writer(writer, &Vec::from_iter(self))
    }
}

impl BorshDeserialize for Desks {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        BTreeSet::<Address>::deserialize_reader(reader).map(Self::from_iter)
    }
}

impl Serialize for Desks {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self)
    }
}

impl<'de> Deserialize<'de> for Desks {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <Vec<Address> as Deserialize>::deserialize(deserializer).map(Self::from_iter)
    }
}
