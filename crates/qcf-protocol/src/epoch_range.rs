//! The transitions of many epochs in one message.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    EpochTransition, Network,
    constants::{MAX_CHANGE_SIZE, MAX_SLOT_HISTORY_SIZE, RESPONSE_SIZE},
};

/// Holds the largest configuration with its checkpoint, and leaves a message room for its padding.
const MAX_BATCH_SIZE: usize = MAX_CHANGE_SIZE + MAX_SLOT_HISTORY_SIZE + RESPONSE_SIZE;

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

    /// Returns the transitions that start the first of these epochs: as many as `network` knows and one
    /// message holds, and the first whatever its size.
    pub fn collect_transitions(self, network: &Network) -> Vec<EpochTransition> {
        let mut batch_size = 0;
        let fits = |transition: &EpochTransition| {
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
