//! The verified pages that await decryption, and the bound on them.
//!
//! A cursor advances when its page is stored, not when it is decrypted. Decryption takes longer for
//! a record that matches, so a cursor that waited for it would show the servers, after an
//! interrupted fetch, how many records matched.
//!
//! For the same reason a download is not limited by the free room in the spool, but by a *backlog*:
//! what the spool would hold if every record took the longest possible time. The spool itself then
//! stays below two windows.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{
    LogId, Record, VerifiedPage,
    constants::{PAGE_RECORD_COUNT, RECORD_SIZE},
};

use super::{Entry, Mailbox, StorageResult, Subscription, Transaction};

/// Holds the 200 MB that a desk reads in a peak hour.
const MAX_WINDOW_SIZE: u64 = 256 << 20;
/// Holds a whole page after any cursor.
const MIN_WINDOW: u64 = 2 * PAGE_RECORD_COUNT;
/// Two windows take half of the available disk at most. The rest is for the rollback journal and
/// the messages.
const DISK_SIZE_PER_WINDOW_SIZE: u64 = 4;

/// Verified records that have not been trial-decrypted yet.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SpooledPage {
    pub mailbox: Mailbox,
    pub log: LogId,
    pub start: u64,
    pub records: Vec<Record>,
}

/// How many records a download may add to the spool.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SpoolAllowance {
    pub record_count: u64,
    /// The limit of the backlog, in records.
    window: u64,
}

/// Counts of records.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct SpoolCounts {
    /// Those in the spool, which depends on what decrypts.
    pub untried_count: u64,
    /// Those that were spooled, less the credits for decryption time.
    pub backlog_count: u64,
}

impl Entry for SpooledPage {
    const TABLE: &'static str = "spool";
    type Key = (Mailbox, LogId, u64);

    fn get_key(&self) -> Self::Key {
        (self.mailbox, self.log, self.start)
    }
}

impl Entry for SpoolCounts {
    const TABLE: &'static str = "spool counts";
    type Key = ();

    fn get_key(&self) {}
}

impl SpoolCounts {
    /// The second limit applies only after repeated kills, or on a device that decrypts more slowly
    /// than its credits assume.
    fn count_free_records(&self, window: u64) -> u64 {
        let backlog_limit = window.saturating_sub(self.backlog_count);
        backlog_limit.min((2 * window).saturating_sub(self.untried_count))
    }
}

impl Transaction<'_> {
    /// Takes `credit_count` off the backlog: the records that the caller will decrypt, or has had
    /// the time to, whatever they hold.
    pub(crate) fn get_spool_allowance(&self, credit_count: u64) -> StorageResult<SpoolAllowance> {
        let mut counts = self.get_spool_counts()?;
        if counts.backlog_count > 0 {
            counts.backlog_count = counts.backlog_count.saturating_sub(credit_count);
            self.put(&counts)?;
        }
        let spool_size = counts.untried_count * RECORD_SIZE as u64;
        let disk_size = self.get_available_size()?.saturating_add(spool_size);
        let window_size = (disk_size / DISK_SIZE_PER_WINDOW_SIZE).clamp(1, MAX_WINDOW_SIZE);
        // A power of two hides small changes of the free disk, such as new messages.
        let window = ((1 << window_size.ilog2()) / RECORD_SIZE as u64).max(MIN_WINDOW);
        Ok(SpoolAllowance { record_count: counts.count_free_records(window), window })
    }

    /// Stores the records of `page` that continue a cursor, and advances it. Others are repeats.
    /// Drops the page if concurrent downloads have used up `allowance`.
    pub(crate) fn spool_page(
        &self,
        mailbox: Mailbox,
        page: &VerifiedPage,
        allowance: SpoolAllowance,
    ) -> StorageResult<()> {
        let Some(mut subscription) = self.get::<Subscription>(&mailbox)? else { return Ok(()) };
        let (log, positions) = (page.get_head().get_log(), page.get_positions());
        let (start, mut counts) = (subscription.get_cursor(log.period), self.get_spool_counts()?);
        if log.period < subscription.first_open_period
            || !positions.contains(&start)
            || positions.end - start > counts.count_free_records(allowance.window)
        {
            return Ok(());
        }
        let records = page.get_records()[(start - positions.start) as usize..].to_vec();
        counts.untried_count += records.len() as u64;
        counts.backlog_count += records.len() as u64;
        subscription.cursors.insert(log.period, positions.end);
        self.put(&SpooledPage { mailbox, log, start, records })?;
        self.put(&counts)?;
        self.put(&subscription)
    }

    /// Removes a page that has been tried, and returns whether it was still in the spool.
    pub(crate) fn remove_spooled_page(&self, page: &SpooledPage) -> StorageResult<bool> {
        if !self.delete::<SpooledPage>(&page.get_key())? {
            return Ok(false);
        }
        let mut counts = self.get_spool_counts()?;
        counts.untried_count = counts.untried_count.saturating_sub(page.records.len() as u64);
        self.put(&counts).map(|()| true)
    }

    pub(crate) fn count_untried_records(&self) -> StorageResult<u64> {
        Ok(self.get_spool_counts()?.untried_count)
    }

    fn get_spool_counts(&self) -> StorageResult<SpoolCounts> {
        Ok(self.get(&())?.unwrap_or_default())
    }
}
