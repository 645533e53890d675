//! Decides which page is decrypted next, and when and what a read commits. It does no I/O.
//!
//! A page is decrypted from memory as soon as it arrives, and only one that is still undecrypted when
//! its cursor is committed enters the page queue. The downloads alone decide when cursors are
//! committed, so the start of the next fetch after a kill does not show how far decryption had come.

#[cfg(test)]
mod tests;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use tokio::time::Instant;

use super::{QueuedPage, commit::Update, decryption::TriedPage, page_queue::PageKey};
use crate::profile::Entry;

/// An update waits this long for others, so a kill repeats this much of a download at most.
const COMMIT_DELAY: Duration = Duration::from_secs(1);
/// The updates of one transaction: 5 MB of pages.
const MAX_COMMIT_UPDATE_COUNT: usize = 512;
/// The updates that may wait for the disk, or those of a larger allowance. Further pages are dropped, and
/// their download is stale.
const MAX_PENDING_UPDATE_COUNT: usize = 32 * 1024;
/// On a full disk, a transaction dequeues about this many records, because the rollback journal
/// takes as much space as the deleted pages.
const FULL_DISK_RECORD_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct CommitPlanner {
    /// The records that may be with the decryption threads at once.
    batch_record_count: usize,
    /// The updates that no commit has taken, with their arrival times.
    pending_updates: VecDeque<(Instant, Update)>,
    /// The index of the first of `pending_updates` among all updates.
    first_pending_index: u64,
    /// The index after the last [`Update::Finish`].
    finish_end_index: u64,
    /// No earlier update will be decrypted from memory.
    next_trial_index: u64,
    /// The pages whose decryption is running, oldest first.
    trial_page_keys: VecDeque<PageKey>,
    trial_record_count: usize,
    /// The results that no commit has taken, oldest first.
    tried_pages: Vec<TriedPage>,
    /// Whether the page queue has pages whose decryption has not started. They go before those in
    /// memory, which keeps messages in order.
    has_queued_pages: bool,
    /// Whether a write has failed, as under a quota. Pages then wait in memory for their result.
    is_disk_full: bool,
    /// Whether the time budget has ended, so that no further decryption starts.
    is_stopped: bool,
}

/// The changes of one commit.
pub(super) struct Changes {
    pub updates: Vec<Update>,
    /// The [`TriedPage::update_index`] of the first of `updates`.
    pub first_update_index: u64,
    /// Each is in the page queue or among `updates`.
    pub tried_pages: Vec<TriedPage>,
    /// The queued pages to pass over, because their decryption has started. A concurrent call may
    /// have dequeued any of them.
    pub skipped_page_keys: Vec<PageKey>,
    /// The records to load from the page queue, rounded up to a page.
    pub load_record_count: usize,
    pub is_disk_full: bool,
    /// The `next_trial_index` before these changes were taken.
    previous_trial_index: u64,
}

impl CommitPlanner {
    pub fn new(batch_record_count: usize) -> Self {
        // The first commit loads the keys, and what an interrupted call has left.
        Self { batch_record_count, has_queued_pages: true, ..Self::default() }
    }

    pub fn add_update(&mut self, update: Update, now: Instant) {
        match update {
            Update::Page(_, allowance) | Update::HeldPage(_, allowance)
                if self.pending_updates.len()
                    >= MAX_PENDING_UPDATE_COUNT.max(allowance.count_max_updates()) =>
            {
                return;
            }
            Update::Finish(..) => self.finish_end_index = self.get_end_index() + 1,
            _ => {}
        }
        self.pending_updates.push_back((now, update));
    }

    pub fn stop_decryption(&mut self) {
        self.is_stopped = true;
    }

    /// Returns the next page to decrypt from memory, with the index of its update.
    pub fn take_trial(&mut self) -> Option<(Arc<QueuedPage>, u64)> {
        while !self.has_queued_pages && self.count_free_records() > 0 {
            let index = self.next_trial_index;
            let (_, update) =
                self.pending_updates.get((index - self.first_pending_index) as usize)?;
            self.next_trial_index += 1;
            if let Update::Page(page, _) = update {
                let page = page.clone();
                self.record_trial(&page);
                return Some((page, index));
            }
        }
        None
    }

    pub fn add_result(&mut self, tried: TriedPage) {
        self.trial_page_keys.pop_front();
        self.trial_record_count -= tried.page.records.len();
        self.tried_pages.push(tried);
    }

    /// Returns when the pending updates are due, if nothing else happens.
    pub fn get_commit_time(&self) -> Option<Instant> {
        // A credit comes before the connection, and is worth no commit of its own.
        let mut updates = self.pending_updates.iter();
        let (arrival_time, _) = updates.find(|(_, update)| !matches!(update, Update::Credit(_)))?;
        (!self.is_disk_full).then(|| *arrival_time + COMMIT_DELAY)
    }

