//! What a header states once the periods are behind their schedule, as after an outage.
//!
//! A period's logs close after its last batch, and an outage does not count toward their retention.
//! Neither follows from the time, so every reader takes both from the header.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Header, Schedule, archive::is_archive};

/// The periods that are retained beyond their schedule. One outage of any length needs 6 at most: the
/// previous and the current period, two for which envelopes were accepted, and two at its end.
pub const MAX_EXTENDED_PERIOD_COUNT: usize = 6;
/// The periods that the schedule retains at most.
pub const MAX_SCHEDULED_PERIOD_COUNT: usize = 3;
/// The periods of one header.
pub const MAX_PERIOD_COUNT: usize = MAX_EXTENDED_PERIOD_COUNT + MAX_SCHEDULED_PERIOD_COUNT;

/// A header has one only if a batch is unfinished after its expiry, or a table is extended.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Delay {
    /// See [`Header::get_delivery_time_ms`].
    pub delivery_time_ms: u64,
    /// The time from which the first of `extended_tables` may be deleted, or 0 without one.
    pub deletion_time_ms: u64,
    /// The periods and archives that the schedule no longer retains, in ascending order. A later period
    /// that has no table lay within an outage: it is empty, and stays so.
    pub extended_tables: Vec<u32>,
}

impl Header {
    /// Returns the time that closes logs: the header's, or the expiry of an unfinished batch if that is
    /// earlier. No later block appends a mixed record that expires before it.
    pub fn get_delivery_time_ms(&self) -> u64 {
        self.delay.as_ref().map_or(self.time_ms, |delay| delay.delivery_time_ms)
    }

    pub fn get_extended_tables(&self) -> &[u32] {
        self.delay.as_ref().map_or(&[], |delay| &delay.extended_tables)
    }

    /// Returns the period or archive of each of `period_roots`. Under parameters of version 1, those end
    /// before the archives.
    pub fn list_tables(&self, schedule: &Schedule) -> Vec<u32> {
        let extended_tables = self.get_extended_tables().iter().copied();
        let mut tables = Vec::from_iter(extended_tables.chain(schedule.list_tables(self.time_ms)));
        tables.sort_unstable();
        tables
    }

    /// Returns the periods that have a table, oldest first.
    pub fn list_periods(&self, schedule: &Schedule) -> Vec<u32> {
        self.list_tables(schedule).into_iter().filter(|table| !is_archive(*table)).collect()
    }

    /// Returns the period before which the servers have deleted every one.
    pub fn get_first_period(&self, schedule: &Schedule) -> u32 {
        let first_scheduled_period = *schedule.get_retained_periods(self.time_ms).start();
        self.get_extended_tables().iter().copied().fold(first_scheduled_period, u32::min)
    }
}
