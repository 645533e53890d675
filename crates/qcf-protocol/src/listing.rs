//! Listings of desks that take effect within a period.
//!
//! A period's *initial desks* are those of the configuration in force when its first slot opened. They
//! give each address one mailbox for the whole period, which takes its notices and replies. A later
//! listing only redirects requests to the desk mailbox, so a reader's cursors never change their log.

use std::collections::BTreeMap;

use crate::{
    Address, Layout, LogId, MailboxQuery, MailboxSelector, Network,
    constants::SLOT_LIFETIME_MS,
    network::Epoch,
    parameters::{Desks, find_layout},
};

/// The time in which the desk mailbox of one period gets requests for an address that is not one of its
/// initial desks. Times are agreed times in Unix milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListingWindow {
    /// The time of the first listing. Every such request has a later slot end.
    pub start_ms: u64,
    /// The time by which every such request has expired. `None` while the address is listed.
    pub end_ms: Option<u64>,
}

impl Network {
    /// Returns the log of `period` for a request to `address` that is created under the latest known
    /// configuration.
    pub fn select_request_log(&self, period: u32, address: &Address) -> LogId {
        let is_for_desks = self.get_config().parameters.get_layout(period).desks.contains(address);
        let selector = MailboxSelector { is_for_desks, ..self.select_mailbox(address) };
        LogId { period, mailbox: self.get_latest_layout(period).get_mailbox(&selector) }
    }

    /// Returns each period in which the owner of `address` must read the desk mailbox beside her own.
    pub fn list_listing_windows(&self, address: &Address) -> BTreeMap<u32, ListingWindow> {
        let (epochs, mut windows) = (self.get_epochs(), BTreeMap::new());
        for (index, epoch) in epochs.iter().enumerate() {
            let start_ms = epoch.get_start_ms();
            let next_horizon_ms = epochs.get(index + 1).and_then(|next| next.horizon_ms);
            let end_ms = next_horizon_ms.map(|time_ms| time_ms.saturating_add(SLOT_LIFETIME_MS));
            for period in
                self.get_schedule().get_period(start_ms)..self.get_first_free_period(epoch)
            {
                if find_layout(&epoch.layouts, period).desks.contains(address)
                    && !self.get_initial_desks(epoch.number, period).contains(address)
                {
                    let window = ListingWindow { start_ms, end_ms };
                    windows.entry(period).or_insert(window).end_ms = end_ms;
                }
            }
        }
        windows
    }

    /// Returns the initial desks of `period`, as the epochs up to `last_epoch` give them.
    pub(crate) fn get_initial_desks(&self, last_epoch: u64, period: u32) -> &Desks {
        let epoch = (self.get_epochs().iter())
            .rfind(|it| it.number <= last_epoch && self.get_first_free_period(it) <= period);
        &find_layout(&epoch.expect("epoch 0 precedes every period").layouts, period).desks
    }

    /// Returns the first period whose initial desks `epoch` could set. A change to parameters without
    /// mixing by the servers has kept the desks of every earlier period, so it counts for all.
    fn get_first_free_period(&self, epoch: &Epoch) -> u32 {
        let get_next_period = |time_ms| self.get_schedule().get_period(time_ms).saturating_add(1);
        epoch.horizon_ms.map_or(0, get_next_period)
    }
}

impl MailboxQuery {
    /// Names the mailbox of `selector` in each period that the latest known epoch can retain. It has an
    /// entry only where the mailbox changes, so a listing alters the query of no other address.
    pub fn new(network: &Network, selector: &MailboxSelector) -> Self {
        let epochs = network.get_epochs();
        let checkpoint = epochs.last().and_then(|epoch| epoch.get_checkpoint());
        let first_period =
            checkpoint.map_or(0, |it| it.header.get_first_period(network.get_schedule()));
        let free_periods = epochs.iter().map(|epoch| network.get_first_free_period(epoch));
        let layouts = epochs.iter().flat_map(|epoch| &epoch.layouts);
        let periods = free_periods.chain(layouts.map(|layout: &Layout| layout.first_period));
        let mut periods = Vec::from_iter(periods.map(|period| period.max(first_period)));
        periods.sort_unstable();
        periods.dedup();
        let select_log = |period| LogId {
            period: if period == first_period { 0 } else { period },
            mailbox: network.get_latest_layout(period).get_mailbox(selector),
        };
        let mut logs = Vec::from_iter(periods.into_iter().map(select_log));
        logs.dedup_by_key(|log| log.mailbox);
        Self(logs)
    }
}
