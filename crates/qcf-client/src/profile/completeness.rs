//! What a profile has read, what it could not read, and why.

use std::{cmp::Ordering, collections::BTreeSet};

use super::{
    Identity, Mailbox, Profile, ProfileError, StorageResult, Transaction, Warning,
    rotation::AgreedTime,
};
use crate::Freshness;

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
    /// The records that can never be tried, oldest first, until [`Profile::dismiss_warnings`].
    pub warnings: Vec<Warning>,
}

/// How far one mailbox has been downloaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct MailboxStatus {
    pub mailbox: Mailbox,
    pub state: MailboxState,
    /// The agreed time, in Unix milliseconds, up to which it has been downloaded.
    pub checked_time_ms: Option<u64>,
}

/// Whether a mailbox counts as checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum MailboxState {
    /// Downloaded up to a fresh head in the current round of fetches, at most 30 minutes before the
    /// profile's latest checkpoint.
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
}

impl Completeness {
    /// Returns whether the inbox has received every message up to [`Self::get_checked_time_ms`],
    /// apart from the periods of dismissed warnings.
    pub fn is_complete(&self) -> bool {
        self.get_freshness() == Freshness::Fresh && self.warnings.is_empty()
    }

    /// Returns fresh if no further fetch or renewal is needed. Neither can cure a warning.
    pub fn get_freshness(&self) -> Freshness {
        let is_fresh = self.count_unchecked_mailboxes() == 0
            && self.untried_record_count == 0
            && self.key_status != Some(KeyStatus::Expired);
        if is_fresh { Freshness::Fresh } else { Freshness::Stale }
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
        self.read(|transaction| transaction.get_completeness(None))
    }

    /// Returns whether downloaded records await trial decryption, so that the inbox may lack
    /// messages.
    pub fn has_undecrypted_records(&self) -> Result<bool, ProfileError> {
        self.read(|transaction| Ok(transaction.count_untried_records()? > 0))
    }
}

impl Transaction<'_> {
    /// A fetch passes its `round`, so that a round which a concurrent command has started since does
    /// not make it stale.
    pub(crate) fn get_completeness(&self, round: Option<u64>) -> StorageResult<Completeness> {
        let mut rotation = self.get_rotation()?;
        rotation.round = round.unwrap_or(rotation.round);
        let mailboxes = self.list_subscriptions()?.into_iter().map(|subscription| {
            let state = match (rotation.is_checked(&subscription), subscription.is_unfinished) {
                (true, _) => MailboxState::Checked,
                (false, false) => MailboxState::Due,
                (false, true) => MailboxState::Unfinished,
            };
            let (mailbox, checked_time_ms) = (subscription.mailbox, subscription.checked_time_ms);
            MailboxStatus { mailbox, state, checked_time_ms }
        });
        let mut warnings = self.list::<Warning>()?;
        warnings.sort_by_key(|warning| (warning.periods.start, warning.mailbox));
        let last_key_period = self.get::<Identity>(&())?.map(|identity| identity.last_period);
        Ok(Completeness {
            mailboxes: mailboxes.collect(),
            untried_record_count: self.count_untried_records()?,
            key_status: last_key_period
                .zip(rotation.latest_time)
                .map(|(last_period, time)| get_key_status(last_period, time)),
            warnings,
        })
    }
}

fn get_key_status(last_period: u32, AgreedTime { schedule, time_ms }: AgreedTime) -> KeyStatus {
    match schedule.get_period(time_ms).cmp(&last_period) {
        Ordering::Less => KeyStatus::Valid,
        Ordering::Equal => KeyStatus::Expiring { end_ms: schedule.get_period_end_ms(last_period) },
        Ordering::Greater => KeyStatus::Expired,
    }
}
