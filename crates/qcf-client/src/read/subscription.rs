//! The mailboxes that a profile reads, their cursors, and what a finished download changes.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{
    Digest, Schedule, VerifiedCheckpoint, archive::ARCHIVE_FLAG, reply::MailboxPrefix,
};

use super::{AgreedTime, desk::DORMANT_DUE_TIME_MS, schedule::MAX_DUE_DELAY};
use crate::{
    Profile, ProfileError, WarningCause,
    core::{Freshness, LogRange},
    profile::{Entry, Identity, OpenRequest, SnapshotRows, StorageResult, Transaction},
};

/// One of the mailboxes that a profile reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Mailbox {
    /// That of the registered address.
    Own,
    /// That of the replies to the anonymous request with this id.
    Reply(Digest),
    /// The notices of the registered address's earlier devices. The profile reads it after each
    /// registration, and when it has missed a period of its own mailbox.
    NoticeArchive,
    /// The desk mailbox of this period, in which the operators have listed the registered address. It
    /// takes the requests since then. From the next period on it is [`Self::Own`].
    Desk(u32),
    /// The one that a profile without an address reads from its first sync on. The replies to its requests
    /// to one recipient arrive there.
    Random(MailboxPrefix),
    /// That of the replies to several restored requests, which named one random mailbox. It is read like a
    /// single [`Self::Reply`], since a read for each would show that they are no decoys.
    Shared(MailboxPrefix),
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Subscription {
    pub mailbox: Mailbox,
    /// Every earlier period has been downloaded to its end, or has a warning.
    pub first_open_period: u32,
    /// The next position to download in each open period.
    pub cursors: BTreeMap<u32, u64>,
    /// The deletion of an earlier period raises no warning: its requests had outlived their
    /// promised retention before the address first registered.
    pub first_promised_period: u32,
    /// The agreed time at which the last check ends. `None` if the last download reached no fresh
    /// head, or a renewal or the start of a watch has followed it.
    pub due_time_ms: Option<u64>,
    /// Every record that was agreed until this time has been downloaded, or has a warning. So has
    /// every mixed record that expires before it.
    pub checked_time_ms: Option<u64>,
    /// Whether the last download ended before a fresh head.
    pub is_unfinished: bool,
}

/// What a download set out to read.
#[derive(Clone, Copy, Debug)]
pub(crate) struct DownloadScope {
    pub mailbox: Mailbox,
    /// The last period with an identity key, or the last that can hold a reply.
    pub last_period: u32,
    /// [`Subscription::due_time_ms`] when the download was planned.
    pub previous_due_time_ms: Option<u64>,
    /// The due time from the same watch's last check, whose commit may have followed the plan.
    pub pending_due_time_ms: Option<u64>,
    /// The time from the download's fresh checkpoint until the mailbox is due again.
    pub due_delay_ms: u64,
}

/// How far a download came, by a verified checkpoint.
#[derive(Clone, Debug)]
pub(crate) struct DownloadEnd {
    pub freshness: Freshness,
    pub checkpoint: VerifiedCheckpoint,
    pub logs: Vec<LogRange>,
}

impl Entry for Subscription {
    const TABLE: &'static str = "subscription";
    type Key = Mailbox;

    fn get_key(&self) -> Mailbox {
        self.mailbox
    }
}

impl DownloadEnd {
    pub fn get_time_ms(&self) -> u64 {
        self.checkpoint.get_header().time_ms
    }
}

impl Mailbox {
    /// Returns `None` unless this is the reply mailbox of one request.
    pub fn get_request_id(self) -> Option<Digest> {
        match self {
            Self::Own | Self::NoticeArchive | Self::Desk(_) | Self::Random(_) | Self::Shared(_) => {
                None
            }
            Self::Reply(id) => Some(id),
        }
    }

    /// Returns [`Self::Own`] for each mailbox that takes requests to the registered address, since they
    /// share their keys and warnings. Returns any other unchanged.
    pub(crate) fn to_canonical(self) -> Self {
        if matches!(self, Self::Desk(_)) { Self::Own } else { self }
    }
}

impl DownloadScope {
    /// Returns the due time that a check with a checkpoint of `time_ms` stores.
    pub fn get_due_time_ms(&self, time_ms: u64) -> u64 {
        time_ms.saturating_add(self.due_delay_ms)
    }
}

impl Subscription {
    pub fn new(mailbox: Mailbox, first_open_period: u32) -> Self {
        Self {
            mailbox,
            first_open_period,
            cursors: BTreeMap::new(),
            first_promised_period: first_open_period,
            due_time_ms: None,
            checked_time_ms: None,
            is_unfinished: false,
        }
    }

