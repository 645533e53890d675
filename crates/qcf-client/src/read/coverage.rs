//! What a profile has read, what it could not read, and why. Only this file labels a profile or a
//! call fresh.

use std::{cmp::Ordering, collections::BTreeSet, time::Duration};

use super::{AgreedTime, Mailbox, Subscription, plan::Selection};
use crate::{
    Freshness, Profile, ProfileError, Warning,
    profile::{Identity, StorageResult, Transaction},
};

/// What a profile has read, what it could not read, and why. Show it beside the inbox.
///
/// It is derived from rows that change in the same transaction as the cursors, so it is the same in
/// every process and after any kill.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Completeness {
    /// In the order of [`Profile::list_mailboxes`].
    pub mailboxes: Vec<MailboxStatus>,
    /// The downloaded records that await trial decryption. The next fetch tries them.
    pub untried_record_count: u64,
    /// Present for a registered profile, from its first fetch on.
    pub key_status: Option<KeyStatus>,
    /// Whether `key_status` is [`KeyStatus::Revoked`] by a revoking registration of this profile itself,
    /// which is running or has stopped before it had the new keys.
    pub is_revoked_by_this_profile: bool,
    /// The records that can never be tried, oldest first, until [`Profile::dismiss_warnings`].
    pub warnings: Vec<Warning>,
    /// The agreed time of the profile's latest checkpoint, in Unix milliseconds.
    pub latest_time_ms: Option<u64>,
    /// The agreed time at which a pending receipt is next to be collected.
    pub next_collection_ms: Option<u64>,
    /// Present only in the report of a sync that a relay has deferred: [`Self::latest_time_ms`] plus
    /// the delay after which to sync again.
    pub deferred_until_ms: Option<u64>,
}

/// How far one mailbox has been downloaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct MailboxStatus {
    pub mailbox: Mailbox,
    pub state: MailboxState,
    /// The agreed time, in Unix milliseconds, up to which it has been downloaded.
    pub checked_time_ms: Option<u64>,
    /// The agreed time at which a checked mailbox becomes due.
    pub due_time_ms: Option<u64>,
    /// The agreed time by which it must be checked again, or the servers may delete unread records.
    /// Present from the profile's first checkpoint on.
    pub deadline_ms: Option<u64>,
}

/// Whether a mailbox counts as checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum MailboxState {
    /// Its last download reached a fresh head, and it was not due at the profile's latest
    /// checkpoint.
    Checked,
    /// Unchecked: it awaits its fetch.
    Due,
    /// Unchecked: its last download found no fresh head, or ended before it.
    Unfinished,
}

/// Whether the user must register again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyStatus {
    Valid,
    /// The current period is the last with a key. It ends at this agreed time, in Unix
    /// milliseconds.
    Expiring {
        end_ms: u64,
    },
    /// New requests cannot be read.
    Expired,
    /// A registration that began at this agreed time has revoked the keys of this device. Nothing
    /// sent to the address is read until this device registers again.
    Revoked {
        time_ms: u64,
    },
}

impl KeyStatus {
    /// Returns whether no fetch is fresh until the user registers again.
    pub fn needs_registration(self) -> bool {
        matches!(self, Self::Expired | Self::Revoked { .. })
    }
}

impl Completeness {
    /// Returns whether the inbox has received every message up to [`Self::get_checked_time_ms`],
    /// apart from the periods of dismissed warnings.
    pub fn is_complete(&self) -> bool {
        self.get_freshness() == Freshness::Fresh && self.warnings.is_empty()
    }

    /// Returns fresh if no further fetch or renewal is needed. Neither can cure a warning.
    pub fn get_freshness(&self) -> Freshness {
        self.decide_freshness(Selection::All, true)
    }

    /// Labels a call that read `selection`. `are_downloads_fresh` says whether each of its mailboxes
    /// was stored up to a head that is newer than the call.
    pub(super) fn decide_freshness(
        &self,
        selection: Selection,
        are_downloads_fresh: bool,
    ) -> Freshness {
        let needs_keys = !matches!(
            selection,
            Selection::One(Mailbox::Reply(_) | Mailbox::Random(_) | Mailbox::Shared(_))
        );
        // A concurrent send, a renewal or a listing can add to what the call had planned.
        let is_missing = |status: &MailboxStatus| {
            status.state != MailboxState::Checked
                && matches!(
                    (selection, status.mailbox),
                    (Selection::All, _) | (Selection::Due, Mailbox::Desk(_))
                )
        };
        let is_fresh = are_downloads_fresh
            && !self.mailboxes.iter().any(is_missing)
            && self.untried_record_count == 0
            && !(needs_keys && self.key_status.is_some_and(KeyStatus::needs_registration));
        if is_fresh { Freshness::Fresh } else { Freshness::Stale }
    }

    /// Treats a check as due once it is `max_age` older than the latest checkpoint. It is for a
    /// live view beside a watch, whose checks must be more recent than those of a sync.
    pub fn expire_checks(&mut self, max_age: Duration) {
        let max_age_ms = max_age.as_millis().try_into().unwrap_or(u64::MAX);
        let min_time_ms = self.latest_time_ms.map(|time_ms| time_ms.saturating_sub(max_age_ms));
        for status in &mut self.mailboxes {
            if status.state == MailboxState::Checked && status.checked_time_ms < min_time_ms {
                (status.state, status.due_time_ms) = (MailboxState::Due, None);
            }
        }
    }

