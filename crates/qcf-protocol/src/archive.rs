//! Notice archives: logs that keep a copy of each notice for as long as its keys open anything.
//!
//! An archive takes the notices of 8 periods. It has a table of mailboxes and an identity key like a
//! period, so its number stands where a period does: [`ARCHIVE_FLAG`], plus the last period for which
//! those notices announce a key. It is deleted with that period.

use std::collections::BTreeSet;

use crate::{
    Layout, LogId, MailboxQuery, MailboxSelector, Network, Schedule, VerifyError,
    mixing::TableKind, parameters::find_layout, registration::FUTURE_PERIOD_COUNT,
};

pub const ARCHIVE_FLAG: u32 = 1 << 31;
/// The smallest span with which two archives exist at most.
const ARCHIVE_PERIOD_COUNT: u32 = 8;
/// From the first period of an archive to the one with which it is deleted.
const ARCHIVE_LIFETIME: u32 = ARCHIVE_PERIOD_COUNT - 1 + FUTURE_PERIOD_COUNT;
/// With more, the heads of three periods and two archives would not fit in one message between servers.
const MAX_ARCHIVE_MAILBOX_BITS: u8 = 12;
/// The layouts that a query names, which leaves room for 6 that have not started.
const MAX_QUERY_ENTRY_COUNT: usize = 8;

pub fn is_archive(period: u32) -> bool {
    period & ARCHIVE_FLAG != 0
}

/// Returns the archive that takes the notices of `period`.
pub fn get_archive(period: u32) -> u32 {
    ARCHIVE_FLAG | (period - period % ARCHIVE_PERIOD_COUNT).saturating_add(ARCHIVE_LIFETIME)
}

/// Returns whether `table` is deleted with a period before `first_retained_period`.
pub fn is_deleted(table: u32, first_retained_period: u32) -> bool {
    match TableKind::from_table(table) {
        TableKind::Mailboxes => table & !ARCHIVE_FLAG < first_retained_period,
        TableKind::Manifests { period } => period < first_retained_period,
        TableKind::Envelopes { .. } => false,
    }
}

/// Returns the archives that are not deleted while `first_retained_period` is not, up to that of
/// `last_period`.
pub fn list_archives(
    first_retained_period: u32,
    last_period: u32,
) -> impl Iterator<Item = u32> + Clone {
    let first = get_archive(first_retained_period.saturating_sub(FUTURE_PERIOD_COUNT));
    (first..=get_archive(last_period)).step_by(ARCHIVE_PERIOD_COUNT as usize)
}

impl Schedule {
    pub fn list_retained_archives(
        &self,
        time_ms: u64,
    ) -> impl Iterator<Item = u32> + Clone + use<> {
        let (first_period, last_period) = self.get_retained_periods(time_ms).into_inner();
        list_archives(first_period, last_period)
    }

    /// Returns the periods and archives that every header at `time_ms` retains. It may
    /// [extend](crate::Header::list_tables) earlier ones.
    pub fn list_tables(&self, time_ms: u64) -> impl Iterator<Item = u32> + Clone + use<> {
        self.get_retained_periods(time_ms).chain(self.list_retained_archives(time_ms))
    }

    /// Returns the period whose slots give their records `expiry_s`, if any does.
    pub fn get_period_of_expiry(&self, expiry_s: u32) -> u32 {
        self.get_period((u64::from(expiry_s) * 1000).saturating_sub(self.get_max_lifetime_ms() + 1))
    }
}

impl Network {
    /// Returns the layout of the period or archive `period` under a checkpoint of `epoch`. That of a
    /// period has its [initial desks](crate::listing).
    pub fn get_table_layout(&self, epoch: u64, period: u32) -> Result<Layout, VerifyError> {
        self.get_config_digest(epoch)?;
        Ok(match is_archive(period) {
            true => self.get_archive_layout(period),
            false => Layout {
                desks: self.get_initial_desks(epoch, period).clone(),
                ..*self.get_period_layout(epoch, period)
            },
        })
    }

    /// Like [`Self::get_table_layout`] for the latest known epoch. A deleted period keeps its layout.
    pub fn get_latest_layout(&self, period: u32) -> Layout {
        self.get_table_layout(self.get_config().epoch, period).expect("the latest epoch is known")
    }

    /// Returns the layout of the archive's first period when that began. Later configurations may
    /// have dropped it.
    fn get_archive_layout(&self, archive: u32) -> Layout {
        let first_period = (archive & !ARCHIVE_FLAG).saturating_sub(ARCHIVE_LIFETIME);
        let start_ms = self.get_schedule().get_period_start_ms(first_period);
        let epoch = self.list_epoch_starts().rfind(|(time_ms, _)| *time_ms < start_ms);
        let layouts = epoch.map_or(&*self.get_genesis().config.parameters.layouts, |it| it.1);
        let layout = find_layout(layouts, first_period);
        Layout { mailbox_bits: layout.mailbox_bits.min(MAX_ARCHIVE_MAILBOX_BITS), ..layout.clone() }
    }
}

impl MailboxQuery {
    /// Names the mailbox of `selector` in the archives, by the first archive of each layout.
    pub fn for_archives(network: &Network, selector: &MailboxSelector) -> Self {
        let layouts = network.list_epoch_starts().flat_map(|(_, layouts)| layouts);
        // A change can edit the desks of a layout that has started.
        let edited_periods = (network.list_epoch_starts())
            .map(|(time_ms, _)| network.get_schedule().get_period(time_ms).saturating_add(1));
        let first_periods =
            layouts.map(|layout| layout.first_period).chain(edited_periods).chain([0]);
        let archives: BTreeSet<_> = first_periods
            .map(|period| get_archive(period.saturating_add(ARCHIVE_PERIOD_COUNT - 1)))
            .collect();
        let select_log = |period| LogId {
            period,
            mailbox: network.get_archive_layout(period).get_mailbox(selector),
        };
        let mut logs: Vec<_> = archives.into_iter().map(select_log).collect();
        logs.dedup_by_key(|log| log.mailbox);
        Self(logs.split_off(logs.len().saturating_sub(MAX_QUERY_ENTRY_COUNT)))
    }

    pub fn is_for_archives(&self) -> bool {
        self.0.first().is_some_and(|log| is_archive(log.period))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_archives_at_most_hold_every_notice_whose_keys_open_a_retained_period() {
        for period in 0..100_u32 {
            for first_retained in period.saturating_sub(2)..=period {
                let archives: Vec<_> = list_archives(first_retained, period).collect();
                let live_periods =
                    (0..=period).filter(|it| it + FUTURE_PERIOD_COUNT >= first_retained);
                assert!(BTreeSet::from_iter(live_periods.map(get_archive)).iter().eq(&archives));
                let kept =
                    (0..=period).map(get_archive).filter(|it| !is_deleted(*it, first_retained));
                assert!(BTreeSet::from_iter(kept).iter().eq(&archives) && archives.len() <= 2);
            }
        }
    }
}
