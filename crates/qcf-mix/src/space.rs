//! The disk space that a mix keeps for the slots that it has accepted, in both roles.
//!
//! An entry takes only as many envelopes as both mixes of the route have *room* for. It asks for that
//! room ahead of the envelopes, with each request for the exit's key.

use qcf_protocol::{Slot, envelope::MixRejection};

use crate::{
    cover::{get_cover_limit, get_envelope_limit},
    error::{Result, require},
};

/// A mix with less free space takes no new work.
const MIN_AVAILABLE_SIZE: u64 = 64 << 20;
/// What new work must leave free beyond all room. Accepted work may use it.
const SPARE_SIZE: u64 = 16 << 20;
/// What an accepted envelope still needs at either mix: its answer, and its row of a batch.
const SIZE_PER_ENVELOPE: u64 = 2560;
/// The least room beyond a slot's envelopes and reservations that an entry asks for.
pub(crate) const HEADROOM: usize = 4096;

/// Returns the room, cover included, to ask for while `slot` has `envelope_count` envelopes and
/// reservations.
pub(crate) fn compute_room(slot: &Slot, envelope_count: usize) -> usize {
    get_envelope_limit(slot).min(envelope_count + envelope_count / 4 + HEADROOM)
        + get_cover_limit(slot)
}

/// Fails unless a mix with `available_size` bytes may promise `room` in all.
pub(crate) fn require_spare_space(available_size: u64, room: usize) -> Result<()> {
    require(available_size >= MIN_AVAILABLE_SIZE, MixRejection::DiskFull)?;
    require_space(available_size - SPARE_SIZE, room)
}

/// Fails unless `available_size` bytes suffice to finish `envelope_count` envelopes.
pub(crate) fn require_space(available_size: u64, envelope_count: usize) -> Result<()> {
    require(available_size >= SIZE_PER_ENVELOPE * envelope_count as u64, MixRejection::DiskFull)
}
