//! The one mailbox that the syncs of a profile without an address read, whether or not it has written.
//!
//! Its requests to one recipient name this mailbox for their replies. Two recipients who saw the same name
//! could link their sources, so a mailbox serves one recipient and is then replaced.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{Address, Network, Schedule, archive::is_archive, reply::MailboxPrefix};

use super::{LastExpiry, Mailbox, Subscription, random_start::guess_time_ms};
use crate::{
    Draft, OutboxEntry, Profile, ProfileError, ProfileErrorKind,
    profile::{Entry, Identity, OpenRequest, SentRequest, StorageResult, Transaction},
};

/// Says that a request which has been closed named the random mailbox.
#[derive(BorshSerialize, BorshDeserialize)]
struct RevealedMailbox;

impl Entry for RevealedMailbox {
    const TABLE: &'static str = "revealed_mailbox";
    type Key = ();

    fn get_key(&self) {}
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
        let prefix = match self.find_random_subscription()? {
            Some(it @ Subscription { mailbox: Mailbox::Random(prefix), .. })
                if self.has_position(&it)? =>
            {
                prefix
            }
            _ => return Ok(None),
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
        let requests = match self.find_mailbox_in_use()? {
            Some(mailbox) => self.list_requests_of(mailbox)?,
            None => Vec::from_iter(self.find_adoptable_request()?.map(|(request, _)| request)),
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
            return self.delete::<LastExpiry>(&()).map(drop);
        }
        let mailbox = std::iter::repeat_with(draw_mailbox).find(|it| *it != old.mailbox);
        let mailbox = mailbox.expect("the iterator is infinite");
        self.keep_last_expiry()?;
        self.put(&Subscription { mailbox, cursors: Default::default(), ..old })
    }

    /// Returns the periods that can hold a reply in the random `mailbox`.
    pub(super) fn find_reply_periods(
        &self,
        mailbox: Mailbox,
        schedule: &Schedule,
    ) -> StorageResult<Range<u32>> {
        let get_periods = |request: OpenRequest| {
            let start_ms = request.get_polling_start_ms();
            schedule.get_period(start_ms)..request.get_last_period(schedule).saturating_add(1)
        };
        let periods = self.list_requests_of(mailbox)?.into_iter().map(get_periods);
        let hull = periods.reduce(|hull, next| hull.start.min(next.start)..hull.end.max(next.end));
        Ok(hull.unwrap_or_default())
    }

    /// Returns the open requests whose replies arrive in `mailbox`.
    pub(super) fn list_requests_of(&self, mailbox: Mailbox) -> StorageResult<Vec<OpenRequest>> {
        let mut requests = self.list::<OpenRequest>()?;
        requests.retain(|request| request.mailbox == mailbox);
        Ok(requests)
    }

    pub(crate) fn find_random_subscription(&self) -> StorageResult<Option<Subscription>> {
        let mut subscriptions = self.list::<Subscription>()?.into_iter();
        Ok(subscriptions.find(|it| matches!(it.mailbox, Mailbox::Random(_))))
    }

    /// Returns the random mailbox if a request names it or may do so. Any other yields to an adoption.
    fn find_mailbox_in_use(&self) -> StorageResult<Option<Mailbox>> {
        let Some(subscription) = self.find_random_subscription()? else { return Ok(None) };
        let is_in_use = self.has_position(&subscription)?
            || !self.list_requests_of(subscription.mailbox)?.is_empty();
        Ok(is_in_use.then_some(subscription.mailbox))
    }

    fn open_random_mailbox(&self, network: &Network) -> StorageResult<()> {
        if !self.needs_random_mailbox()? {
            return Ok(());
        }
        self.store_network(network)?;
        // Without an origin, no copy of this file would be recognized.
        self.claim_queue()?;
        if let Some((request, subscription)) = self.find_adoptable_request()? {
            return self.adopt_mailbox(request, subscription);
        }
        let period = network.get_schedule().get_period(guess_time_ms());
        self.put(&Subscription::new(draw_mailbox(), if is_archive(period) { 0 } else { period }))
    }

    /// An adoption waits for an empty page queue, whose pages have the mailbox's earlier key.
    fn needs_random_mailbox(&self) -> StorageResult<bool> {
        if self.get::<Identity>(&())?.is_some() || self.find_mailbox_in_use()?.is_some() {
            return Ok(false);
        }
        Ok(match self.find_adoptable_request()? {
            Some(_) => self.count_untried_records()? == 0,
            None => self.find_random_subscription()?.is_none(),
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
        self.delete::<Subscription>(&old.mailbox)?;
        self.move_parts(old.mailbox, mailbox)?;
        self.put(&Subscription { mailbox, due_time_ms: None, ..old })?;
        self.put(&OpenRequest { mailbox, ..request })
    }
}

fn draw_mailbox() -> Mailbox {
    Mailbox::Random(MailboxPrefix::from_bits(rand::random()))
}