    /// Returns the agreed time at which the next mailbox or receipt is due: [`Self::latest_time_ms`]
    /// if a mailbox is unchecked, and `None` without a mailbox or a checkpoint.
    /// [`Self::deferred_until_ms`] replaces it.
    pub fn get_next_sync_ms(&self) -> Option<u64> {
        let get_time_ms = |status: &MailboxStatus| status.due_time_ms.or(self.latest_time_ms);
        let times_ms = self.mailboxes.iter().filter_map(get_time_ms).chain(self.next_collection_ms);
        self.deferred_until_ms.or(times_ms.min())
    }

    /// Returns the earliest [`MailboxStatus::deadline_ms`].
    pub fn get_deadline_ms(&self) -> Option<u64> {
        self.mailboxes.iter().filter_map(|status| status.deadline_ms).min()
    }

    pub fn count_unchecked_mailboxes(&self) -> usize {
        self.mailboxes.iter().filter(|status| status.state != MailboxState::Checked).count()
    }

    /// Returns the agreed time up to which every mailbox has been downloaded, or `None` if one
    /// never has been or the profile has none.
    pub fn get_checked_time_ms(&self) -> Option<u64> {
        self.mailboxes.iter().map(|status| status.checked_time_ms).min().flatten()
    }

    /// Returns the periods of all warnings in ascending order.
    pub fn list_missed_periods(&self) -> Vec<u32> {
        let periods = self.warnings.iter().flat_map(|warning| warning.periods.clone());
        periods.collect::<BTreeSet<_>>().into_iter().collect()
    }
}

impl Profile {
    /// Call it before listing the inbox, which then holds at least what the result describes.
    pub fn get_completeness(&self) -> Result<Completeness, ProfileError> {
        self.read(|transaction| transaction.get_completeness())
    }

    /// Returns whether downloaded records await trial decryption, so that the inbox may lack
    /// messages.
    pub fn has_undecrypted_records(&self) -> Result<bool, ProfileError> {
        self.read(|transaction| Ok(transaction.count_untried_records()? > 0))
    }
}

impl Transaction<'_> {
    pub(crate) fn get_completeness(&self) -> StorageResult<Completeness> {
        let (latest_time, subscriptions) = (self.get_agreed_time()?, self.list_subscriptions()?);
        let (start_inputs, mut mailboxes) = (self.load_start_inputs(None)?, Vec::new());
        for stored in subscriptions {
            let mut subscription = start_inputs.derive_start(stored);
            // A held record needs a registration before the servers delete its period.
            if let Some(period) = self.find_first_held_period(subscription.mailbox)? {
                subscription.first_open_period = period.min(subscription.first_open_period);
            }
            mailboxes.push(get_mailbox_status(&subscription, latest_time));
        }
        let mut warnings = self.list::<Warning>()?;
        warnings.sort_by_key(|warning| (warning.periods.start, warning.mailbox));
        let last_key_period = self.get::<Identity>(&())?.map(|identity| identity.last_period);
        let revocation = self.find_own_revocation()?;
        let revoked =
            revocation.map(|it| KeyStatus::Revoked { time_ms: u64::from(it.time_s) * 1000 });
        Ok(Completeness {
            mailboxes,
            untried_record_count: self.count_untried_records()?,
            key_status: revoked.or(last_key_period
                .zip(latest_time)
                .map(|(last_period, time)| get_key_status(last_period, time))),
            is_revoked_by_this_profile: revocation
                .map_or(Ok(false), |it| self.is_own_generation(it))?,
            warnings,
            latest_time_ms: latest_time.map(|time| time.time_ms),
            deferred_until_ms: None,
            next_collection_ms: self
                .get_next_collection_ms(latest_time.map_or(0, |time| time.time_ms))?,
        })
    }
}

fn get_mailbox_status(subscription: &Subscription, time: Option<AgreedTime>) -> MailboxStatus {
    let latest_time_ms = time.map_or(0, |time| time.time_ms);
    let due_time_ms = subscription.due_time_ms.filter(|due_time_ms| *due_time_ms > latest_time_ms);
    let state = match (due_time_ms, subscription.is_unfinished) {
        (Some(_), _) => MailboxState::Checked,
        (None, false) => MailboxState::Due,
        (None, true) => MailboxState::Unfinished,
    };
    MailboxStatus {
        mailbox: subscription.mailbox,
        state,
        checked_time_ms: subscription.checked_time_ms,
        due_time_ms,
        deadline_ms: time.map(|time| subscription.get_deadline_ms(time)),
    }
}

fn get_key_status(last_period: u32, AgreedTime { schedule, time_ms, .. }: AgreedTime) -> KeyStatus {
    match schedule.get_period(time_ms).cmp(&last_period) {
        Ordering::Less => KeyStatus::Valid,
        Ordering::Equal => KeyStatus::Expiring { end_ms: schedule.get_period_end_ms(last_period) },
        Ordering::Greater => KeyStatus::Expired,
    }
}
