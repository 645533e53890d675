//! The forms of the proof that an epoch has started.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, MapAccess, Visitor, value::MapAccessDeserializer},
};

use super::{Config, ConfigDelta};
use crate::{
    Checkpoint,
    codec::{decode, encode},
};

/// One transition of the chain of changes: a configuration, and the last checkpoint of the epoch before
/// it, which commits to it. A block yields this form, and releases up to 0.3 stored it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EpochTransition {
    pub checkpoint: Checkpoint,
    pub config: Config,
}

/// A transition as it is stored and sent: with only what differs from the configuration before it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactTransition {
    pub checkpoint: Checkpoint,
    pub delta: ConfigDelta,
}

/// A transition from a file of any release. In TOML, a compact one is its encoding in hexadecimal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Transition {
    Full(Box<EpochTransition>),
    Compact(Box<CompactTransition>),
}

impl CompactTransition {
    /// Returns the transition from `old` to `new`, which `checkpoint` should commit to.
    pub fn new(checkpoint: Checkpoint, old: &Config, new: &Config) -> Self {
        Self { checkpoint, delta: ConfigDelta::compute(old, new) }
    }

    /// Returns the epoch that this transition starts.
    pub fn get_epoch(&self) -> u64 {
        self.checkpoint.header.epoch.saturating_add(1)
    }
}

impl Transition {
    /// Returns the epoch that this transition starts.
    pub fn get_epoch(&self) -> u64 {
        match self {
            Self::Full(transition) => transition.config.epoch,
            Self::Compact(transition) => transition.get_epoch(),
        }
    }

    pub fn get_checkpoint(&self) -> &Checkpoint {
        match self {
            Self::Full(transition) => &transition.checkpoint,
            Self::Compact(transition) => &transition.checkpoint,
        }
    }

    pub fn is_compact(&self) -> bool {
        matches!(self, Self::Compact(_))
    }
}

impl From<EpochTransition> for Transition {
    fn from(transition: EpochTransition) -> Self {
        Self::Full(transition.into())
    }
}

impl From<CompactTransition> for Transition {
    fn from(transition: CompactTransition) -> Self {
        Self::Compact(transition.into())
    }
}

/// Writes no tag: the version of the enclosing file gives the form.
impl BorshSerialize for Transition {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        match self {
            Self::Full(transition) => borsh::to_writer(writer, transition),
            Self::Compact(transition) => borsh::to_writer(writer, transition),
        }
    }
}

impl Serialize for Transition {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Full(transition) => Serialize::serialize(transition, serializer),
            Self::Compact(transition) => serializer.serialize_str(&hex::encode(encode(transition))),
        }
    }
}

impl<'de> Deserialize<'de> for Transition {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(TransitionVisitor)
    }
}

struct TransitionVisitor;

impl<'de> Visitor<'de> for TransitionVisitor {
    type Value = Transition;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a transition, in hexadecimal or as a table")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Transition, E> {
        let bytes = hex::decode(text).map_err(E::custom)?;
        decode(&bytes, usize::MAX).map(Transition::Compact).map_err(E::custom)
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Transition, A::Error> {
        Deserialize::deserialize(MapAccessDeserializer::new(map)).map(Transition::Full)
    }
}
