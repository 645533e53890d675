//! The verified pages that await decryption, and the bound on them.
//!
//! A cursor advances when its page is stored, not when it is decrypted. Decryption takes longer for
//! a record that matches, so a cursor that waited for it would show the servers, after an
//! interrupted fetch, how many records matched.
//!
//! For the same reason a download is not limited by the free room in the page queue, but by a *backlog*:
//! what the page queue would hold if every record took the longest possible time. The queue itself then
//! stays below two windows.

mod held_pages;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{
    LogId, Record,
    constants::{PAGE_RECORD_COUNT, RECORD_SIZE},
    read::CHUNK_RECORD_COUNT,
};

use super::{Mailbox, Subscription};
use crate::profile::{Entry, Snapshot, StorageResult, Transaction};

/// Bounds what a flood of its mailbox costs a phone in one fetch.
const MAX_WINDOW_SIZE: u64 = 256 << 20;
/// Holds five days of the desk mailbox of 10 million users, or five hours of their peak.
const MAX_DESK_WINDOW_SIZE: u64 = 1 << 30;
/// Holds a whole page after any cursor.
const MIN_WINDOW: u64 = 2 * PAGE_RECORD_COUNT;
/// Two windows take half of the available disk at most. The rest is for the rollback journal and
/// the messages.
const DISK_SIZE_PER_WINDOW_SIZE: u64 = 4;
/// The own mailbox leaves one part in this many of an allowance to the reply mailboxes.
const ALLOWANCE_PER_REPLY_RESERVE: u64 = 8;

/// The mailbox, log and first position of a page.
pub(crate) type PageKey = (Mailbox, LogId, u64);

/// Verified records that have not been trial-decrypted yet.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct QueuedPage {
    pub mailbox: Mailbox,
    pub log: LogId,
    pub start: u64,
    pub records: Vec<Record>,
}

/// How many records the downloads of one call may add to the page queue.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct QueueAllowance {
    pub record_count: u64,
    /// The limit of the backlog, in records.
    window: u64,
    credit_count: u64,
}

/// Divides an allowance among the downloads of one call, so that a flooded mailbox starves no other.
pub(super) struct AllowanceShares {
    total_count: u64,
    /// The records that are downloaded, or reserved by a running download.
    used_count: u64,
    unstarted_download_count: usize,
    max_concurrency: usize,
}

/// Counts of records.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct QueueCounts {
    /// Those in the page queue, which depends on what decrypts.
    pub untried_count: u64,
    /// Those that were queued, less the credits for decryption time.
    pub backlog_count: u64,
}

impl Entry for QueuedPage {
    const TABLE: &'static str = "spool";
    type Key = PageKey;

    fn get_key(&self) -> Self::Key {
        (self.mailbox, self.log, self.start)
    }
}

impl Entry for QueueCounts {
    const TABLE: &'static str = "spool counts";
    type Key = ();

    fn get_key(&self) {}
}

impl QueueAllowance {
    /// Returns more than the updates of a call that downloads a whole window.
    pub(super) fn count_max_updates(self) -> usize {
        (self.window / CHUNK_RECORD_COUNT * 5 / 4) as usize
    }
}

impl AllowanceShares {
    pub fn new(allowance: QueueAllowance, download_count: usize, max_concurrency: usize) -> Self {
        Self {
            total_count: allowance.record_count,
            used_count: 0,
            unstarted_download_count: download_count,
            max_concurrency,
        }
    }

    /// Returns the number of records that the download of `mailbox` may read. It holds a page even
    /// if nothing is left, so that a mailbox without new records can still be checked.
    pub fn reserve_records(&mut self, mailbox: Mailbox) -> u64 {
        let free_count = self.total_count.saturating_sub(self.used_count);
        let share = match (mailbox, self.unstarted_download_count.min(self.max_concurrency)) {
            (_, 0 | 1) => free_count,
            (Mailbox::Own | Mailbox::Desk(_), _) => {
                free_count - free_count / ALLOWANCE_PER_REPLY_RESERVE
            }
            (_, download_count) => free_count / download_count as u64,
        };
        let reserved_count = share.max(MIN_WINDOW.min(self.total_count));
        self.unstarted_download_count = self.unstarted_download_count.saturating_sub(1);
        self.used_count += reserved_count;
        reserved_count
    }

    pub fn release_records(&mut self, reserved_count: u64, downloaded_count: u64) {
        self.used_count -= reserved_count.saturating_sub(downloaded_count);
    }
}

impl QueueCounts {
    /// The second limit applies only after repeated kills, or on a device that decrypts more slowly
    /// than its credits assume.
    fn count_free_records(&self, window: u64) -> u64 {
        let backlog_limit = window.saturating_sub(self.backlog_count);
        backlog_limit.min((2 * window).saturating_sub(self.untried_count))
    }
}

