//! Where a random mailbox is read while it has no cursor.
//!
//! Only a profile that has written replaces its mailbox, so the first read of the new one must be as large
//! as a read from a cursor. It therefore starts at a time that can skip records. That loses no reply, since
//! a request names the mailbox only once that read has left a cursor.

use std::time::{SystemTime, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{Network, Schedule, constants::SLOT_LIFETIME_MS};

use super::{
    Mailbox, QueuedPage, Subscription, schedule::MAX_DUE_DELAY, subscription::DownloadEnd,
};
use crate::profile::{Entry, OpenRequest, SnapshotRows, StorageResult, Transaction};

/// A read names the hour or the slot of the last check. Its exact time would link the two reads.
const START_TIME_STEP_MS: u64 = 3600 * 1000;
/// In a shorter period most checks are within a slot's lifetime of its start or its end.
const MIN_DELAYING_PERIOD_MS: u64 = 8 * SLOT_LIFETIME_MS;

/// The expiry, in Unix seconds, of the record before the latest cursor of the random mailbox. Cover gives
/// every mailbox records of each batch, so it also tells where a cursor in any other mailbox would be.
/// Without this row, a read without a cursor starts early enough for any reply, with a request or without.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct LastExpiry(u32);

impl Entry for LastExpiry {
    const TABLE: &'static str = "last_expiry";
    type Key = ();

    fn get_key(&self) {}
}

impl Subscription {
    /// Returns whether this is a random mailbox that has never been checked. Unless it is adopted, its
    /// `first_open_period` is only a guess.
    pub(super) fn is_unstarted(&self) -> bool {
        matches!(self.mailbox, Mailbox::Random(_)) && self.checked_time_ms.is_none()
    }

    /// Returns whether this is a random mailbox whose last check was at the end of a period. No time stands
    /// for its cursors: the slots of the last hour share one expiry, and afterwards two periods are open.
    pub(super) fn delays_replacement(&self, schedule: &Schedule) -> bool {
        let end_ms = schedule.get_period_end_ms(self.first_open_period);
        matches!(self.mailbox, Mailbox::Random(_))
            && schedule.period_ms >= MIN_DELAYING_PERIOD_MS
            && self.checked_time_ms >= Some(end_ms.saturating_sub(SLOT_LIFETIME_MS))
    }
}

impl SnapshotRows {
    /// Returns the time from which the random mailbox of `subscription` is read if its first period has
    /// no cursor.
    pub(super) fn get_random_start_ms(
        &self,
        subscription: &Subscription,
        network: &Network,
    ) -> u64 {
        let requests = self.list_requests_of(subscription.mailbox);
        let polling_start_ms = requests.map(OpenRequest::get_polling_start_ms).min();
        let time_ms = match (subscription.checked_time_ms, polling_start_ms) {
            (Some(checked_time_ms), None) if let Some(expiry) = self.last_expiry => {
                return self.estimate_cursor_time_ms(checked_time_ms, expiry, network);
            }
            (Some(time_ms), _) | (None, Some(time_ms)) => time_ms,
            (None, None) => guess_time_ms() + START_TIME_STEP_MS,
        };
        let period_end_ms =
            network.get_schedule().get_period_end_ms(subscription.first_open_period);
        (time_ms - time_ms % START_TIME_STEP_MS).min(period_end_ms)
    }

    /// Returns whether, by the device's clock, the servers may delete a reply within a day from an adopted
    /// mailbox that has never been checked.
    pub(super) fn has_urgent_first_read(&self, schedule: &Schedule) -> bool {
        let time_ms = guess_time_ms() + MAX_DUE_DELAY.as_millis() as u64;
        self.subscriptions.iter().filter(|it| it.is_unstarted()).any(|it| {
            self.list_requests_of(it.mailbox).next().is_some()
                && time_ms >= schedule.get_period_end_ms(it.first_open_period.saturating_add(1))
        })
    }

    /// Returns the open requests whose replies arrive in `mailbox`.
    pub(super) fn list_requests_of(&self, mailbox: Mailbox) -> impl Iterator<Item = &OpenRequest> {
        self.requests.values().filter(move |request| request.mailbox == mailbox)
    }

    /// Returns the time at which exactly the batches before the last download have expired.
    fn estimate_cursor_time_ms(
        &self,
        checked_time_ms: u64,
        LastExpiry(expiry_s): LastExpiry,
        network: &Network,
    ) -> u64 {
        let get_slot_start_ms =
            |time_ms| network.get_work_terms_at(time_ms).map_or(0, |terms| terms.start_ms);
        let latest_time_ms = self.agreed_time.map_or(checked_time_ms, |time| time.time_ms);
        // A notice has the expiry of a slot that has not ended.
        let max_expiry_ms = get_slot_start_ms(latest_time_ms) + SLOT_LIFETIME_MS;
        (u64::from(expiry_s) * 1000).max(get_slot_start_ms(checked_time_ms)).min(max_expiry_ms) + 1
    }
}

impl Transaction<'_> {
    /// Returns whether the profile will download every record that the random mailbox of `subscription` gets
    /// from now on.
    pub(super) fn has_position(&self, subscription: &Subscription) -> StorageResult<bool> {
        Ok(subscription.checked_time_ms.is_some()
            && (!subscription.cursors.is_empty() || self.get::<LastExpiry>(&())?.is_none()))
    }

    /// Makes the first read of a replaced mailbox start where a cursor would be.
    pub(super) fn keep_last_expiry(&self) -> StorageResult<()> {
        self.put(&self.get(&())?.unwrap_or(LastExpiry(u32::MAX)))
    }

    /// Returns whether the fresh download `end` of a random mailbox counts as a check. It corrects a first
    /// period that was a wrong guess, or that of an adopted request whose last slot lies ahead.
    pub(super) fn accept_random_download(
        &self,
        subscription: &mut Subscription,
        schedule: &Schedule,
        end: &DownloadEnd,
    ) -> StorageResult<bool> {
        let period = schedule.get_period(end.get_time_ms());
        if end.logs.iter().any(|range| range.log.period == period) {
            // An empty log has no page that would store its cursor.
            if period >= subscription.first_open_period {
                subscription.cursors.entry(period).or_default();
            }
            return Ok(true);
        }
        if subscription.is_unstarted() && self.list_requests_of(subscription.mailbox)?.is_empty() {
            *subscription = Subscription::new(subscription.mailbox, period);
        } else if period < subscription.first_promised_period {
            (subscription.first_open_period, subscription.first_promised_period) = (period, period);
        } else {
            return Ok(false);
        }
        self.delete::<LastExpiry>(&()).map(|_| true)
    }

    /// Records that the cursor of the mailbox of `page` has moved to its end.
    pub(super) fn store_last_expiry(&self, page: &QueuedPage) -> StorageResult<()> {
        match (page.mailbox, page.records.last()) {
            (Mailbox::Random(_), Some(record)) => self.put(&LastExpiry(record.get_expiry_s())),
            _ => Ok(()),
        }
    }
}

/// With the device's time, a profile's first read is like any later one. A wrong clock changes only its size.
pub(super) fn guess_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
