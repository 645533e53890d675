//! The upgrade from format version 4, which had no manifest.

use std::collections::BTreeMap;

use crate::{
    Mailbox,
    profile::{
        Device, Entry, ProfileErrorKind, StorageResult, Transaction, message_store::SummaryKind,
    },
    read::{AgreedTime, QueueCounts, QueuedPage, Subscription},
};

pub(super) fn upgrade_rows(transaction: &Transaction) -> StorageResult<()> {
    for step in [
        recount_page_queue,
        correct_follow_ups,
        add_own_devices,
        reopen_period,
        add_tombstones_of_answered_replies,
    ] {
        match step(transaction) {
            // A damaged row fails only the calls that read it, as it did before.
            Err(ProfileErrorKind::Damaged(_)) => {}
            result => result?,
        }
    }
    Ok(())
}

/// Earlier versions took the first request of a thread to arrive for its start.
fn correct_follow_ups(transaction: &Transaction) -> StorageResult<()> {
    let mut threads = BTreeMap::<_, Vec<_>>::new();
    for summary in transaction.select_summaries(|it| it.kind == SummaryKind::Request)? {
        threads.entry(summary.thread_tag).or_default().push(summary);
    }
    for summaries in threads.values().filter(|summaries| summaries.len() > 1) {
        for entry in transaction.scan_entries(summaries, |_, entry| Some(entry))? {
            // The request that proved a follow-up may have been deleted since.
            let is_follow_up = transaction.is_follow_up(&entry)?
                || (entry.message.is_follow_up && transaction.claims_thread(&entry)?);
            if is_follow_up != entry.message.is_follow_up {
                transaction.edit_message(&entry.message.id, |it| it.is_follow_up = is_follow_up)?;
            }
        }
    }
    Ok(())
}

/// Earlier versions forgot a profile's registration when it was renewed.
fn add_own_devices(transaction: &Transaction) -> StorageResult<()> {
    for notice in transaction.list_notices()? {
        let Some(device) = Device::from_notice(&notice) else { continue };
        // A notice from before version 3 does not have its device's id.
        let has_id = device.label.keys_end_ms.is_some();
        let is_own =
            transaction.get::<Device>(&device.label.id)?.is_none_or(|it| it.is_this_profile);
        if has_id && is_own && device.is_own {
            transaction.record_notice(&notice)?;
        }
    }
    Ok(())
}

/// Earlier versions closed a period at its last expiry. Servers that are upgraded before its closing
/// time still add the groups of its last slots.
fn reopen_period(transaction: &Transaction) -> StorageResult<()> {
    let Some(AgreedTime { schedule, time_ms, .. }) = transaction.get_agreed_time()? else {
        return Ok(());
    };
    let period = schedule.get_period(time_ms).checked_sub(1);
    let Some(period) = period.filter(|period| time_ms <= schedule.get_closing_time_ms(*period))
    else {
        return Ok(());
    };
    for subscription in transaction.list::<Subscription>()? {
        if subscription.mailbox != Mailbox::NoticeArchive
            && subscription.first_open_period == period + 1
            && subscription.first_promised_period <= period
        {
            transaction.put(&Subscription { first_open_period: period, ..subscription })?;
        }
    }
    Ok(())
}

fn add_tombstones_of_answered_replies(transaction: &Transaction) -> StorageResult<()> {
    transaction.add_tombstones_of_answered_replies(|_, is_earlier| is_earlier)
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
