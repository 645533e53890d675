//! Upgrades of the stored format.
//!
//! A new kind of row needs no step here. A step is needed when the encoding of a row changes, or
//! when a new row must be derived from existing ones. It declares the layouts that it reads, so
//! that later changes to the current types leave it intact.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    Entry, Mailbox, SpooledPage, StorageResult, Subscription, Transaction, spool::SpoolCounts,
};

type Step = fn(&Transaction) -> StorageResult<()>;

/// The step at index `i` upgrades version `i + 1`.
const STEPS: [Step; 1] = [upgrade_version_1];

pub(super) const FORMAT_VERSION: u32 = STEPS.len() as u32 + 1;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct SubscriptionVersion1 {
    pub mailbox: Mailbox,
    pub first_open_period: u32,
    pub cursors: BTreeMap<u32, u64>,
    pub poll_number: u64,
}

impl Entry for SubscriptionVersion1 {
    const TABLE: &'static str = Subscription::TABLE;
    type Key = Mailbox;

    fn get_key(&self) -> Mailbox {
        self.mailbox
    }
}

/// Upgrades the rows of a profile from `version`, which is 1 at least, to [`FORMAT_VERSION`].
pub(super) fn upgrade_rows(transaction: &Transaction, version: u32) -> StorageResult<()> {
    STEPS[version as usize - 1..].iter().try_for_each(|step| step(transaction))
}

/// Makes every mailbox unchecked, and counts the spool.
fn upgrade_version_1(transaction: &Transaction) -> StorageResult<()> {
    for old in transaction.list::<SubscriptionVersion1>()? {
        let SubscriptionVersion1 { mailbox, first_open_period, cursors, poll_number } = old;
        let new = Subscription::new(mailbox, first_open_period);
        transaction.put(&Subscription { cursors, poll_number, ..new })?;
    }
    // One page at a time, because version 1 had no bound on the spool.
    let mut untried_count = 0;
    for offset in 0..transaction.count::<SpooledPage>()? {
        let pages = transaction.list_newest::<SpooledPage>(offset, 1)?;
        untried_count += pages.iter().map(|page| page.records.len() as u64).sum::<u64>();
    }
    transaction.put(&SpoolCounts { untried_count, backlog_count: 0 })
}
