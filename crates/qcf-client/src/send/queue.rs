//! The drafts that later syncs send, and what makes a profile's syncs differ from everyone else's.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{Address, Digest};

use super::{Draft, SendOptions, collection::Caller};
use crate::{
    Client, Error, InputError, Mailbox, Profile, ProfileError, ProfileErrorKind,
    profile::{Entry, StorageResult, Transaction},
};

/// The result of [`Client::queue_draft`].
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct QueueReport {
    pub draft_id: Digest,
    /// Whether a sync has started to upload the same text, so that nothing was added. `draft_id` is then that of
    /// the earlier draft, which can no longer be cancelled. Show [`Self::UPLOADING_TEXT`].
    pub is_uploading: bool,
    /// The recipient; `None` for the reply to an anonymous request.
    pub address: Option<Address>,
    /// The records of the note, without its backup.
    pub record_count: usize,
    /// Whether its replies will need a further mailbox or the profile reads one already, which makes its
    /// syncs stand out for a month. Show [`Self::EXTRA_MAILBOX_TEXT`] then: she can still delete the draft.
    pub needs_extra_mailbox: bool,
}

/// Why someone who watches a profile's syncs can tell them from those of a profile that has never written.
/// `Display` says that in English.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum SyncDifference {
    /// The profile reads this many mailboxes beside its one.
    ExtraMailboxes(usize),
    /// A note that was not queued awaits its receipt, which a sync collects.
    PendingReceipt,
}

/// The id of an outbox entry that a sync has sent, while it awaits its receipt.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct QueuedSend(pub Digest);

impl Entry for QueuedSend {
    const TABLE: &'static str = "queued_send";
    type Key = Digest;

    fn get_key(&self) -> Digest {
        self.0
    }
}

impl QueueReport {
    pub const UPLOADING_TEXT: &str = "A sync has started to send this note already, so it was not queued a second \
        time. It may have arrived, and cannot be cancelled now. Later syncs send it again only if it has not.";
    pub const EXTRA_MAILBOX_TEXT: &str = "Once this note is sent, this profile stands out for a month: its \
        syncs read one more mailbox, so someone who watches your connection can tell that you have written. \
        That is the case after a note to a second recipient, an anonymous note from a registered profile, or a \
        restore. To avoid it, delete the note and queue it in another profile, on another device or network.";
}

impl fmt::Display for SyncDifference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("This profile stands out: ")?;
        match self {
            Self::ExtraMailboxes(count) => write!(
                formatter,
                "it reads {} mailboxes instead of one, so someone who watches your connection can tell that \
                 you await a reply. That ends a month after the requests or their restore, or when you delete them.",
                count + 1
            ),
            Self::PendingReceipt => formatter.write_str(
                "its syncs ask for the receipt of a note that was not queued, so someone who watches your \
                 connection can tell that you have written. That ends with the receipt.",
            ),
        }
    }
}

impl Client {
    /// Checks `draft` like a send, and stores it for later calls of [`Self::sync`], which send it exactly
    /// once. It uses no network, and blocks on the disk. The progress listener of `options` is not called.
    ///
    /// [`Profile::delete_draft`] cancels it. Changing the draft, or sending its text directly, takes it out
    /// of the queue. Fails with [`InputError::NoteBeingSent`] while such a send is running or unconfirmed.
    pub fn queue_draft(&self, draft: &Draft, options: &SendOptions) -> Result<QueueReport, Error> {
        let network = self.core.get_network();
        let store_draft = |transaction: &Transaction| {
            if let Some(conflict) = transaction.find_conflict(draft, options.expected_version)? {
                return Ok(Err(conflict.cause));
            }
            if transaction.has_pending_direct_copy(draft)? {
                return Ok(Err(InputError::NoteBeingSent));
            }
            let checked = match transaction.check_draft(draft, options.allows_several_records)? {
                Ok(checked) => checked,
                Err(error) => return Ok(Err(error)),
            };
            let time_ms = transaction.get_agreed_time()?.map(|time| time.time_ms);
            if let Some((max_end_ms, error)) = checked.get_slot_limit(&network)
                && time_ms > Some(max_end_ms)
            {
                return Ok(Err(error));
            }
            transaction.store_network(&network)?;
            transaction.claim_queue()?;
            let draft_id = transaction.enqueue_draft(draft, checked.get_record_count())?;
            let is_uploading = draft_id != draft.id;
            Ok(Ok(QueueReport {
                draft_id,
                is_uploading,
                address: checked.get_recipient().cloned(),
                record_count: checked.get_record_count(),
                needs_extra_mailbox: !is_uploading && transaction.needs_extra_mailbox(draft)?
                    || transaction.count_extra_mailboxes()? > 0,
            }))
        };
        let report = match self.profile.without_lock_wait().write(store_draft) {
            // A kill during the wait for the lock leaves an ordinary draft.
            Err(ProfileError { kind: ProfileErrorKind::Locked, .. }) => {
                self.profile.defer_edit(draft, options.expected_version)?;
                self.profile.write(store_draft)
            }
            result => result,
        };
        Ok(report??)
    }
}

impl Profile {
    /// Returns whether a sync has sent outbox entry `id`, and it has no receipt yet. Only
    /// [`Client::collect_all_receipts`] asks for that.
    pub fn is_queued_send(&self, id: &Digest) -> Result<bool, ProfileError> {
        self.read(|transaction| Ok(transaction.get::<QueuedSend>(id)?.is_some()))
    }

    /// Returns why this profile's syncs stand out. Show each to the user.
    pub fn list_sync_differences(&self) -> Result<Vec<SyncDifference>, ProfileError> {
        self.read(|transaction| transaction.list_sync_differences())
    }
}

impl Transaction<'_> {
    fn count_extra_mailboxes(&self) -> StorageResult<usize> {
        let is_counted = |it: &Mailbox| !matches!(it, Mailbox::NoticeArchive | Mailbox::Desk(_));
        let mailboxes = self.list_subscriptions()?.into_iter().map(|it| it.mailbox);
        Ok(mailboxes.filter(is_counted).count().saturating_sub(1))
    }

    pub(super) fn list_sync_differences(&self) -> StorageResult<Vec<SyncDifference>> {
        let extra_count = self.count_extra_mailboxes()?;
        let has_pending_receipt = !self.list_collectable_sends(Caller::Sync)?.is_empty();
        let differences = [
            (extra_count > 0).then_some(SyncDifference::ExtraMailboxes(extra_count)),
            has_pending_receipt.then_some(SyncDifference::PendingReceipt),
        ];
        Ok(differences.into_iter().flatten().collect())
    }

    /// The first anonymous request of the queue that can share the random mailbox decides whom it serves.
    fn needs_extra_mailbox(&self, draft: &Draft) -> StorageResult<bool> {
        let Some(recipient) = self.find_anonymous_recipient(draft)? else { return Ok(false) };
        for queued in self.list_queued_drafts()? {
            if let Some(address) = self.find_anonymous_recipient(&queued)?
                && self.can_share_random_mailbox(&address)?
            {
                return Ok(address != recipient);
            }
        }
        Ok(true)
    }
}
