//! The one mailbox that the syncs of a profile without an address read, whether or not it has written.
//!
//! Its requests to one recipient name this mailbox for their replies. Two recipients who saw the same name
//! could link their sources, so a mailbox serves one recipient and is then replaced.

use std::{
    ops::Range,
    time::{SystemTime, UNIX_EPOCH},
};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{Address, Network, Schedule, archive::is_archive, reply::MailboxPrefix};

use super::{Mailbox, Subscription, subscription::DownloadEnd};
use crate::{
    Draft, OutboxEntry, Profile, ProfileError, ProfileErrorKind,
    profile::{Entry, Identity, OpenRequest, SentRequest, StorageResult, Transaction},
};

/// A read without a cursor names the hour of the last check. Its exact time would link the two reads.
const START_TIME_STEP_MS: u64 = 3600 * 1000;

/// Says that a request which has been closed named the random mailbox.
#[derive(BorshSerialize, BorshDeserialize)]
struct RevealedMailbox;

impl Entry for RevealedMailbox {
    const TABLE: &'static str = "revealed_mailbox";
    type Key = ();

    fn get_key(&self) {}
}

impl Subscription {
    /// Returns whether this is a random mailbox that has never been checked. No request names it yet, and
    /// its `first_open_period` is only a guess.
    pub(super) fn is_unstarted(&self) -> bool {
        matches!(self.mailbox, Mailbox::Random(_)) && self.checked_time_ms.is_none()
    }

    /// Returns the time from which a random mailbox is read in a period without a cursor.
    pub(super) fn get_random_start_ms(&self, schedule: &Schedule) -> u64 {
        let time_ms = self.checked_time_ms.unwrap_or_else(|| guess_time_ms() + START_TIME_STEP_MS);
        (time_ms - time_ms % START_TIME_STEP_MS)
            .min(schedule.get_period_end_ms(self.first_open_period))
    }

    /// Returns whether the fresh download `end` counts as a check. The first download of a random mailbox
    /// reads one guessed period, so this corrects a wrong guess.
    pub(super) fn accept_guessed_period(&mut self, schedule: &Schedule, end: &DownloadEnd) -> bool {
        let period = schedule.get_period(end.get_time_ms());
        let has_read_period = end.logs.iter().any(|range| range.log.period == period);
        if self.is_unstarted() && !has_read_period {
            *self = Self::new(self.mailbox, period);
            return true;
        }
        has_read_period || !matches!(self.mailbox, Mailbox::Random(_))
    }
}

impl Profile {
    /// Gives a profile without an address its random mailbox. Writes only if that changes anything.
    pub(super) fn open_random_mailbox(&self, network: &Network) -> Result<(), ProfileError> {
        if !self.read(|transaction| transaction.needs_random_mailbox())? {
            return Ok(());
        }
        let open_mailbox = |transaction: &Transaction| transaction.open_random_mailbox(network);
        if self.list_mailboxes()?.is_empty() {
            return self.write(open_mailbox);
        }
        // No connection waits for the commit of a concurrent read, so a later sync tries again.
        match self.without_lock_wait().write(open_mailbox) {
            Err(ProfileError { kind: ProfileErrorKind::Locked, .. }) => Ok(()),
            result => result,
        }
    }
}

