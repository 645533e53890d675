//! Periods and expiries as functions of agreed time.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    VerifyError,
    constants::{MAX_EXPIRY_STEP_S, MAX_EXPIRY_STEPS, SLOT_LIFETIME_MS},
    error::require,
};

/// Fixed at the founding. Times are Unix milliseconds.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Schedule {
    /// The start of period 0.
    pub start_ms: u64,
    pub period_ms: u64,
}

impl Schedule {
    pub fn get_period(&self, time_ms: u64) -> u32 {
        (time_ms.saturating_sub(self.start_ms) / self.period_ms).try_into().unwrap_or(u32::MAX)
    }

    pub fn get_period_start_ms(&self, period: u32) -> u64 {
        self.start_ms.saturating_add(self.period_ms.saturating_mul(period.into()))
    }

    /// Returns the first time that is no longer in `period`.
    pub fn get_period_end_ms(&self, period: u32) -> u64 {
        self.get_period_start_ms(period.saturating_add(1))
    }

    /// Returns the time that no expiry of a record of `period` exceeds.
    pub fn get_last_expiry_ms(&self, period: u32) -> u64 {
        self.get_period_end_ms(period).saturating_add(self.get_max_lifetime_ms())
    }

    /// Returns the [delivery time](crate::Header::get_delivery_time_ms) after which the logs of `period`
    /// no longer grow. They take the groups of its last slots beyond the last expiry.
    pub fn get_closing_time_ms(&self, period: u32) -> u64 {
        self.get_period_end_ms(period).saturating_add(self.get_closing_delay_ms())
    }

    /// Returns the time from the end of a period to its closing: an hour, or less for short periods.
    pub fn get_closing_delay_ms(&self) -> u64 {
        SLOT_LIFETIME_MS.min(self.period_ms / 2).max(self.get_max_lifetime_ms())
    }

    /// Returns the first time at which [`Self::get_retained_periods`] starts after `period`.
    pub fn get_deletion_time_ms(&self, period: u32) -> u64 {
        let delay_ms = self.period_ms.min(self.get_max_lifetime_ms() + 1);
        self.get_period_end_ms(period.saturating_add(1)).saturating_add(delay_ms)
    }

    /// Returns a time after which no block holds a record with `expiry_s`: that expiry, or the closing
    /// of the period whose last expiry it is.
    pub fn get_record_deadline_ms(&self, expiry_s: u32) -> u64 {
        let get_closing_s = |period| self.get_closing_time_ms(period) / 1000;
        self.find_closing_period(expiry_s).map_or(expiry_s.into(), get_closing_s) * 1000
    }

    /// Returns the earliest expiry of a record that a block at `time_ms` or later can hold. That is
    /// `time_ms`, except between a period's last expiry and its closing.
    pub fn get_expiry_cutoff_ms(&self, time_ms: u64) -> u64 {
        let period = self.get_period(time_ms).saturating_sub(1);
        match time_ms <= self.get_closing_time_ms(period) / 1000 * 1000 {
            true => time_ms.min(self.get_last_expiry_ms(period) / 1000 * 1000),
            false => time_ms,
        }
    }

    /// Returns the period whose last expiry is `expiry_s`. All slots of its last hour have that expiry.
    pub fn find_closing_period(&self, expiry_s: u32) -> Option<u32> {
        let expiry_ms = u64::from(expiry_s) * 1000;
        let period = self.get_period(expiry_ms.saturating_sub(self.get_max_lifetime_ms() + 1));
        (self.get_last_expiry_ms(period) / 1000 == u64::from(expiry_s)).then_some(period)
    }

    /// Returns the periods whose logs exist at `time_ms`. A log stays for a whole period after its
    /// last expiry, and longer if a [header](crate::Header::get_first_period) says so.
    pub fn get_retained_periods(&self, time_ms: u64) -> RangeInclusive<u32> {
        let first_open_period =
            self.get_period(time_ms.saturating_sub(self.get_max_lifetime_ms() + 1));
        let period = self.get_period(time_ms);
        // Periods below 6 s are shorter than the lifetime of a record; three exist at most all the
        // same.
        first_open_period.saturating_sub(1).max(period.saturating_sub(2))..=period
    }

    /// Mixes offer two periods ahead at most, and that must include the next slot.
    pub fn check_slot_length(&self, slot_s: u32) -> Result<(), VerifyError> {
        require(
            u64::from(slot_s) * 1000 <= self.period_ms,
            VerifyError::SlotTooLong { slot_s, period_ms: self.period_ms },
        )
    }

    /// Returns the expiry that a sender chose at `time_ms` under parameters of version 1.
    #[cfg(feature = "testing")]
    pub fn choose_expiry_s(&self, time_ms: u64) -> u32 {
        const EXPIRY_LEAD_STEPS: u64 = 4;
        let step_s = self.get_expiry_step_s();
        ((time_ms.div_ceil(1000 * step_s) + EXPIRY_LEAD_STEPS) * step_s)
            .try_into()
            .unwrap_or(u32::MAX)
    }

    /// Returns the time from the end of a period to its last expiry. Under parameters of version 1, no
    /// expiry lay further ahead of its block.
    pub fn get_max_lifetime_ms(&self) -> u64 {
        MAX_EXPIRY_STEPS * self.get_expiry_step_s() * 1000
    }

    /// Returns whether a block at `time_ms` may add a record with `expiry_s` to a log of `period`,
    /// under parameters of version 1.
    pub fn admits_record(&self, time_ms: u64, period: u32, expiry_s: u32) -> bool {
        let expiry_ms = u64::from(expiry_s) * 1000;
        u64::from(expiry_s).is_multiple_of(self.get_expiry_step_s())
            && (time_ms..=time_ms.saturating_add(self.get_max_lifetime_ms())).contains(&expiry_ms)
            && expiry_ms <= self.get_last_expiry_ms(period)
            && self.get_retained_periods(time_ms).contains(&period)
    }

    fn get_expiry_step_s(&self) -> u64 {
        (self.period_ms / 1000 / MAX_EXPIRY_STEPS).clamp(1, MAX_EXPIRY_STEP_S)
    }
}
