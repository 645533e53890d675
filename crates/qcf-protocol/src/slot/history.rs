//! What earlier parameters still determine: the slots up to the offer horizon of each change, and
//! the mixes that hold their answers. A block derives it from its own time when it applies a change.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::ed25519;
use serde::{Deserialize, Serialize};

use super::{MixDescriptor, SlotSettings};
use crate::{
    Network, Parameters,
    constants::{MIX_DRAIN_MS, SLOT_LIFETIME_MS},
};

/// The default is that of a genesis: the parameters apply from slot 0.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct SlotHistory {
    /// The first slot to which the configuration's own parameters apply.
    pub first_slot: u64,
    /// The start of that slot, after the schedule's `start_ms`.
    pub offset_ms: u64,
    /// Oldest first. Each lasts until the next begins.
    pub(super) earlier_terms: Vec<SlotTerms>,
    pub draining_mixes: Vec<DrainingMix>,
}

/// A mix that the parameters no longer list. Relays still reach it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DrainingMix {
    /// The agreed time after which it holds no answer.
    pub end_ms: u64,
    pub descriptor: MixDescriptor,
}

/// The settings and mixes of consecutive slots.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SlotTerms {
    pub first_slot: u64,
    pub offset_ms: u64,
    pub settings: SlotSettings,
    pub mix_keys: Vec<ed25519::PublicKey>,
}

impl SlotHistory {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns the history after a block at `time_ms` has replaced the latest parameters of
    /// `network` with `next`.
    pub(crate) fn derive_next(network: &Network, next: &Parameters, time_ms: u64) -> Self {
        let (config, start_ms) = (network.get_config(), network.get_schedule().start_ms);
        let mut history = config.slot_history.clone();
        let horizon_ms = network.get_offer_horizon_ms(time_ms);
        // Parameters of version 1 have no slots, and so no offers.
        let Some(first_free) = network.find_span_at(horizon_ms) else {
            return history;
        };
        let (old, new) = (history.build_terms(&config.parameters), history.build_terms(next));
        // The first mixes may serve at once, since a slot without a route has no offer.
        if old.settings != new.settings
            || (old.mix_keys != new.mix_keys && !old.mix_keys.is_empty())
        {
            history.earlier_terms.extend((old.first_slot < first_free.number).then_some(old));
            history.first_slot = first_free.number;
            history.offset_ms = first_free.start_ms - start_ms;
        }
        let end_ms = first_free.start_ms + SLOT_LIFETIME_MS + MIX_DRAIN_MS;
        let old_mixes = config.parameters.mixes.iter().cloned();
        history
            .draining_mixes
            .extend(old_mixes.map(|descriptor| DrainingMix { end_ms, descriptor }));
        history.draining_mixes.retain(|mix| {
            mix.end_ms >= time_ms && !new.mix_keys.contains(&mix.descriptor.identity_key)
        });
        let next_terms = history.earlier_terms.iter().map(|terms| terms.offset_ms);
        let end_offsets_ms = next_terms.chain([history.offset_ms]).skip(1);
        let expired_count = end_offsets_ms
            .take_while(|offset_ms| start_ms + offset_ms + SLOT_LIFETIME_MS < time_ms)
            .count();
        history.earlier_terms.drain(..expired_count);
        history
    }

    /// Returns the terms from `first_slot` on.
    pub(super) fn build_terms(&self, parameters: &Parameters) -> SlotTerms {
        SlotTerms {
            first_slot: self.first_slot,
            offset_ms: self.offset_ms,
            settings: parameters.get_slot_settings(),
            mix_keys: parameters.mixes.iter().map(|mix| mix.identity_key).collect(),
        }
    }
}