    /// Returns the changes to commit at `now`, if any. No other commit may be running.
    pub fn take_changes(&mut self, now: Instant) -> Option<Changes> {
        let (first_update_index, update_count) =
            (self.first_pending_index, self.count_due_updates(now));
        let end_index = first_update_index + update_count as u64;
        let is_storable = |tried: &TriedPage| tried.update_index < Some(end_index);
        let needs_pages =
            self.has_queued_pages && 2 * self.count_free_records() >= self.batch_record_count;
        let has_last_results =
            self.trial_page_keys.is_empty() && self.tried_pages.iter().any(is_storable);
        if update_count == 0 && !needs_pages && !has_last_results {
            return None;
        }

        let updates: Vec<_> =
            self.pending_updates.drain(..update_count).map(|(_, it)| it).collect();
        let mut untried =
            updates.iter().skip((self.next_trial_index - first_update_index) as usize);
        self.has_queued_pages |= untried.any(|update| matches!(update, Update::Page(..)));
        self.first_pending_index = end_index;
        let previous_trial_index = self.next_trial_index;
        self.next_trial_index = previous_trial_index.max(end_index);

        let mut dequeued_count = 0;
        let is_taken = |tried: &mut TriedPage| {
            if self.is_disk_full && tried.update_index < Some(first_update_index) {
                dequeued_count += tried.page.records.len();
                return dequeued_count - tried.page.records.len() < FULL_DISK_RECORD_COUNT;
            }
            is_storable(tried)
        };
        let tried_pages = self.tried_pages.extract_if(.., is_taken).collect();
        let tried_keys = self.tried_pages.iter().map(|tried| tried.page.get_key());
        Some(Changes {
            updates,
            first_update_index,
            tried_pages,
            skipped_page_keys: tried_keys.chain(self.trial_page_keys.iter().copied()).collect(),
            load_record_count: self.count_free_records(),
            is_disk_full: self.is_disk_full,
            previous_trial_index,
        })
    }

    /// The caller starts the decryption of `loaded_pages`.
    pub fn record_commit(&mut self, loaded_pages: &[QueuedPage], has_more_pages: bool) {
        loaded_pages.iter().for_each(|page| self.record_trial(page));
        self.has_queued_pages = has_more_pages;
        self.is_disk_full &= !self.is_drained();
    }

    /// Takes back `changes` that the disk could not hold. Returns false if they were as small as
    /// possible already.
    pub fn retry_on_full_disk(&mut self, changes: Changes, now: Instant) -> bool {
        let Changes { updates, first_update_index, tried_pages, previous_trial_index, .. } =
            changes;
        if self.next_trial_index == self.first_pending_index {
            self.next_trial_index = previous_trial_index;
        }
        self.first_pending_index = first_update_index;
        updates.into_iter().rev().for_each(|update| self.pending_updates.push_front((now, update)));
        self.tried_pages.splice(..0, tried_pages);
        self.has_queued_pages = true;
        !std::mem::replace(&mut self.is_disk_full, true)
    }

    /// Returns whether a session has finished, and no update, trial or result is left in memory.
    pub fn is_drained(&self) -> bool {
        self.finish_end_index > 0
            && self.pending_updates.is_empty()
            && self.trial_page_keys.is_empty()
            && self.tried_pages.is_empty()
    }

    fn count_due_updates(&mut self, now: Instant) -> usize {
        let count = self.pending_updates.len().min(MAX_COMMIT_UPDATE_COUNT);
        if self.is_disk_full {
            return count.min(self.count_tried_updates());
        }
        let is_due = count == MAX_COMMIT_UPDATE_COUNT
            || self.first_pending_index < self.finish_end_index
            || self.get_commit_time().is_some_and(|time| time <= now);
        if is_due { count } else { 0 }
    }

    /// Returns the number of oldest updates that need no room in the page queue.
    fn count_tried_updates(&mut self) -> usize {
        if !self.trial_page_keys.is_empty() {
            let last_index = self.tried_pages.last().and_then(|tried| tried.update_index);
            return last_index
                .map_or(0, |index| (index + 1).saturating_sub(self.first_pending_index))
                as usize;
        }
        let tried_count = (self.next_trial_index - self.first_pending_index) as usize;
        if !self.is_stopped {
            return tried_count;
        }
        // The other pages will never be tried, so the next fetch downloads them again.
        let untried = self.pending_updates.split_off(tried_count).into_iter();
        self.pending_updates.extend(untried.filter(|(_, it)| !matches!(it, Update::Page(..))));
        self.pending_updates.len()
    }

    fn record_trial(&mut self, page: &QueuedPage) {
        self.trial_page_keys.push_back(page.get_key());
        self.trial_record_count += page.records.len();
    }

    fn count_free_records(&self) -> usize {
        if self.is_stopped {
            0
        } else {
            self.batch_record_count.saturating_sub(self.trial_record_count)
        }
    }

    fn get_end_index(&self) -> u64 {
        self.first_pending_index + self.pending_updates.len() as u64
    }
}
