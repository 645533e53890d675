//! Which mailbox a fetch reads, and which mailboxes count as checked.
//!
//! A fetch reads one mailbox, so a profile with several becomes complete in a *round* of fetches:
//! the own mailbox, each reply mailbox, and the own mailbox again. The last fetch of a round thus
//! holds every request that was saved before it began. The next fetch starts a new round.
//!
//! The rotation depends on downloads and agreed time alone, never on what decrypts.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::Schedule;

use super::{Entry, Mailbox, StorageResult, Subscription, Transaction};

/// A check that is older than this, by the latest agreed time, no longer counts. It lets a round
/// have 60 fetches of 30 s.
const MAX_CHECK_AGE_MS: u64 = 30 * 60 * 1000;
/// The own mailbox goes before the reply mailboxes once its check is older than this, so that an
/// app which fetches at each wake-up reads it every other time.
const MAX_OWN_CHECK_DELAY_MS: u64 = 5 * 60 * 1000;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Rotation {
    /// 0 before the first round.
    pub round: u64,
    /// Whether the next fetch continues `round`.
    is_round_open: bool,
    /// Whether a fetch has turned to a reply mailbox since the own mailbox was last checked.
    is_own_due: bool,
    /// Whether the last fetch that named no mailbox read the own one.
    was_own_selected: bool,
    pub latest_time: Option<AgreedTime>,
}

/// The time of a verified checkpoint, with the schedule that offline calls need to interpret it.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct AgreedTime {
    pub schedule: Schedule,
    pub time_ms: u64,
}

/// Who chooses the mailbox of a download.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Selection {
    /// The rotation, for a fetch.
    Next,
    /// The caller of a fetch.
    Named(Mailbox),
    /// The schedule of a watch, which polls all mailboxes and so needs no rounds of its own.
    Scheduled(Mailbox),
}

impl Entry for Rotation {
    const TABLE: &'static str = "rotation";
    type Key = ();

    fn get_key(&self) {}
}

impl Rotation {
    pub fn is_checked(&self, subscription: &Subscription) -> bool {
        self.has_recent_check(subscription, MAX_CHECK_AGE_MS)
            && !(subscription.mailbox == Mailbox::Own && self.is_own_due)
    }

    fn has_recent_check(&self, subscription: &Subscription, max_age_ms: u64) -> bool {
        let latest_time_ms = self.latest_time.map_or(0, |time| time.time_ms);
        subscription.last_check.is_some_and(|check| {
            check.round >= self.round && latest_time_ms.saturating_sub(check.time_ms) <= max_age_ms
        })
    }

    /// `subscriptions` are in the order of [`Transaction::list_subscriptions`].
    fn select_next<'a>(&self, subscriptions: &'a [Subscription]) -> Option<&'a Subscription> {
        let first = subscriptions.first()?;
        let unchecked_reply =
            subscriptions.iter().find(|it| it.mailbox != Mailbox::Own && !self.is_checked(it));
        let Some(reply) = unchecked_reply else { return Some(first) };
        // Neither kind of mailbox can starve the other, even if its downloads never finish.
        let is_own_next = first.mailbox == Mailbox::Own
            && !self.was_own_selected
            && (reply.is_unfinished || !self.has_recent_check(first, MAX_OWN_CHECK_DELAY_MS));
        Some(if is_own_next { first } else { reply })
    }

    fn start_round(&mut self) {
        self.round += 1;
        self.was_own_selected = false;
    }
}

impl Transaction<'_> {
    /// Returns the subscription that a download reads, with its round, and moves it to the end of
    /// the rotation. Returns `None` if the profile has no such mailbox.
    pub(crate) fn select_subscription(
        &self,
        selection: Selection,
    ) -> StorageResult<Option<(Subscription, u64)>> {
        let (mut rotation, subscriptions) = (self.get_rotation()?, self.list_subscriptions()?);
        let is_fetch = !matches!(selection, Selection::Scheduled(_));
        if is_fetch && !std::mem::replace(&mut rotation.is_round_open, true) {
            rotation.start_round();
        }
        let selected = match selection {
            Selection::Next => rotation.select_next(&subscriptions),
            Selection::Named(mailbox) | Selection::Scheduled(mailbox) => {
                subscriptions.iter().find(|subscription| subscription.mailbox == mailbox)
            }
        };
        let Some(mut subscription) = selected.cloned() else { return Ok(None) };

        let is_own = subscription.mailbox == Mailbox::Own;
        if !is_own {
            let last_poll_number = subscriptions.iter().map(|it| it.poll_number).max();
            subscription.poll_number = last_poll_number.unwrap_or_default() + 1;
            self.put(&subscription)?;
        }
        if let Selection::Next = selection {
            rotation.was_own_selected = is_own;
        }
        if is_fetch {
            rotation.is_own_due |= !is_own;
            self.put(&rotation)?;
        }
        Ok(Some((subscription, rotation.round)))
    }

    /// Makes every mailbox unchecked, as a watch does when it starts.
    pub(crate) fn restart_rotation(&self) -> StorageResult<()> {
        let mut rotation = self.get_rotation()?;
        rotation.start_round();
        self.put(&Rotation { is_round_open: false, ..rotation })
    }

    /// Closes the round if every mailbox is checked after a download that `selection` chose.
    pub(super) fn advance_round(
        &self,
        selection: Selection,
        is_own_checked: bool,
    ) -> StorageResult<()> {
        let mut rotation = self.get_rotation()?;
        rotation.is_own_due &= !is_own_checked;
        // A watch leaves the round open, or a fetch beside it would never be the last of a round.
        if !matches!(selection, Selection::Scheduled(_)) {
            let subscriptions = self.list::<Subscription>()?;
            rotation.is_round_open &= !subscriptions.iter().all(|it| rotation.is_checked(it));
        }
        self.put(&rotation)
    }

    pub(super) fn record_agreed_time(&self, time: AgreedTime) -> StorageResult<()> {
        let rotation = self.get_rotation()?;
        if rotation.latest_time.is_some_and(|latest| latest.time_ms >= time.time_ms) {
            return Ok(());
        }
        self.put(&Rotation { latest_time: Some(time), ..rotation })
    }

    pub(crate) fn get_agreed_time(&self) -> StorageResult<Option<AgreedTime>> {
        Ok(self.get_rotation()?.latest_time)
    }

    pub(super) fn get_rotation(&self) -> StorageResult<Rotation> {
        Ok(self.get(&())?.unwrap_or_default())
    }
}