    /// Returns whether this is the notice archive or the desk mailbox, and needs no read.
    pub fn is_dormant(&self) -> bool {
        match self.mailbox {
            Mailbox::NoticeArchive => self.due_time_ms.is_some(),
            Mailbox::Desk(_) => self.due_time_ms == Some(DORMANT_DUE_TIME_MS),
            Mailbox::Own | Mailbox::Reply(_) | Mailbox::Random(_) | Mailbox::Shared(_) => false,
        }
    }

    pub fn get_cursor(&self, period: u32) -> u64 {
        self.cursors.get(&period).copied().unwrap_or_default()
    }

    /// Returns the agreed time from which a sync reads this mailbox, or `None` if a sync reads it
    /// whatever time it finds.
    pub fn get_sync_time_ms(&self, latest_time: AgreedTime) -> Option<u64> {
        // With shorter periods, the servers could delete a reply before its mailbox is due.
        let may_wait = u128::from(latest_time.schedule.period_ms) >= 2 * MAX_DUE_DELAY.as_millis();
        self.due_time_ms.filter(|due_time_ms| {
            self.mailbox.to_canonical() != Mailbox::Own
                && may_wait
                && *due_time_ms > latest_time.time_ms
        })
    }

    /// Returns the agreed time until which the servers keep every record that is not downloaded.
    pub fn get_deadline_ms(&self, latest_time: AgreedTime) -> u64 {
        // An archive is deleted with the period that its number names.
        let period = self.first_open_period.max(self.first_promised_period) & !ARCHIVE_FLAG;
        latest_time.get_deadline_ms(period)
    }

    fn close_periods_before(&mut self, period: u32) {
        self.first_open_period = self.first_open_period.max(period);
        self.cursors = self.cursors.split_off(&self.first_open_period);
    }

    fn has_stored(&self, range: &LogRange) -> bool {
        range.log.period < self.first_open_period
            || self.get_cursor(range.log.period) >= range.positions.end
    }

    /// Applies a download whose every record up to a fresh head is stored.
    fn record_check(&mut self, scope: &DownloadScope, schedule: &Schedule, end: &DownloadEnd) {
        let header = end.checkpoint.get_header();
        let delivery_time_ms = header.get_delivery_time_ms();
        let time_ms = delivery_time_ms.min(schedule.get_period_end_ms(scope.last_period));
        self.checked_time_ms = self.checked_time_ms.max(Some(time_ms));
        self.due_time_ms = Some(scope.get_due_time_ms(header.time_ms));
        self.is_unfinished = false;
        for periods in header.list_periods(schedule).windows(2) {
            let (period, next_period) = (periods[0], periods[1]);
            let is_finished = period == self.first_open_period
                && end.logs.iter().any(|range| range.log.period == period)
                && delivery_time_ms > schedule.get_closing_time_ms(period);
            // The periods between the two lay within an outage, and are empty.
            if is_finished || (period + 1..next_period).contains(&self.first_open_period) {
                self.close_periods_before(next_period);
            }
        }
    }

    /// A check that a concurrent call has made since `scope` was planned stays valid.
    fn record_failure(&mut self, scope: &DownloadScope) {
        if [None, scope.previous_due_time_ms, scope.pending_due_time_ms].contains(&self.due_time_ms)
        {
            (self.due_time_ms, self.is_unfinished) = (None, true);
        }
    }

    /// Returns whether every possible reply to `request` has been downloaded, or has a warning.
    fn has_passed_replies(&self, request: &OpenRequest, schedule: &Schedule) -> bool {
        self.checked_time_ms > Some(request.get_polling_end_ms())
            || self.first_open_period > request.get_last_period(schedule)
    }
}

impl OpenRequest {
    /// Returns the last period that can hold a reply.
    pub fn get_last_period(&self, schedule: &Schedule) -> u32 {
        schedule.get_period(self.get_polling_end_ms())
    }

    fn get_polling_end_ms(&self) -> u64 {
        self.key.get_capability().get_polling_window().end
    }
}

impl Profile {
    /// Returns the mailboxes that the profile reads: its own first, then the least recently
    /// checked.
    pub fn list_mailboxes(&self) -> Result<Vec<Mailbox>, ProfileError> {
        let subscriptions = self.read(|transaction| transaction.list_subscriptions())?;
        Ok(subscriptions.into_iter().map(|subscription| subscription.mailbox).collect())
    }
}

impl SnapshotRows {
    /// Like [`Transaction::list_subscriptions`].
    pub(super) fn list_subscriptions(&self) -> Vec<Subscription> {
        order_subscriptions(self.subscriptions.clone())
    }

    pub(super) fn get_subscription(&self, mailbox: Mailbox) -> Option<&Subscription> {
        self.subscriptions.iter().find(|subscription| subscription.mailbox == mailbox)
    }

