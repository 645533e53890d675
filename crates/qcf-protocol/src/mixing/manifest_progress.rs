//! The downloaded part of a sender's manifests, from which a later call continues.
//!
//! It holds public pages that nobody has searched, so neither its size nor its content depends on
//! whether or where they list her records.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{BatchId, ManifestRange, ManifestReader, ManifestState, MixingSlot};
use crate::{Network, Page, VerifiedPage};

/// Consecutive batches of one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ManifestQuery {
    pub slot: MixingSlot,
    pub first_index: u16,
    pub last_index: u16,
}

/// One download for each slot at most.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ManifestProgress(Vec<Download>);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Download {
    query: ManifestQuery,
    range: ManifestRange,
    /// Each with its first position, under the head of `range`.
    pages: Vec<(u64, Page)>,
}

impl ManifestQuery {
    pub fn get_batches(&self) -> RangeInclusive<BatchId> {
        let get_batch = |index| BatchId { slot: self.slot.number, index };
        get_batch(self.first_index)..=get_batch(self.last_index)
    }
}

impl ManifestProgress {
    /// Replaces the download of the slot of `query`. `range` has verified as finished.
    pub fn start_download(&mut self, query: &ManifestQuery, range: ManifestRange) {
        self.remove_download(query);
        self.0.push(Download { query: *query, range, pages: Vec::new() });
    }

    pub fn remove_download(&mut self, query: &ManifestQuery) {
        self.0.retain(|download| download.query.slot.number != query.slot.number);
    }

    /// Appends `page`, which the reader of `query` has taken, unless it is a repeat.
    pub fn add_page(&mut self, query: &ManifestQuery, page: &VerifiedPage) {
        let (start, page) = page.to_page();
        if let Some(download) = self.0.iter_mut().find(|download| download.query == *query)
            && download.pages.last().is_none_or(|(last_start, _)| *last_start < start)
        {
            download.pages.push((start, page));
        }
    }

    /// Returns the reader of `query` with its pages so far, all verified again.
    pub fn resume_download(
        &self,
        network: &Network,
        query: &ManifestQuery,
    ) -> Option<ManifestReader> {
        let Download { range, pages, .. } = self.0.iter().find(|it| it.query == *query)?.clone();
        let checkpoint = range.checkpoint.clone().verify(network).ok()?;
        let state = range.verify_under(network, checkpoint, &query.slot, query.get_batches());
        let ManifestState::Finished(mut reader) = state.ok()? else { return None };
        for (start, page) in pages {
            let (head, _) = reader.get_next_range()?;
            let positions = start..start + page.records.len() as u64;
            reader.add_page(head.verify_page(positions, page).ok()?).ok()?;
        }
        Some(*reader)
    }
}
