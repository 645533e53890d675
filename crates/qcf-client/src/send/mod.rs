//! Requests and replies: from a draft through the mixing to a receipt.
//!
//! Nothing that a sender does on her link depends on the recipient, on a receipt or on a decryption.

mod address_hint;
mod attempt;
mod backup;
mod backup_status;
mod claim;
mod collection;
mod commit_padding;
mod content;
mod deletion;
mod delivery;
mod direct_copies;
mod drafts;
mod editing;
mod log_search;
mod lost_notes;
mod note_size;
mod outbox;
mod path;
mod preparation;
mod privacy;
mod profile_copy;
mod progress;
mod queue;
mod queue_state;
mod records;
mod sealing;
mod status;
mod submission;
mod sync_schedule;
mod sync_steps;
mod sync_store;
mod sync_upload;
mod turn;

use std::future::pending;

use qcf_protocol::{Address, Digest, LogId, ServerIndex, reply::SessionKey};

#[cfg(test)]
pub(crate) use self::sync_store::CommitDuration;
pub use self::{
    address_hint::AddressHint,
    backup::BackupReport,
    backup_status::{BackupStatus, UnfinishedSends},
    claim::ClaimedDraft,
    deletion::Deletion,
    drafts::{Draft, DraftStatus, Recipient},
    editing::DraftConflict,
    log_search::SearchResult,
    note_size::NoteSize,
    outbox::OutboxEntry,
    path::MAX_SHORT_SLOT_S,
    privacy::PrivacyWarning,
    progress::{SendOptions, SendProgress},
    queue::{QueueReport, SyncDifference},
    queue_state::QueueState,
    records::{Note, RecordBuilder},
    status::{PendingReceipt, SendStatus},
    sync_steps::{PaddingReport, upload_padding},
    sync_upload::{QueueDelay, SyncUpload},
};
pub(crate) use self::{
    drafts::SentDraft, note_size::format_characters, sync_steps::DownloadGuards,
    sync_upload::PreparedUpload,
};
use crate::{
    Client, Error,
    core::{Outcome, Traffic},
};

/// The result of a request or reply.
#[derive(Clone, Debug)]
#[non_exhaustive]
#[must_use = "the record is saved only if `outcome` says so"]
pub struct SendReport {
    pub outcome: Outcome,
    /// The id under which the profile keeps the note, and sends it again after a refusal.
    pub draft_id: Digest,
    /// Always true: the note is on disk before a send waits for the profile's lock.
    pub is_draft_stored: bool,
    /// For [`Outcome::Refused`], whether the user has queued the same text since, so that it can still arrive.
    pub has_queued_copy: bool,
    /// The record's id and log. `None` if the send was refused before it had an outbox entry.
    pub id: Option<Digest>,
    pub log: Option<LogId>,
    /// The records of the note, without its backup. `id` and the receipt are those of the last.
    pub record_count: usize,
    /// Whether only some of those arrive: see [`SendStatus::Incomplete`]. `outcome` is then
    /// [`Outcome::Unresolvable`], and `is_accepted` is false.
    pub is_incomplete: bool,
    /// The recipient; `None` for the reply to an anonymous request.
    pub address: Option<Address>,
    /// Present for a reply that was not refused.
    pub session_key: Option<SessionKey>,
    /// Whether the network has acknowledged the envelope, and that of its backup if it needs one. That
    /// does not make the record saved.
    pub is_accepted: bool,
    /// The indexes of the servers that signed the envelope's acceptance. They deliver the record with
    /// no further step by its sender. `None` before that.
    pub acceptance_signers: Option<Vec<ServerIndex>>,
    /// Whether a quorum of servers has the request's backup. `None` for a record that gets none: a reply,
    /// a named request, or any of a profile without a codename.
    pub is_backed_up: Option<bool>,
    /// Present if `is_backed_up` is.
    pub backup_status: Option<BackupStatus>,
    /// For [`Outcome::Unknown`], the agreed time from which the receipt can be collected, in Unix
    /// milliseconds.
    pub receipt_due_ms: Option<u64>,
    /// That of the slot which the record took.
    pub privacy_warning: Option<PrivacyWarning>,
    /// The sum over the call's connections.
    pub traffic: Traffic,
}

impl Client {
    /// Sends an anonymous request, and waits for its receipt: about 12 minutes at the default slot
    /// length. It needs no registration, and replies arrive in [`Mailbox::Random`](crate::Mailbox)
    /// or [`Mailbox::Reply`](crate::Mailbox).
    pub async fn send(&self, recipient: &Address, note: &Note) -> Result<SendReport, Error> {
        self.send_draft(&create_request_draft(recipient, note, false)).await
    }

    /// Sends a request that proves the profile's address. It is signed, so the recipient can prove
    /// to anyone who wrote it: tell the user first. The proof leaves room for about 100 characters
    /// of English. Replies arrive in [`Mailbox::Own`](crate::Mailbox).
    pub async fn send_named(&self, recipient: &Address, note: &Note) -> Result<SendReport, Error> {
        self.send_draft(&create_request_draft(recipient, note, true)).await
    }

    /// Answers the fetched request `id`. This tells its sender that the address is registered, so
    /// call it only at the user's command. If `id` is a reply, sends a follow-up,
    /// which is a request in the same thread.
    pub async fn reply(&self, id: &Digest, note: &Note) -> Result<SendReport, Error> {
        self.send_draft(&Draft::new(Recipient::SenderOf { request_id: *id }, note.as_str())).await
    }

    /// Sends a request or a reply. The profile keeps `draft` from before the first network call,
    /// whatever the outcome. Fails if `draft.id` has another status than [`DraftStatus::Unsent`].
    ///
    /// It takes a note with the same recipient and text out of the queue, and fails with
    /// [`InputError::NoteBeingSent`](crate::InputError::NoteBeingSent) while a sync's upload of one is unresolved.
    pub async fn send_draft(&self, draft: &Draft) -> Result<SendReport, Error> {
        self.send_with_options(draft, &SendOptions::default(), pending()).await
    }
}

fn create_request_draft(recipient: &Address, note: &Note, is_named: bool) -> Draft {
    Draft::new(
        Recipient::Address { address: recipient.as_str().to_owned(), is_named },
        note.as_str(),
    )
}