    /// Like [`Transaction::get_polled_request`].
    pub(super) fn get_polled_request(&self, mailbox: Mailbox) -> Option<&OpenRequest> {
        match mailbox {
            Mailbox::Shared(_) => find_latest_request(self.requests.values(), mailbox),
            _ => self.requests.get(&mailbox.get_request_id()?),
        }
    }
}

/// Returns the one of `requests` whose replies arrive in `mailbox` for longest.
fn find_latest_request<'a>(
    requests: impl IntoIterator<Item = &'a OpenRequest>,
    mailbox: Mailbox,
) -> Option<&'a OpenRequest> {
    requests.into_iter().filter(|it| it.mailbox == mailbox).max_by_key(|it| it.get_polling_end_ms())
}

/// Omits the dormant ones.
fn order_subscriptions(mut subscriptions: Vec<Subscription>) -> Vec<Subscription> {
    subscriptions.retain(|subscription| !subscription.is_dormant());
    subscriptions.sort_by_key(|subscription| {
        (
            subscription.mailbox != Mailbox::Own,
            !matches!(subscription.mailbox, Mailbox::Random(_)),
            subscription.checked_time_ms,
        )
    });
    subscriptions
}

impl Transaction<'_> {
    /// Returns the subscriptions in the order of [`Profile::list_mailboxes`].
    pub(crate) fn list_subscriptions(&self) -> StorageResult<Vec<Subscription>> {
        Ok(order_subscriptions(self.list()?))
    }

    pub(crate) fn get_agreed_time(&self) -> StorageResult<Option<AgreedTime>> {
        self.get(&())
    }

    /// Returns the first period that the servers retained at the latest checkpoint, or 0 without one.
    pub(crate) fn get_first_retained_period(&self) -> StorageResult<u32> {
        let time = self.get_agreed_time()?;
        Ok(time.map_or(0, |time| time.get_first_period()))
    }

    /// Applies the time of a verified checkpoint. `skipped_period` carries the first retained period from one
    /// call of a transaction to the next, so that many downloads cost one pass over the mailboxes.
    pub(super) fn advance_time(
        &self,
        time: AgreedTime,
        skipped_period: &mut Option<u32>,
    ) -> StorageResult<()> {
        if self.get_agreed_time()?.is_none_or(|latest| latest.time_ms < time.time_ms) {
            self.put(&time)?;
        }
        let period = time.get_first_period();
        if *skipped_period < Some(period) {
            *skipped_period = Some(period);
            self.skip_deleted_periods(&time.schedule, period)?;
        }
        Ok(())
    }

    pub(super) fn mark_all_due(&self) -> StorageResult<()> {
        let mut subscriptions = self.list_subscriptions()?.into_iter();
        subscriptions.try_for_each(|it| self.put(&Subscription { due_time_ms: None, ..it }))
    }

    /// Skips the records before `position`, which were agreed before a reply could be or have been
    /// downloaded before.
    pub(crate) fn store_start(
        &self,
        mailbox: Mailbox,
        period: u32,
        position: u64,
    ) -> StorageResult<()> {
        let Some(mut subscription) = self.get::<Subscription>(&mailbox)? else { return Ok(()) };
        // A download that was planned before a request named the random mailbox may start after its reply.
        let has_random_cursor =
            matches!(mailbox, Mailbox::Random(_)) && subscription.cursors.contains_key(&period);
        if period != subscription.first_open_period || has_random_cursor {
            return Ok(());
        }
        let cursor = subscription.cursors.entry(period).or_default();
        *cursor = position.max(*cursor);
        self.put(&subscription)
    }

    /// Applies a download, after its pages and its time. `end` is `None` if no server showed a checkpoint.
    /// Returns whether the mailbox is now stored up to a fresh head.
    pub(crate) fn finish_download(
        &self,
        scope: &DownloadScope,
        schedule: &Schedule,
        end: Option<&DownloadEnd>,
    ) -> StorageResult<bool> {
        // The download of a mailbox that has become the random one has stored nothing.
        let is_moved =
            self.get_polled_request(scope.mailbox)?.is_some_and(|it| it.mailbox != scope.mailbox);
        let mut fresh_end = end.filter(|end| end.freshness == Freshness::Fresh && !is_moved);
        if let Some(mut subscription) = self.get::<Subscription>(&scope.mailbox)? {
            // A renewal during the download has added periods that it did not read.
            let is_renewed = scope.mailbox == Mailbox::Own
                && self.get::<Identity>(&())?.is_some_and(|it| it.last_period > scope.last_period);
            if let (Mailbox::Random(_), Some(end)) = (scope.mailbox, fresh_end) {
                let is_check = self.accept_random_download(&mut subscription, schedule, end)?;
                fresh_end = fresh_end.filter(|_| is_check);
            }
            fresh_end = fresh_end.filter(|end| {
                end.logs.iter().all(|range| subscription.has_stored(range))
                    && !(is_renewed && schedule.get_period(end.get_time_ms()) > scope.last_period)
            });
            match fresh_end {
                Some(end) => subscription.record_check(scope, schedule, end),
                None => subscription.record_failure(scope),
            }
            self.store_subscription(&subscription, schedule)?;
        }
        Ok(fresh_end.is_some())
    }

    /// Returns the requests whose possible replies have all been downloaded, or have a warning.
    pub(crate) fn list_finished_requests(&self) -> StorageResult<Vec<OpenRequest>> {
        let Some(AgreedTime { schedule, .. }) = self.get_agreed_time()? else {
            return Ok(Vec::new());
        };
        let mut finished_requests = Vec::new();
        for request in self.list::<OpenRequest>()? {
            let subscription = self.get::<Subscription>(&request.mailbox)?;
            let held_period = self.find_first_held_period(request.mailbox)?;
            let is_passed = |it: Subscription| {
                it.has_passed_replies(&request, &schedule) && !it.delays_replacement(&schedule)
            };
            if subscription.is_none_or(is_passed)
                && held_period.is_none_or(|it| it > request.get_last_period(&schedule))
            {
                finished_requests.push(request);
            }
        }
        Ok(finished_requests)
    }

    /// Erases the keys that can no longer decrypt anything new. The queue must be empty.
    pub(crate) fn erase_unneeded_keys(&self) -> StorageResult<()> {
        if let Some(time) = self.get_agreed_time()? {
            let first_retained_period = time.get_first_period();
            self.erase_keys_before(first_retained_period)?;
            self.erase_devices_before(first_retained_period)?;
            self.erase_scans_before(first_retained_period)?;
        }
        let requests = self.list_finished_requests()?;
        requests.iter().try_for_each(|request| self.close_request(&request.id))?;
        self.release_random_mailbox()?;
        self.get_agreed_time()?.map_or(Ok(()), |time| self.erase_expired_notes(time.time_ms))
    }

    /// Moves every mailbox to `first_retained_period` at least, and stores
    /// a warning for the earlier periods that it had not read to their end.
    fn skip_deleted_periods(
        &self,
        schedule: &Schedule,
        first_retained_period: u32,
    ) -> StorageResult<()> {
        for mut subscription in self.list::<Subscription>()? {
            if subscription.first_open_period >= first_retained_period {
                continue;
            }
            let start = subscription.first_open_period.max(subscription.first_promised_period);
            let end = match (self.get_polled_request(subscription.mailbox)?, subscription.mailbox) {
                (Some(request), _) => request.get_last_period(schedule).saturating_add(1),
                (None, Mailbox::Desk(_)) if subscription.is_dormant() => start,
                (None, Mailbox::Desk(period)) => period.saturating_add(1),
                (None, _) => u32::MAX,
            };
            let mut periods = start..end.min(first_retained_period);
            if let Mailbox::Random(_) = subscription.mailbox {
                let reply_periods = self.find_reply_periods(subscription.mailbox, schedule)?;
                periods =
                    periods.start.max(reply_periods.start)..periods.end.min(reply_periods.end);
            }
            self.add_warning(subscription.mailbox, WarningCause::Deleted, periods, schedule)?;
            if subscription.mailbox == Mailbox::Own
                && let Some(archive) = self.get::<Subscription>(&Mailbox::NoticeArchive)?
                && archive.checked_time_ms
                    <= Some(schedule.get_closing_time_ms(first_retained_period - 1))
            {
                self.put(&Subscription { due_time_ms: None, ..archive })?;
            }
            subscription.close_periods_before(first_retained_period);
            self.store_subscription(&subscription, schedule)?;
        }
        Ok(())
    }

    /// Ends the polling of a reply mailbox that can hold no further reply. The request's key stays
    /// until the page queue is empty.
    fn store_subscription(
        &self,
        subscription: &Subscription,
        schedule: &Schedule,
    ) -> StorageResult<()> {
        match self.get_polled_request(subscription.mailbox)? {
            Some(request) if subscription.has_passed_replies(&request, schedule) => {
                self.delete::<Subscription>(&subscription.mailbox).map(drop)
            }
            _ => self.put(subscription),
        }
    }

    /// Returns the anonymous request whose replies arrive in `mailbox`, or the latest of a shared one.
    pub(crate) fn get_polled_request(
        &self,
        mailbox: Mailbox,
    ) -> StorageResult<Option<OpenRequest>> {
        match mailbox {
            Mailbox::Shared(_) => Ok(find_latest_request(&self.list()?, mailbox).cloned()),
            _ => mailbox.get_request_id().map_or(Ok(None), |id| self.get(&id)),
        }
    }
}