impl Snapshot {
    /// Assumes that `credit_count` is taken off the backlog: the records that the caller will decrypt,
    /// or has had the time to, whatever they hold. [`Transaction::apply_credit`] stores that.
    pub(crate) fn get_queue_allowance(&self, credit_count: u64, is_desk: bool) -> QueueAllowance {
        let mut counts = self.rows.queue_counts;
        counts.backlog_count = counts.backlog_count.saturating_sub(credit_count);
        // The free disk alone would shrink with the messages that a sender makes this profile store.
        let disk_size = self.max_file_size;
        let max_window_size = if is_desk { MAX_DESK_WINDOW_SIZE } else { MAX_WINDOW_SIZE };
        let window_size = (disk_size / DISK_SIZE_PER_WINDOW_SIZE).clamp(1, max_window_size);
        // A power of two hides small changes of the free disk.
        let window = ((1 << window_size.ilog2()) / RECORD_SIZE as u64).max(MIN_WINDOW);
        QueueAllowance { record_count: counts.count_free_records(window), window, credit_count }
    }
}

impl Transaction<'_> {
    pub(super) fn apply_credit(&self, allowance: QueueAllowance) -> StorageResult<()> {
        let mut counts = self.get_queue_counts()?;
        counts.backlog_count = counts.backlog_count.saturating_sub(allowance.credit_count);
        self.put(&counts)
    }

    /// Moves a cursor that lies in `page` to its end, and returns where it was. The caller stores the
    /// records from there on, or their result. Returns `None` for a repeat, and if concurrent
    /// downloads have used up `allowance`.
    pub(super) fn advance_cursor(
        &self,
        page: &QueuedPage,
        allowance: QueueAllowance,
    ) -> StorageResult<Option<u64>> {
        let Some(mut subscription) = self.get::<Subscription>(&page.mailbox)? else {
            return Ok(None);
        };
        let (period, end) = (page.log.period, page.start + page.records.len() as u64);
        let (start, mut counts) = (subscription.get_cursor(period), self.get_queue_counts()?);
        let untried_count = counts.untried_count + self.count_held_records()?;
        let free_count =
            QueueCounts { untried_count, ..counts }.count_free_records(allowance.window);
        if period < subscription.first_open_period
            || !(page.start..end).contains(&start)
            || end - start > free_count
        {
            return Ok(None);
        }
        counts.backlog_count += end - start;
        subscription.cursors.insert(period, end);
        self.put(&counts)?;
        self.store_last_expiry(page)?;
        self.put(&subscription).map(|()| Some(start))
    }

    /// Stores the records of `page` from position `start` on.
    pub(super) fn enqueue_page(&self, page: &QueuedPage, start: u64) -> StorageResult<()> {
        let records = page.records[(start - page.start) as usize..].to_vec();
        let mut counts = self.get_queue_counts()?;
        let page = QueuedPage { start, records, ..*page };
        // After a reset of the cursor, the page may replace one that is still queued.
        let replaced_count =
            self.get::<QueuedPage>(&page.get_key())?.map_or(0, |it| it.records.len());
        counts.untried_count += page.records.len() as u64;
        counts.untried_count -= replaced_count as u64;
        self.put(&page)?;
        self.put(&counts)
    }

    /// Returns the oldest pages without `skipped_keys`, until they have `record_count` records, and
    /// whether there are further ones.
    pub(super) fn load_pages(
        &self,
        skipped_keys: &[PageKey],
        mut record_count: usize,
    ) -> StorageResult<(Vec<QueuedPage>, bool)> {
        let mut has_more_pages = false;
        let pages = self.list_while(skipped_keys, |page: &QueuedPage| {
            has_more_pages = record_count == 0;
            record_count = record_count.saturating_sub(page.records.len());
            !has_more_pages
        })?;
        Ok((pages, has_more_pages))
    }

    /// Removes a page that has been tried, and returns whether it was still in the page queue.
    pub(crate) fn dequeue_page(&self, page: &QueuedPage) -> StorageResult<bool> {
        // A concurrent download under a later head may have queued more records at this position.
        let stored = self.get::<QueuedPage>(&page.get_key())?;
        if stored.is_none_or(|stored| stored.records.len() != page.records.len()) {
            return Ok(false);
        }
        self.delete::<QueuedPage>(&page.get_key())?;
        let mut counts = self.get_queue_counts()?;
        counts.untried_count = counts.untried_count.saturating_sub(page.records.len() as u64);
        self.put(&counts).map(|()| true)
    }

    pub(crate) fn count_untried_records(&self) -> StorageResult<u64> {
        Ok(self.get_queue_counts()?.untried_count)
    }

    fn get_queue_counts(&self) -> StorageResult<QueueCounts> {
        Ok(self.get(&())?.unwrap_or_default())
    }
}
