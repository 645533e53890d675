//! Whether a network's mixes hide a recipient from someone who watches the sender's connection.

use qcf_protocol::{Slot, SlotSettings, mixing::MixingSlot};

use crate::Client;

/// The mean cover of a log in a batch of the servers, on which the published bound rests.
const REQUIRED_BATCH_COVER_MEAN: f64 = 8.0;

/// Why the published bounds on linking a send to its mailbox do not hold on this network.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[non_exhaustive]
pub enum PrivacyWarning {
    #[error(
        "this network's slots of {slot_s} s are too short to hide whom you write to from someone \
         who watches your connection: a mix adds {cover_mean:.3} cover records to a mailbox in a \
         slot, and {} are needed",
        get_required_cover_mean()
    )]
    ShortSlots { slot_s: u32, cover_mean: f64 },
    #[error(
        "this network has one mix, which can tell someone who watches your connection whom you \
         write to"
    )]
    LoneMix,
    #[error(
        "this network's slots of {slot_s} s are too short to hide whom you write to from someone \
         who watches your connection: the servers add {cover_mean:.3} cover records to a mailbox in \
         a batch, and {REQUIRED_BATCH_COVER_MEAN} are needed"
    )]
    LittleCover { slot_s: u32, cover_mean: f64 },
}

impl Client {
    /// Show it before the user sends. It follows the latest configuration that this client knows,
    /// and uses no network.
    pub fn get_privacy_warning(&self) -> Option<PrivacyWarning> {
        let network = self.core.get_network();
        let parameters = &network.get_config().parameters;
        let (slot_s, cover_per_hour) = (parameters.slot_s, parameters.cover_per_mailbox_per_hour);
        if parameters.has_server_mixing {
            return find_batch_warning(slot_s, compute_cover_mean(slot_s, cover_per_hour));
        }
        // Without a mix nothing is sent.
        find_warning(slot_s, cover_per_hour, parameters.mixes.len() == 1)
            .filter(|_| !parameters.mixes.is_empty())
    }
}

impl PrivacyWarning {
    pub(super) fn from_slot(slot: &Slot) -> Option<Self> {
        let slot_s = ((slot.end_ms - slot.start_ms) / 1000) as u32;
        find_warning(slot_s, slot.cover_per_mailbox_per_hour, slot.entry == slot.exit)
    }

    pub(super) fn from_mixing_slot(slot: &MixingSlot) -> Option<Self> {
        let slot_s = ((slot.end_ms - slot.start_ms) / 1000) as u32;
        find_batch_warning(slot_s, f64::from(slot.cover_count) / f64::from(slot.mailbox_count))
    }
}

fn find_batch_warning(slot_s: u32, cover_mean: f64) -> Option<PrivacyWarning> {
    (cover_mean < REQUIRED_BATCH_COVER_MEAN)
        .then_some(PrivacyWarning::LittleCover { slot_s, cover_mean })
}

fn find_warning(slot_s: u32, cover_per_hour: u32, has_lone_mix: bool) -> Option<PrivacyWarning> {
    let cover_mean = compute_cover_mean(slot_s, cover_per_hour);
    if cover_mean < get_required_cover_mean() {
        return Some(PrivacyWarning::ShortSlots { slot_s, cover_mean });
    }
    has_lone_mix.then_some(PrivacyWarning::LoneMix)
}

fn get_required_cover_mean() -> f64 {
    compute_cover_mean(
        SlotSettings::SEPARATE_MIXES.slot_s,
        SlotSettings::SEPARATE_MIXES.cover_per_mailbox_per_hour,
    )
}

fn compute_cover_mean(slot_s: u32, cover_per_hour: u32) -> f64 {
    f64::from(slot_s) * f64::from(cover_per_hour) / 3600.0
}
