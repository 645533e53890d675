//! Keeps a period beyond its schedule: for a whole period after its last batch, and across an outage.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{
    Schedule,
    archive::is_deleted,
    delay::{Delay, MAX_EXTENDED_PERIOD_COUNT},
};

use super::MixingState;
use crate::ledger::Ledger;

/// The deletion time of each retained period, where that is later than the schedule's.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct DeletionTimes(BTreeMap<u32, u64>);

impl DeletionTimes {
    fn get_time_ms(&self, schedule: &Schedule, period: u32) -> u64 {
        self.0.get(&period).copied().unwrap_or_else(|| schedule.get_deletion_time_ms(period))
    }

    fn postpone_deletion(&mut self, schedule: &Schedule, period: u32, time_ms: u64) {
        if time_ms > self.get_time_ms(schedule, period) {
            self.0.insert(period, time_ms);
        }
    }
}

impl MixingState {
    /// Begins a block at `time_ms` on `parent`, and returns the periods and archives that it retains
    /// beyond the schedule.
    pub(in crate::ledger) fn extend_retention(
        &mut self,
        schedule: &Schedule,
        parent: &Ledger,
        time_ms: u64,
    ) -> Vec<u32> {
        let times = &mut self.deletion_times;
        let mut periods = BTreeSet::from_iter(parent.list_periods());
        // Faulty leaders delay a block by seconds, so only the loss of the quorum leaves such a gap.
        if time_ms - parent.time_ms > schedule.get_closing_delay_ms() {
            for &period in &periods {
                let remaining_ms =
                    times.get_time_ms(schedule, period).saturating_sub(parent.time_ms);
                let deletion_ms = time_ms.saturating_add(remaining_ms.min(schedule.period_ms));
                times.postpone_deletion(schedule, period, deletion_ms);
            }
        }
        for period in self.batches.values().map(|batch| batch.slot.period) {
            times.postpone_deletion(schedule, period, time_ms.saturating_add(schedule.period_ms));
            periods.insert(period);
        }

        let first_scheduled_period = *schedule.get_retained_periods(time_ms).start();
        let is_expired = |period: &u32| times.get_time_ms(schedule, *period) <= time_ms;
        let old_periods = periods.range(..first_scheduled_period).copied();
        let mut tables = Vec::from_iter(old_periods.skip_while(is_expired));
        tables.drain(..tables.len().saturating_sub(MAX_EXTENDED_PERIOD_COUNT));
        let first_period = tables.first().copied().unwrap_or(first_scheduled_period);
        times.0.retain(|period, _| *period >= first_period);
        // Only the limit above deletes the period of an unfinished batch.
        self.batches.retain(|_, batch| batch.slot.period >= first_period);
        tables.extend(parent.list_tables(true).filter(|archive| {
            is_deleted(*archive, first_scheduled_period) && !is_deleted(*archive, first_period)
        }));
        tables
    }
}

impl Ledger {
    /// Returns what the header of this state adds to the schedule.
    pub(in crate::ledger) fn create_delay(&self, schedule: &Schedule) -> Option<Delay> {
        let (mixing, extended_tables) = (self.get_mixing()?, self.list_extended_tables(schedule));
        let delivery_time_ms = self.time_ms.min(mixing.find_first_expiry_ms().unwrap_or(u64::MAX));
        let get_time_ms = |period: &u32| mixing.deletion_times.get_time_ms(schedule, *period);
        let deletion_time_ms = extended_tables.first().map_or(0, get_time_ms);
        (delivery_time_ms < self.time_ms || !extended_tables.is_empty()).then_some(Delay {
            delivery_time_ms,
            deletion_time_ms,
            extended_tables,
        })
    }

    fn list_extended_tables(&self, schedule: &Schedule) -> Vec<u32> {
        let first_scheduled_period = *schedule.get_retained_periods(self.time_ms).start();
        let tables = self.list_periods().chain(self.list_tables(true));
        tables.filter(|table| is_deleted(*table, first_scheduled_period)).collect()
    }
}
