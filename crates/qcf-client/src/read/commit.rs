//! The one transaction through which downloads and decryptions change a profile.

use std::{collections::BTreeMap, sync::Arc};

use qcf_protocol::{Digest, Network, registration::RevocationList};
use tokio::sync::oneshot;

use super::{
    AgreedTime, QueuedPage,
    commit_planner::Changes,
    decryption::{DecryptedRecord, ProfileKeys, TriedPage},
    page_queue::QueueAllowance,
    session::SessionResult,
    subscription::{DownloadEnd, DownloadScope},
};
use crate::{
    Client, Completeness, Listing, Mailbox, Message, ProfileError, ReportGuard, WarningCause,
    profile::{Entry, StorageResult, Transaction},
};

/// A step of a session, on its way to the profile.
pub(super) enum Update {
    /// Takes the allowance's credit off the backlog.
    Credit(QueueAllowance),
    Time(AgreedTime),
    Start {
        mailbox: Mailbox,
        period: u32,
        position: u64,
    },
    Page(Arc<QueuedPage>, QueueAllowance),
    /// A page that a revoked device stores without trying it.
    HeldPage(Arc<QueuedPage>, QueueAllowance),
    End(DownloadScope, Option<DownloadEnd>),
    /// The last update of a session. The sender is dropped once it is committed.
    Finish(Box<SessionResult>, oneshot::Sender<()>),
}

/// The input of one transaction.
pub(super) struct Commit {
    pub changes: Changes,
    /// Those of the previous commit.
    pub keys: ProfileKeys,
    pub summary_mode: SummaryMode,
    /// Claims the messages of the summary, which has none without it.
    pub listing: Option<Listing>,
    /// Whether the call returns directly after a summary, so that the commit may confirm its messages.
    pub can_confirm: bool,
}

/// When a commit returns a [`Summary`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SummaryMode {
    Never,
    /// If it loads no page.
    IfIdle,
    Always,
}

pub(super) struct CommitResult {
    pub keys: ProfileKeys,
    /// For each [`Update::End`]: whether its mailbox is stored up to a fresh head.
    pub checks: Vec<(Mailbox, bool)>,
    pub loaded_pages: Vec<QueuedPage>,
    /// Whether the page queue has pages that were neither skipped nor loaded.
    pub has_more_pages: bool,
    pub summary: Option<Summary>,
}

/// The state of a profile after a commit.
pub(super) struct Summary {
    /// The messages that no call has reported yet.
    pub messages: Vec<Message>,
    /// Those of `messages` that may follow up on a request in the address's other mailbox. Only a watch
    /// gets them.
    pub unproven_ids: Vec<Digest>,
    pub completeness: Completeness,
    /// Present if the commit has confirmed `messages`, and not only claimed them.
    pub guard: Option<ReportGuard>,
}

impl Summary {
    pub fn without_messages(completeness: Completeness) -> Self {
        Self { messages: Vec::new(), unproven_ids: Vec::new(), completeness, guard: None }
    }
}

impl Commit {
    /// Blocks on the disk. A commit that changes nothing costs no sync.
    pub fn run(&self, client: &Client) -> Result<CommitResult, ProfileError> {
        let profile = &client.profile;
        let (mut result, needs_shrinking) = profile.write_repeatable(|transaction| {
            let mut result = self.apply_changes(transaction, client)?;
            let needs_summary = match self.summary_mode {
                SummaryMode::Never => false,
                SummaryMode::IfIdle => result.loaded_pages.is_empty(),
                SummaryMode::Always => true,
            };
            result.summary = needs_summary.then(|| self.create_summary(transaction)).transpose()?;
            let needs_shrinking = needs_summary
                && transaction.count_untried_records()? == 0
                && transaction.has_many_free_pages()?;
            // A kill while the file shrinks must leave the messages to the next call.
            if let Some(summary) =
                result.summary.as_ref().filter(|_| self.can_confirm && !needs_shrinking)
            {
                transaction.confirm_messages(&summary.messages)?;
            }
            Ok((result, needs_shrinking))
        })?;
        if needs_shrinking {
            profile.release_free_pages()?;
        } else if let Some(summary) = result.summary.as_mut().filter(|_| self.can_confirm) {
            summary.guard = Some(ReportGuard::new(profile, &summary.messages));
        }
        Ok(result)
    }

