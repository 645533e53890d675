//! Whether a network's batches hide a recipient from someone who watches the sender's connection.

use qcf_protocol::mixing::MixingSlot;

use crate::Client;

/// The mean cover of a log in a batch of the servers, on which the published bound rests.
const REQUIRED_BATCH_COVER_MEAN: f64 = 8.0;

/// Why the published bounds on linking a send to its mailbox do not hold on this network.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[non_exhaustive]
pub enum PrivacyWarning {
    #[error(
        "this network's slots of {slot_s} s are too short to hide whom you write to from someone \
         who watches your connection: the servers add {cover_mean:.3} cover records to a mailbox in \
         a batch, and {REQUIRED_BATCH_COVER_MEAN} are needed"
    )]
    ShortSlots { slot_s: u32, cover_mean: f64 },
}

impl Client {
    /// Show it before the user sends. It follows the latest configuration that this client knows,
    /// and uses no network.
    pub fn get_privacy_warning(&self) -> Option<PrivacyWarning> {
        let network = self.core.get_network();
        let parameters = &network.get_config().parameters;
        let (slot_s, cover_per_hour) = (parameters.slot_s, parameters.cover_per_mailbox_per_hour);
        // The upgrade gives a batch the cover of both separate mixes. Version 1 has no slots.
        let factor = if parameters.has_server_mixing { 1.0 } else { 2.0 };
        let cover_mean = factor * f64::from(slot_s) * f64::from(cover_per_hour) / 3600.0;
        find_batch_warning(slot_s, cover_mean).filter(|_| !parameters.is_legacy())
    }
}

impl PrivacyWarning {
    pub(super) fn from_mixing_slot(slot: &MixingSlot) -> Option<Self> {
        let slot_s = ((slot.end_ms - slot.start_ms) / 1000) as u32;
        find_batch_warning(slot_s, f64::from(slot.cover_count) / f64::from(slot.mailbox_count))
    }
}

fn find_batch_warning(slot_s: u32, cover_mean: f64) -> Option<PrivacyWarning> {
    (cover_mean < REQUIRED_BATCH_COVER_MEAN)
        .then_some(PrivacyWarning::ShortSlots { slot_s, cover_mean })
}
