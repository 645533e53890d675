//! Records that the profile can never try. A warning stays until the user dismisses it.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::hash::hash_labeled;
use qcf_protocol::{Digest, Schedule};

use super::{
    Entry, Mailbox, Profile, SentRequest, StorageResult, Transaction, ids::find_by_prefix,
};
use crate::{Error, InputError};

/// Messages to `mailbox` in `periods`, if there were any, may never be delivered.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[non_exhaustive]
pub struct Warning {
    pub mailbox: Mailbox,
    pub cause: WarningCause,
    /// Never empty.
    pub periods: Range<u32>,
    /// The agreed times that `periods` span, in Unix milliseconds.
    pub times_ms: Range<u64>,
}

/// Why the records of a [`Warning`] were not tried.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum WarningCause {
    /// The servers deleted the periods before the profile had read them to their end.
    Deleted,
    /// The profile downloaded the records, and none of its registrations covers their periods.
    MissingKey,
}

impl Entry for Warning {
    const TABLE: &'static str = "warning";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.get_id()
    }
}

impl Warning {
    /// The id changes when the warning grows by a period, so that nobody dismisses more than they
    /// have seen.
    pub fn get_id(&self) -> Digest {
        hash_labeled("qcf-v1-profile-warning", self)
    }
}

impl Profile {
    /// Deletes the warnings whose ids start with `prefixes`, 8 or more hexadecimal digits each, and
    /// returns their ids. If one is unknown, none is deleted.
    pub fn dismiss_warnings(&self, prefixes: &[impl AsRef<str>]) -> Result<Vec<Digest>, Error> {
        let dismissed = self.write(|transaction| {
            let mut ids: Vec<_> =
                transaction.list::<Warning>()?.iter().map(Warning::get_id).collect();
            ids.sort_unstable();
            let found: Result<Vec<_>, _> =
                prefixes.iter().map(|prefix| find_by_prefix(&ids, prefix.as_ref())).collect();
            for id in found.iter().flatten() {
                transaction.delete::<Warning>(id)?;
            }
            Ok(found)
        })?;
        dismissed.map_err(|error| match error {
            InputError::UnknownId => InputError::UnknownWarning.into(),
            error => error.into(),
        })
    }
}

impl Transaction<'_> {
    /// Stores a warning unless `periods` is empty or `mailbox` a decoy, merged with those that it touches.
    pub(crate) fn add_warning(
        &self,
        mailbox: Mailbox,
        cause: WarningCause,
        mut periods: Range<u32>,
        schedule: &Schedule,
    ) -> StorageResult<()> {
        if periods.is_empty() || self.is_decoy(mailbox)? {
            return Ok(());
        }
        let mailbox = mailbox.to_canonical();
        for stored in self.list::<Warning>()? {
            let Range { start, end } = stored.periods;
            if (stored.mailbox, stored.cause) == (mailbox, cause)
                && start <= periods.end
                && periods.start <= end
            {
                periods = start.min(periods.start)..end.max(periods.end);
                self.delete::<Warning>(&stored.get_id())?;
            }
        }
        let times_ms =
            schedule.get_period_start_ms(periods.start)..schedule.get_period_start_ms(periods.end);
        self.put(&Warning { mailbox, cause, periods, times_ms })
    }

    /// Deletes the warnings that name one of `request_ids`.
    pub(crate) fn delete_warnings(&self, request_ids: &[Digest]) -> StorageResult<()> {
        for warning in self.list::<Warning>()? {
            let is_named = match warning.mailbox {
                Mailbox::Reply(id) => request_ids.contains(&id),
                // It would show that the profile has written.
                Mailbox::Random(_) | Mailbox::Shared(_) => self.count::<SentRequest>()? == 0,
                _ => false,
            };
            if is_named {
                self.delete::<Warning>(&warning.get_id())?;
            }
        }
        Ok(())
    }
}
