//! Verifies that a range of a period's log of manifests is the whole manifest of some batches.

use std::ops::{Range, RangeInclusive};

use super::{
    BatchId, ManifestPart, ManifestRange, MixingError, MixingSlot, VerifiedMixingView,
    get_manifest_log,
};
use crate::{
    Network, Record, VerifiedCheckpoint, VerifiedHead, VerifiedPage, VerifyError,
    error::require,
    read::{MAX_STREAM_RECORD_COUNT, RangeRequest, align_position},
};

/// What a checkpoint shows of the requested batches.
pub enum ManifestState {
    /// One of them may still append records.
    Unfinished,
    /// The servers have deleted their period.
    Deleted,
    Finished(Box<ManifestReader>),
}

/// Collects the parts of finished batches, and one neighbour on each side.
pub struct ManifestReader {
    view: VerifiedMixingView,
    /// `None` if no batch of the period has appended a record.
    head: Option<VerifiedHead>,
    batches: RangeInclusive<BatchId>,
    /// The server's claim of where the parts of `batches` are.
    claimed_positions: Range<u64>,
    unread_positions: Range<u64>,
    pages: Vec<VerifiedPage>,
}

/// Every part of some finished batches.
pub struct Manifest(ManifestReader);

impl ManifestRange {
    /// `checkpoint` is the verified form of this range's own, and `batches` belong to `slot`.
    pub fn verify_under(
        self,
        network: &Network,
        checkpoint: VerifiedCheckpoint,
        slot: &MixingSlot,
        batches: RangeInclusive<BatchId>,
    ) -> Result<ManifestState, VerifyError> {
        let first_period = checkpoint.get_header().get_first_period(network.get_schedule());
        let (view, log) = (self.state.verify(checkpoint)?, get_manifest_log(slot.period));
        if view.get_view().first_unfinished_batch <= *batches.end() {
            return Ok(ManifestState::Unfinished);
        }
        let head = match view.get_view().tables.iter().any(|(table, _)| *table == log.period) {
            true => Some(view.verify_head(log, self.head.ok_or(VerifyError::InvalidProof)?)?),
            false if slot.period < first_period => return Ok(ManifestState::Deleted),
            false => None,
        };
        let length = head.as_ref().map_or(0, VerifiedHead::get_length);
        require(self.start <= self.end && self.end <= length, MixingError::WrongManifestRange)?;
        Ok(ManifestState::Finished(Box::new(ManifestReader {
            view,
            head,
            batches,
            claimed_positions: self.start..self.end,
            unread_positions: align_position(self.start.saturating_sub(1))
                ..length.min(self.end + 1),
            pages: Vec::new(),
        })))
    }
}

impl ManifestReader {
    /// Returns what to read next, or `None` once everything has been read.
    pub fn get_next_range(&self) -> Option<(VerifiedHead, RangeRequest)> {
        let Range { start, end } = self.unread_positions;
        let head = self.head.clone().filter(|_| start < end)?;
        let range = head.create_range_request(start..end.min(start + MAX_STREAM_RECORD_COUNT));
        Some((head, range))
    }

    /// Takes a chunk of a range from [`Self::get_next_range`], and ignores one that it has. An error
    /// shows that the claimed positions are false, whichever server sent `page`.
    pub fn add_page(&mut self, page: VerifiedPage) -> Result<(), VerifyError> {
        if page.get_positions().start != self.unread_positions.start {
            return Ok(());
        }
        // The log is sorted by batch, so the neighbours prove that no part is missing.
        for (position, record) in page.get_positions().zip(page.get_records()) {
            let batch = ManifestPart::decode(record).batch;
            let claimed =
                (position < self.claimed_positions.start, position >= self.claimed_positions.end);
            let actual = (batch < *self.batches.start(), batch > *self.batches.end());
            require(claimed == actual, MixingError::WrongManifestRange)?;
        }
        self.unread_positions.start = page.get_positions().end;
        self.pages.push(page);
        Ok(())
    }

    /// Returns `None` while there is a next range.
    pub fn finish(self) -> Option<Manifest> {
        self.get_next_range().is_none().then_some(Manifest(self))
    }
}

impl Manifest {
    pub fn get_view(&self) -> &VerifiedMixingView {
        &self.0.view
    }

    /// Returns each part with its record and the page that holds that.
    pub(super) fn list_parts(
        &self,
    ) -> impl Iterator<Item = (ManifestPart, &Record, &VerifiedPage)> {
        let parts = self.0.pages.iter().flat_map(|page| {
            page.get_records()
                .iter()
                .map(move |record| (ManifestPart::decode(record), record, page))
        });
        parts.filter(|(part, ..)| self.0.batches.contains(&part.batch))
    }
}