    fn apply_changes(
        &self,
        transaction: &Transaction,
        client: &Client,
    ) -> StorageResult<CommitResult> {
        // Names and notices in the pages may be signed by the latest roster.
        transaction.load_network(&client.core)?;
        let network = client.core.get_network();
        transaction.store_network(&network)?;
        // The list is no older than any update, and no queued page may be newer than the stored one.
        transaction.merge_revocations(&client.core)?;
        let revocations = client.core.get_revocations();
        transaction.release_held_pages(&network)?;
        let (keys, schedule) = (self.keys.reload(transaction, &network)?, network.get_schedule());

        transaction.update_starts(schedule)?;

        let changes = &self.changes;
        // Another call may have queued earlier pages. A page whose messages would overtake them waits in
        // the queue, and is tried again. On a full disk it may not fit there.
        let is_in_order = |tried: &TriedPage| {
            StorageResult::Ok(
                !tried.has_messages()
                    || changes.is_disk_full
                    || !transaction.has_older_entry::<QueuedPage>(&tried.page.get_key())?,
            )
        };
        let (mut checks, mut skipped_period) = (Vec::new(), None);
        let mut results_by_update = BTreeMap::new();
        for tried in changes.tried_pages.iter().filter(|tried| tried.is_valid(&keys)) {
            if let Some(index) =
                tried.update_index.filter(|index| *index >= changes.first_update_index)
            {
                results_by_update.insert(index, tried);
            // A concurrent fetch may have finished the page, and the user may have deleted its messages.
            } else if is_in_order(tried)? && transaction.dequeue_page(&tried.page)? {
                store_messages(transaction, tried, tried.page.start, &network, &revocations)?;
            }
        }
        for (index, update) in (changes.first_update_index..).zip(&changes.updates) {
            match update {
                Update::Credit(allowance) => transaction.apply_credit(*allowance)?,
                Update::Time(time) => transaction.advance_time(*time, &mut skipped_period)?,
                Update::Start { mailbox, period, position } => {
                    transaction.store_start(*mailbox, *period, *position)?
                }
                Update::Page(page, allowance) => {
                    let Some(start) = transaction.advance_cursor(page, *allowance)? else {
                        continue;
                    };
                    match results_by_update.get(&index) {
                        Some(tried) if is_in_order(tried)? => {
                            store_messages(transaction, tried, start, &network, &revocations)?
                        }
                        _ => transaction.enqueue_page(page, start)?,
                    }
                }
                Update::HeldPage(..) if changes.is_disk_full => {}
                Update::HeldPage(page, allowance) => transaction.hold_page(page, *allowance)?,
                Update::End(scope, end) => {
                    if let Some(DownloadEnd { checkpoint, .. }) = end {
                        let time = AgreedTime::new(*schedule, checkpoint.get_header());
                        transaction.advance_time(time, &mut skipped_period)?;
                    }
                    checks.push((
                        scope.mailbox,
                        transaction.finish_download(scope, schedule, end.as_ref())?,
                    ));
                }
                Update::Finish(..) => {}
            }
        }

        transaction.update_desk_subscriptions(&network)?;

        let (loaded_pages, has_more_pages) =
            transaction.load_pages(&changes.skipped_page_keys, changes.load_record_count)?;
        Ok(CommitResult { keys, checks, loaded_pages, has_more_pages, summary: None })
    }

    /// If the page queue is empty, also releases the parts of notes, and erases unneeded keys.
    fn create_summary(&self, transaction: &Transaction) -> StorageResult<Summary> {
        if transaction.count_untried_records()? == 0 {
            transaction.release_parts()?;
            transaction.erase_unneeded_keys()?;
        }
        let messages = match &self.listing {
            Some(listing) => transaction.claim_messages(listing)?,
            None => Vec::new(),
        };
        let completeness = transaction.get_completeness()?;
        let has_two_mailboxes =
            completeness.mailboxes.iter().any(|it| matches!(it.mailbox, Mailbox::Desk(_)));
        let unproven_ids = match self.summary_mode == SummaryMode::Always && has_two_mailboxes {
            true => transaction.list_unproven_follow_ups(&messages)?,
            false => Vec::new(),
        };
        Ok(Summary { messages, unproven_ids, completeness, guard: None })
    }
}

/// Stores the result of the records of `tried` from `start` on. `revocations` may be later than the
/// list of its trial.
fn store_messages(
    transaction: &Transaction,
    tried: &TriedPage,
    start: u64,
    network: &Network,
    revocations: &RevocationList,
) -> StorageResult<()> {
    let schedule = network.get_schedule();
    if tried.is_key_missing() {
        let (mailbox, period) = (tried.page.mailbox, tried.page.log.period);
        transaction.add_warning(mailbox, WarningCause::MissingKey, period..period + 1, schedule)?;
    }
    for decrypted in tried.iterate_decrypted_records(transaction, start) {
        let DecryptedRecord { record, part, mut entry } = decrypted?;
        entry.iter_mut().for_each(|entry| entry.apply_revocations(network, revocations));
        if let Some(part) = part {
            transaction.add_part(tried.page.mailbox, record, part, entry, schedule)?;
        } else if let Some(entry) = entry {
            transaction.add_fetched_message(&entry, record.get_expiry_s(), schedule)?;
        }
    }
    Ok(())
}
