//! The transitions of many epochs in one message.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{CompactTransition, Network};

/// The size of one message's transitions: 8 s on the slowest link, so every 30 s slice stores some.
const MAX_BATCH_SIZE: usize = 32 << 10;

/// The epochs from `first` to `last`, inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochRange {
    pub first: u64,
    pub last: u64,
}

impl EpochRange {
    pub fn starting_at(first: u64) -> Self {
        Self { first, last: u64::MAX }
    }

    /// Returns consecutive ranges of `epoch_count` epochs, which is not 0. The last may be shorter.
    pub fn split(self, epoch_count: u64) -> impl Iterator<Item = Self> {
        (self.first..=self.last).step_by(epoch_count as usize).map(move |first| Self {
            first,
            last: self.last.min(first.saturating_add(epoch_count - 1)),
        })
    }

    /// Returns the transitions that start the first of these epochs: as many as `network` knows and one
    /// message holds, and the first whatever its size.
    pub fn collect_transitions(self, network: &Network) -> Vec<CompactTransition> {
        let mut batch_size = 0;
        let fits = |transition: &CompactTransition| {
            let is_first = batch_size == 0;
            batch_size +=
                borsh::object_length(transition).expect("measuring a transition cannot fail");
            is_first || batch_size <= MAX_BATCH_SIZE
        };
        (self.first..=self.last)
            .map_while(|epoch| network.get_transition(epoch))
            .take_while(fits)
            .collect()
    }
}
