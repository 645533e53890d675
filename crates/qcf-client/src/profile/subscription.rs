//! The mailboxes that a profile reads, their cursors, and the pages that await decryption.
//!
//! A cursor advances when its page is stored, not when it is decrypted. Decryption takes longer for
//! a record that matches, so a cursor that waited for it would show the servers, after an
//! interrupted fetch, how many records matched.

use std::{collections::BTreeMap, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{Digest, LogId, Record, Schedule, VerifiedPage};

use super::{Entry, OpenRequest, Profile, ProfileError, StorageResult, Transaction};
use crate::core::{Fetched, Freshness};

/// One of the mailboxes that a profile reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Mailbox {
    /// That of the registered address.
    Own,
    /// That of the replies to the anonymous request with this id.
    Reply(Digest),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Subscription {
    pub mailbox: Mailbox,
    /// Every earlier period has been read to its end, or has been reported as missed.
    pub first_open_period: u32,
    /// The next position to download in each open period.
    pub cursors: BTreeMap<u32, u64>,
    /// Orders the mailboxes by their last fetch, without a clock. 0 before the first.
    pub poll_number: u64,
}

/// Verified records that have not been trial-decrypted yet.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SpooledPage {
    pub mailbox: Mailbox,
    pub log: LogId,
    pub start: u64,
    pub records: Vec<Record>,
}

impl Entry for Subscription {
    const TABLE: &'static str = "subscription";
    type Key = Mailbox;

    fn get_key(&self) -> Mailbox {
        self.mailbox
    }
}

impl Entry for SpooledPage {
    const TABLE: &'static str = "spool";
    type Key = (Mailbox, LogId, u64);

    fn get_key(&self) -> Self::Key {
        (self.mailbox, self.log, self.start)
    }
}

impl Subscription {
    pub fn new(mailbox: Mailbox, first_open_period: u32) -> Self {
        Self { mailbox, first_open_period, cursors: BTreeMap::new(), poll_number: 0 }
    }
}

impl Profile {
    /// Returns the mailboxes that the profile reads: its own first, then the one polled longest
    /// ago.
    pub fn list_mailboxes(&self) -> Result<Vec<Mailbox>, ProfileError> {
        let subscriptions = self.read(|transaction| transaction.list_subscriptions())?;
        Ok(subscriptions.into_iter().map(|subscription| subscription.mailbox).collect())
    }

    /// Returns whether downloaded records await trial decryption, so that the inbox may lack
    /// messages.
    pub fn has_undecrypted_records(&self) -> Result<bool, ProfileError> {
        self.read(|transaction| Ok(transaction.count::<SpooledPage>()? > 0))
    }
}

impl Transaction<'_> {
    /// Returns the subscriptions in the order of [`Profile::list_mailboxes`].
    pub(crate) fn list_subscriptions(&self) -> StorageResult<Vec<Subscription>> {
        let mut subscriptions = self.list::<Subscription>()?;
        subscriptions.sort_by_key(|subscription| {
            (subscription.mailbox != Mailbox::Own, subscription.poll_number)
        });
        Ok(subscriptions)
    }

    /// Sets the first cursor of a period, unless a concurrent fetch has, and returns the cursor.
    pub(crate) fn initialize_cursor(
        &self,
        mailbox: Mailbox,
        period: u32,
        position: u64,
    ) -> StorageResult<u64> {
        let Some(mut subscription) = self.get::<Subscription>(&mailbox)? else {
            return Ok(position);
        };
        let cursor = *subscription.cursors.entry(period).or_insert(position);
        self.put(&subscription).map(|()| cursor)
    }

    /// Stores the records of `pages` that continue a cursor, and advances it. Others are repeats.
    pub(crate) fn spool_pages(
        &self,
        mailbox: Mailbox,
        pages: &[VerifiedPage],
    ) -> StorageResult<()> {
        let Some(mut subscription) = self.get::<Subscription>(&mailbox)? else { return Ok(()) };
        let mut has_advanced = false;
        for page in pages {
            let (log, positions) = (page.get_head().get_log(), page.get_positions());
            let start = subscription.cursors.get(&log.period).copied().unwrap_or_default();
            if log.period >= subscription.first_open_period && positions.contains(&start) {
                let records = page.get_records()[(start - positions.start) as usize..].to_vec();
                self.put(&SpooledPage { mailbox, log, start, records })?;
                subscription.cursors.insert(log.period, positions.end);
                has_advanced = true;
            }
        }
        if has_advanced { self.put(&subscription) } else { Ok(()) }
    }

    /// Closes the periods that can no longer grow, once every page of `fetched` is spooled. Returns
    /// those that the servers deleted before they were read to their end.
    pub(crate) fn finish_download(
        &self,
        mailbox: Mailbox,
        schedule: &Schedule,
        fetched: &Fetched,
    ) -> StorageResult<Range<u32>> {
        let Some(mut subscription) = self.get::<Subscription>(&mailbox)? else { return Ok(0..0) };
        let time_ms = fetched.snapshot.get_time_ms();
        let previous = subscription.first_open_period;
        let missed_periods =
            previous..previous.max(*schedule.get_retained_periods(time_ms).start());
        subscription.first_open_period = missed_periods.end;

        if fetched.freshness == Freshness::Fresh {
            if let Mailbox::Reply(id) = mailbox
                && self
                    .get::<OpenRequest>(&id)?
                    .is_none_or(|request| request.is_polling_finished(time_ms))
            {
                return self.delete::<Subscription>(&mailbox).map(|_| missed_periods);
            }
            for period in fetched.logs.iter().map(|range| range.log.period) {
                if period == subscription.first_open_period
                    && time_ms > schedule.get_closing_time_ms(period)
                {
                    subscription.first_open_period += 1;
                }
            }
        }
        if subscription.first_open_period != previous {
            subscription.cursors = subscription.cursors.split_off(&subscription.first_open_period);
            self.put(&subscription)?;
        }
        Ok(missed_periods)
    }

    /// Erases the keys that can no longer decrypt anything new after `fetched`, a fetch of
    /// `mailbox`. The spool must be empty.
    pub(crate) fn erase_unneeded_keys(
        &self,
        mailbox: Mailbox,
        schedule: &Schedule,
        fetched: &Fetched,
    ) -> StorageResult<()> {
        let time_ms = fetched.snapshot.get_time_ms();
        self.erase_keys_before(*schedule.get_retained_periods(time_ms).start())?;
        for request in self.list::<OpenRequest>()? {
            let is_read = match request.mailbox {
                Mailbox::Own => mailbox == Mailbox::Own && fetched.freshness == Freshness::Fresh,
                Mailbox::Reply(_) => self.get::<Subscription>(&request.mailbox)?.is_none(),
            };
            if is_read && request.is_polling_finished(time_ms) {
                self.close_request(&request.id)?;
            }
        }
        Ok(())
    }
}

impl OpenRequest {
    fn is_polling_finished(&self, time_ms: u64) -> bool {
        time_ms > self.key.get_ticket().get_polling_window().end
    }
}
