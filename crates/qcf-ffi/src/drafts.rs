//! Drafts, and deletion.

use std::collections::BTreeSet;

use qcf_client::{Digest, DraftStatus};

use crate::{
    client::Client,
    convert::{parse_id, parse_ids},
    error::{QcfError, Result},
};

/// A request or reply that has no outbox entry yet.
#[derive(uniffi::Record)]
pub struct Draft {
    /// One id is delivered at most once, whatever is repeated, killed or deleted.
    pub id: String,
    pub recipient: Recipient,
    pub note: String,
    /// Whether a call of any process was sending the draft when it was listed.
    #[uniffi(default = false)]
    pub is_sending: bool,
}

#[derive(uniffi::Enum)]
pub enum Recipient {
    /// The draft is a request. With `is_named`, it proves the profile's own address.
    Address { address: String, is_named: bool },
    /// The draft is a reply to this message.
    SenderOf { request_id: String },
}

/// The size of a draft's note, in characters: Unicode scalar values.
#[derive(uniffi::Record)]
pub struct NoteSize {
    pub character_count: u64,
    /// Absent if the note is too long to be sent.
    pub record_count: Option<u32>,
    /// About how many characters to cut, so that a note of several records fits in one, or one that is too
    /// long can be sent. Zero for a note of one record.
    pub excess_count: u64,
    /// The same in English, for a counter.
    pub description: String,
    /// Present for several records: what they cost the user, in English. Have her confirm it before
    /// `send_draft` with `allows_several_records`.
    pub warning: Option<String>,
}

/// What a deletion did.
#[derive(uniffi::Record)]
pub struct Deletion {
    /// Every message, outbox entry and draft that was overwritten.
    pub deleted_ids: Vec<String>,
    /// The drafts that were being sent. Nothing of them has left the device, and nothing will.
    pub cancelled_ids: Vec<String>,
    /// The outbox entries that it was too late to cancel: they have arrived, or still may.
    pub not_withdrawn_ids: Vec<String>,
}

/// Returns a draft with a random id. It is stored by saving or sending it.
#[uniffi::export]
pub fn create_draft(recipient: Recipient, note: String) -> Draft {
    Draft { id: qcf_client::Draft::generate_id().to_string(), recipient, note, is_sending: false }
}

/// Identifies the recipient and the note of `draft`, for `save_edit`.
#[uniffi::export]
pub fn get_draft_version(draft: Draft) -> Result<String> {
    Ok(qcf_client::Draft::try_from(draft)?.get_version().to_string())
}

#[uniffi::export]
impl Client {
    /// Stores `draft`, valid or not, in place of the one with its id. Fails if that one is being
    /// sent, was sent or was deleted.
    pub async fn save_draft(&self, draft: Draft) -> Result<()> {
        self.run_offline(move |profile| match profile.save_draft(&draft.try_into()?)? {
            DraftStatus::Unsent(_) => Ok(()),
            _ => Err(QcfError::from_argument("draft", "it is being sent, was sent or was deleted")),
        })
        .await
    }

    /// Like `save_draft`, for an app with several editors. `expected_version` is `get_draft_version` of the
    /// text from which the edit started. Returns the id of the draft that holds the text, which is a new
    /// one if another editor has changed, sent or deleted `draft`, or nothing if no new text was left to keep.
    pub async fn save_edit(
        &self,
        draft: Draft,
        expected_version: String,
    ) -> Result<Option<String>> {
        let (draft, version) = (qcf_client::Draft::try_from(draft)?, parse_id(&expected_version)?);
        self.run_offline(move |profile| {
            let conflict = profile.save_edit(&draft, Some(version))?;
            Ok(conflict.map_or(Some(draft.id), |it| it.copy_id).map(|id| id.to_string()))
        })
        .await
    }

    /// Returns the size of the note of `draft`, which need not be saved or have a valid recipient. Uses no
    /// network.
    pub async fn measure_draft(&self, draft: Draft) -> Result<NoteSize> {
        let size = self.run_offline(move |it| Ok(it.measure_draft(&draft.try_into()?)?)).await?;
        Ok(NoteSize {
            character_count: size.character_count as u64,
            record_count: size.record_count.map(|count| count as u32),
            excess_count: size.excess_count as u64,
            description: size.to_string(),
            warning: size.describe_cost(),
        })
    }

    /// Returns the draft that sends the note of a refused or unresolvable outbox entry again. Every caller
    /// gets the same id, so the note is resent once. Offer `search_unknown_records` first.
    pub async fn begin_resend(&self, entry_id: String) -> Result<Draft> {
        let draft =
            self.run_offline(move |profile| Ok(profile.begin_resend(&parse_id(&entry_id)?)?));
        Ok(convert_draft((draft.await?, false)))
    }

    /// Returns the drafts, oldest first. A send that was refused or cancelled before it had an
    /// outbox entry leaves its note here.
    pub async fn list_drafts(&self) -> Result<Vec<Draft>> {
        let drafts = self.run_offline(|profile| Ok(profile.list_drafts_with_sending_flag()?));
        Ok(drafts.await?.into_iter().map(convert_draft).collect())
    }

    /// Overwrites a message, an outbox entry or a draft, with its other versions. A received
    /// request takes this profile's replies and reply drafts with it. A sent request gets no more
    /// replies. A draft that is being sent is cancelled; once it has an outbox entry, the call
    /// fails and names that entry.
    pub async fn delete(&self, id: String) -> Result<Deletion> {
        self.delete_all(vec![id]).await
    }

    /// Like `delete` for each of `ids`. If one fails, none is deleted.
    pub async fn delete_all(&self, ids: Vec<String>) -> Result<Deletion> {
        let deletion =
            self.run_offline(move |profile| Ok(profile.delete_all(&parse_ids(&ids)?)?)).await?;
        let convert_ids = |ids: BTreeSet<Digest>| ids.iter().map(Digest::to_string).collect();
        Ok(Deletion {
            deleted_ids: convert_ids(deletion.deleted_ids),
            cancelled_ids: convert_ids(deletion.cancelled_ids),
            not_withdrawn_ids: convert_ids(deletion.not_withdrawn_ids),
        })
    }
}

impl TryFrom<Draft> for qcf_client::Draft {
    type Error = QcfError;

    fn try_from(draft: Draft) -> Result<Self> {
        let recipient = match draft.recipient {
            Recipient::Address { address, is_named } => {
                qcf_client::Recipient::Address { address, is_named }
            }
            Recipient::SenderOf { request_id } => {
                qcf_client::Recipient::SenderOf { request_id: parse_id(&request_id)? }
            }
        };
        Ok(Self { id: parse_id(&draft.id)?, recipient, note: draft.note })
    }
}

pub(crate) fn convert_draft((draft, is_sending): (qcf_client::Draft, bool)) -> Draft {
    let recipient = match draft.recipient {
        qcf_client::Recipient::Address { address, is_named } => {
            Recipient::Address { address, is_named }
        }
        qcf_client::Recipient::SenderOf { request_id } => {
            Recipient::SenderOf { request_id: request_id.to_string() }
        }
    };
    Draft { id: draft.id.to_string(), recipient, note: draft.note, is_sending }
}
