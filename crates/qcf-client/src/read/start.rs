//! Where a subscription starts, from which period it warns, and what it may call checked.
//!
//! All three follow from the open requests and the keys. Every plan, commit and status derives them
//! again, which also corrects the rows of earlier releases.

use qcf_protocol::{Header, Schedule, registration::OwnershipCertificate};

use super::{AgreedTime, Mailbox, Subscription};
use crate::profile::{Identity, OpenRequest, SnapshotRows, StorageResult, Transaction};

/// The rows from which the start of each subscription follows.
pub(super) struct StartInputs {
    /// Without it no period changes.
    schedule: Option<Schedule>,
    agreed_time: Option<AgreedTime>,
    certificate: Option<OwnershipCertificate>,
    /// Those that name the random mailbox. Any other request opens a subscription at its own period.
    random_requests: Vec<OpenRequest>,
}

impl StartInputs {
    /// Returns `stored`, extended to every period in which the profile can have a message.
    pub fn derive_start(&self, stored: Subscription) -> Subscription {
        match stored.mailbox {
            Mailbox::Own | Mailbox::Desk(_) => self.cover_keys(stored),
            Mailbox::Random(_) => self.cover_requests(stored),
            Mailbox::NoticeArchive | Mailbox::Reply(_) | Mailbox::Shared(_) => stored,
        }
    }

    /// A subscription opens at the first period that has a key, and warns of every period that it opens.
    /// The exception is one that had outlived its retention at the registration.
    fn cover_keys(&self, stored: Subscription) -> Subscription {
        let period = stored.first_open_period;
        match period < stored.first_promised_period && !self.has_outlived_retention(period) {
            true => Subscription { first_promised_period: period, ..stored },
            false => stored,
        }
    }

    /// Returns whether the schedule alone retained `period` at the registration, and only for the minutes
    /// between the end of the next period and its deletion.
    fn has_outlived_retention(&self, period: u32) -> bool {
        let Some((schedule, certificate)) = self.schedule.zip(self.certificate.as_ref()) else {
            return true;
        };
        let last_minutes = schedule.get_period_end_ms(period.saturating_add(1))
            ..schedule.get_deletion_time_ms(period);
        let is_extended = self.agreed_time.is_some_and(|time| {
            time.time_ms >= last_minutes.end && time.get_first_period() <= period
        });
        last_minutes.contains(&(u64::from(certificate.time_s) * 1000)) && !is_extended
    }

    fn cover_requests(&self, stored: Subscription) -> Subscription {
        let requests = || self.random_requests.iter().filter(|it| it.mailbox == stored.mailbox);
        let get_period = |request: &OpenRequest| Some(request.get_first_period(&self.schedule?));
        // The subscription has read no period before its first promised one.
        let missed_period = requests().filter_map(get_period).min();
        let missed_period = missed_period.filter(|period| *period < stored.first_promised_period);
        // An earlier release stored the start of a polling window as a check.
        let is_assumed = stored.checked_time_ms > self.agreed_time.map(|time| time.time_ms)
            || (stored.due_time_ms.is_none()
                && stored.cursors.is_empty()
                && requests().any(|it| Some(it.get_polling_start_ms()) == stored.checked_time_ms));
        if missed_period.is_none() && !is_assumed {
            return stored;
        }
        Subscription {
            first_open_period: missed_period.unwrap_or(stored.first_open_period),
            first_promised_period: missed_period.unwrap_or(stored.first_promised_period),
            due_time_ms: None,
            checked_time_ms: None,
            ..stored
        }
    }
}

impl OpenRequest {
    /// Returns the first period that can hold a reply.
    fn get_first_period(&self, schedule: &Schedule) -> u32 {
        schedule.get_period_of_expiry(self.key.get_capability().get_request_expiry_s())
    }

    /// Returns an agreed time that precedes every reply. It can lie in the future.
    pub(super) fn get_polling_start_ms(&self) -> u64 {
        self.key.get_capability().get_polling_window().start
    }
}

impl SnapshotRows {
    pub(super) fn get_start_inputs(&self, schedule: &Schedule) -> StartInputs {
        StartInputs {
            schedule: Some(*schedule),
            agreed_time: self.agreed_time,
            certificate: self.identity.as_ref().map(|identity| identity.certificate.clone()),
            random_requests: self.requests.values().filter(|it| is_random(it)).cloned().collect(),
        }
    }
}

impl Transaction<'_> {
    /// `schedule` defaults to that of the latest checkpoint.
    pub(super) fn load_start_inputs(
        &self,
        schedule: Option<&Schedule>,
    ) -> StorageResult<StartInputs> {
        let agreed_time = self.get_agreed_time()?;
        Ok(StartInputs {
            schedule: schedule.copied().or(agreed_time.map(|time| time.schedule)),
            agreed_time,
            certificate: self.get::<Identity>(&())?.map(|identity| identity.certificate),
            random_requests: self.list()?.into_iter().filter(is_random).collect(),
        })
    }

    /// Applies a verified checkpoint that no download of a subscription has brought.
    pub(crate) fn apply_checkpoint(
        &self,
        schedule: &Schedule,
        header: &Header,
    ) -> StorageResult<()> {
        self.update_starts(schedule)?;
        self.advance_time(AgreedTime::new(*schedule, header), &mut None)
    }

    /// Stores the result of [`StartInputs::derive_start`] for each subscription that it changes.
    pub(crate) fn update_starts(&self, schedule: &Schedule) -> StorageResult<()> {
        let inputs = self.load_start_inputs(Some(schedule))?;
        for stored in self.list::<Subscription>()? {
            let derived = inputs.derive_start(stored.clone());
            if derived != stored {
                self.put(&derived)?;
            }
        }
        Ok(())
    }
}

fn is_random(request: &OpenRequest) -> bool {
    matches!(request.mailbox, Mailbox::Random(_))
}
