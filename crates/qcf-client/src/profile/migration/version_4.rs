//! The upgrade from format version 4, which had no manifest.

use crate::{
    profile::{Entry, StorageResult, Transaction},
    read::{QueueCounts, QueuedPage},
};

pub(super) fn upgrade_rows(transaction: &Transaction) -> StorageResult<()> {
    recount_page_queue(transaction)
}

/// Version 1 had no count, and later versions counted a page twice that was queued twice.
fn recount_page_queue(transaction: &Transaction) -> StorageResult<()> {
    // One page at a time, because version 1 had no bound on the page queue.
    let mut untried_count = 0;
    for page in transaction.iterate::<QueuedPage>(transaction.list_indexes(QueuedPage::TABLE)?) {
        untried_count += page?.records.len() as u64;
    }
    transaction.put(&QueueCounts { untried_count, ..transaction.get(&())?.unwrap_or_default() })
}