impl Transaction<'_> {
    /// Returns the mailbox that the anonymous request `draft` to `recipient` names for its replies, or
    /// `None` if it needs one of its own.
    pub(crate) fn select_reply_mailbox(
        &self,
        draft: &Draft,
        recipient: &Address,
    ) -> StorageResult<Option<MailboxPrefix>> {
        let subscription = self.find_random_subscription()?.filter(|it| !it.is_unstarted());
        let Some(Mailbox::Random(prefix)) = subscription.map(|it| it.mailbox) else {
            return Ok(None);
        };
        // A running send may have selected the mailbox, and has no request yet.
        for other in self.list::<Draft>()? {
            if other.recipient != draft.recipient && self.has_running_attempt(&other.id)? {
                return Ok(None);
            }
        }
        Ok(self.can_share_random_mailbox(recipient)?.then_some(prefix))
    }

    /// Returns whether the profile has no address, and no request to another than `recipient` names its
    /// random mailbox.
    pub(crate) fn can_share_random_mailbox(&self, recipient: &Address) -> StorageResult<bool> {
        let requests = match self.find_random_subscription()? {
            Some(subscription) if !subscription.is_unstarted() => {
                self.list_requests_of(subscription.mailbox)?
            }
            _ => Vec::from_iter(self.find_adoptable_request()?.map(|(request, _)| request)),
        };
        for request in requests {
            if self.get::<SentRequest>(&request.id)?.is_none_or(|it| it.address != *recipient) {
                return Ok(false);
            }
        }
        Ok(self.get::<Identity>(&())?.is_none())
    }

    /// Records that a request which named the random mailbox is closed, and may have reached its recipient.
    pub(crate) fn reveal_random_mailbox(&self) -> StorageResult<()> {
        self.put(&RevealedMailbox)?;
        self.release_random_mailbox()
    }

    /// If no open request names the random mailbox, ends it for a profile with an address, and replaces it
    /// if a recipient knows it.
    pub(crate) fn release_random_mailbox(&self) -> StorageResult<()> {
        let Some(old) = self.find_random_subscription()? else { return Ok(()) };
        let has_address = self.get::<Identity>(&())?.is_some();
        if !self.list_requests_of(old.mailbox)?.is_empty()
            || !(self.delete::<RevealedMailbox>(&())? || has_address)
        {
            return Ok(());
        }
        self.delete::<Subscription>(&old.mailbox)?;
        if has_address {
            return Ok(());
        }
        let mailbox = std::iter::repeat_with(draw_mailbox).find(|it| *it != old.mailbox);
        let mailbox = mailbox.expect("the iterator is infinite");
        self.put(&Subscription { mailbox, cursors: Default::default(), ..old })
    }

    /// Returns the periods that can hold a reply in the random `mailbox`.
    pub(super) fn find_reply_periods(
        &self,
        mailbox: Mailbox,
        schedule: &Schedule,
    ) -> StorageResult<Range<u32>> {
        let get_periods = |request: OpenRequest| {
            let start_ms = request.key.get_capability().get_polling_window().start;
            schedule.get_period(start_ms)..request.get_last_period(schedule).saturating_add(1)
        };
        let periods = self.list_requests_of(mailbox)?.into_iter().map(get_periods);
        let hull = periods.reduce(|hull, next| hull.start.min(next.start)..hull.end.max(next.end));
        Ok(hull.unwrap_or_default())
    }

    /// Returns the open requests whose replies arrive in `mailbox`.
    fn list_requests_of(&self, mailbox: Mailbox) -> StorageResult<Vec<OpenRequest>> {
        let mut requests = self.list::<OpenRequest>()?;
        requests.retain(|request| request.mailbox == mailbox);
        Ok(requests)
    }

    fn find_random_subscription(&self) -> StorageResult<Option<Subscription>> {
        let mut subscriptions = self.list::<Subscription>()?.into_iter();
        Ok(subscriptions.find(|it| matches!(it.mailbox, Mailbox::Random(_))))
    }

    fn open_random_mailbox(&self, network: &Network) -> StorageResult<()> {
        if !self.needs_random_mailbox()? {
            return Ok(());
        }
        self.store_network(network)?;
        if let Some((request, subscription)) = self.find_adoptable_request()? {
            return self.adopt_mailbox(request, subscription);
        }
        let period = network.get_schedule().get_period(guess_time_ms());
        self.put(&Subscription::new(draw_mailbox(), if is_archive(period) { 0 } else { period }))
    }

    /// An adoption waits for an empty page queue, whose pages have the mailbox's earlier key.
    fn needs_random_mailbox(&self) -> StorageResult<bool> {
        let subscription = self.find_random_subscription()?;
        if self.get::<Identity>(&())?.is_some()
            || subscription.as_ref().is_some_and(|it| !it.is_unstarted())
        {
            return Ok(false);
        }
        Ok(match self.find_adoptable_request()? {
            Some(_) => self.count_untried_records()? == 0,
            None => subscription.is_none(),
        })
    }

    /// Returns the latest request that this profile has sent with a mailbox of its own. A restored one
    /// does not count, since that would tell it from the decoys.
    fn find_adoptable_request(&self) -> StorageResult<Option<(OpenRequest, Subscription)>> {
        for request in self.list::<OpenRequest>()?.into_iter().rev() {
            if request.mailbox == Mailbox::Reply(request.id)
                && request.key.get_capability().get_named_mailbox().is_none()
                && self.get::<OutboxEntry>(&request.id)?.is_some()
                && let Some(subscription) = self.get(&request.mailbox)?
            {
                return Ok(Some((request, subscription)));
            }
        }
        Ok(None)
    }

    /// Makes the mailbox of `request` the random one, for a profile that has written before its first sync.
    fn adopt_mailbox(&self, request: OpenRequest, old: Subscription) -> StorageResult<()> {
        if let Some(unstarted) = self.find_random_subscription()? {
            self.delete::<Subscription>(&unstarted.mailbox)?;
        }
        let capability = request.key.get_capability();
        let mailbox = Mailbox::Random(MailboxPrefix::from_selector(&capability.select_mailbox()));
        // No reply precedes the polling window.
        let checked_time_ms = old.checked_time_ms.max(Some(capability.get_polling_window().start));
        self.delete::<Subscription>(&old.mailbox)?;
        self.move_parts(old.mailbox, mailbox)?;
        self.put(&Subscription { mailbox, checked_time_ms, due_time_ms: None, ..old })?;
        self.put(&OpenRequest { mailbox, ..request })
    }
}

/// With the device's time, a profile's first read is like any later one. A wrong clock changes only its size.
fn guess_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

fn draw_mailbox() -> Mailbox {
    Mailbox::Random(MailboxPrefix::from_bits(rand::random()))
}
