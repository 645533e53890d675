//! Requests, replies and the outbox.

use std::{future::pending, sync::Arc};

use qcf_client::{
    BackupStatus, Digest, Error, InputError, Network, Profile, Recipient, SendOptions, SendStatus,
    explanation::{describe_entry, describe_outcome, describe_search_result},
};
use tokio::task::block_in_place;

use crate::{
    client::Client,
    convert::{convert_key, format_address, parse_address, parse_id},
    drafts::Draft,
    error::Result,
    receipt::Receipt,
};

/// What became of a record. `Saved` and `Refused` never change.
#[derive(uniffi::Enum)]
pub enum Outcome {
    /// A quorum saved it, and there is a receipt.
    Saved,
    /// It will never appear, so it is safe to send the note again.
    Refused,
    /// It has no receipt yet. Do not send it again; `sync`, `watch` or `resolve_outbox` collects it.
    Unknown,
    /// It may or may not have arrived, and the network will give no receipt. Offer `search_unknown_records`
    /// before the user sends it again, and advise another connection for that. It is also the outcome of a
    /// note of which only a part arrives, as `explanation` then says.
    Unresolvable,
}

/// The result of a request or reply.
#[derive(uniffi::Record)]
pub struct SendReport {
    pub outcome: Outcome,
    /// What the outcome means for the user, in English.
    pub explanation: String,
    /// The technical cause of a refused or unknown outcome.
    pub reason: Option<String>,
    /// The id of the outbox entry. Absent if the send was refused before a record was created.
    pub id: Option<String>,
    /// Present if the record is saved.
    pub receipt: Option<Receipt>,
    /// Present for a reply that was not refused.
    pub session_key: Option<Vec<u8>>,
    /// Whether the network has acknowledged the record, and the backup that it needs. That does not make it
    /// saved.
    pub is_accepted: bool,
    /// If false, the codename may not restore this request until `back_up_requests` has run, or a later
    /// call has collected the backup's receipt.
    pub is_backed_up: Option<bool>,
    /// For an unknown outcome, the agreed time at which the receipt is due, in Unix milliseconds.
    pub receipt_due_ms: Option<u64>,
    /// Like `get_privacy_warning`, for the slot that the record took.
    pub privacy_warning: Option<String>,
    /// The indexes of the servers that signed the envelope's acceptance. They deliver the record with no
    /// further step by the app. Absent before that.
    #[uniffi(default = None)]
    pub acceptance_signers: Option<Vec<u16>>,
    /// The records that the note takes.
    #[uniffi(default = 1)]
    pub record_count: u32,
}

/// The steps of a send, in order.
#[derive(uniffi::Enum)]
pub enum SendProgress {
    /// Getting a fresh checkpoint, and the keys of a slot.
    Connecting,
    /// Doing the proof of work. Deleting the draft still cancels the send.
    Working { percent: u8 },
    /// The note is in this outbox entry, and may have left the device.
    Uploading { id: String },
    /// The network has the record on disk, and the backup that it needs, so the app may quit. It is not saved yet.
    Accepted { id: String, receipt_due_ms: u64 },
}

/// Is called on a thread of the library, and must return at once.
#[uniffi::export(with_foreign)]
pub trait SendListener: Send + Sync {
    /// `description` says the same in English.
    fn on_progress(&self, progress: SendProgress, description: String);
}

/// A record that this profile has sent.
#[derive(uniffi::Record)]
pub struct OutboxEntry {
    pub id: String,
    pub outcome: Outcome,
    /// What the outcome means for the user, in English.
    pub explanation: String,
    /// The recipient; absent for the reply to an anonymous request.
    pub address: Option<String>,
    /// Present for a reply.
    pub session_key: Option<Vec<u8>>,
    /// Absent a month after the receipt, and for an entry that release 0.1 stored.
    pub note: Option<String>,
    /// Whether a quorum of servers has the record. `is_backed_up` says the same of its backup.
    pub is_accepted: bool,
    /// Present for an unknown outcome, unless only `search_unknown_records` can resolve it.
    pub receipt_due_ms: Option<u64>,
    /// Whether a quorum of servers has its codename backup. Absent if it needs none.
    #[uniffi(default = None)]
    pub is_backed_up: Option<bool>,
    /// Whether it is signed with the profile's address. Absent if `note` is.
    #[uniffi(default = None)]
    pub is_named: Option<bool>,
}

/// An outbox entry that a search has left neither saved nor refused.
#[derive(uniffi::Record)]
pub struct UnresolvedEntry {
    pub id: String,
    /// Why, and what the user can do, in English.
    pub explanation: String,
}

#[uniffi::export]
impl Client {
    /// Sends an anonymous request with a note that fits in one record. Needs no registration.
    /// It waits for the receipt, about 12 minutes on a real network; `send_draft` shows progress.
    pub async fn send(&self, address: String, note: String) -> Result<SendReport> {
        self.run_send(parse_request(&address, note, false)?, SendOptions::default()).await
    }

    /// Sends a request that proves the profile's address. The proof leaves room for about 100 characters of
    /// English. It is signed, so the recipient can prove to anyone who wrote it: tell the user first.
    pub async fn send_named(&self, address: String, note: String) -> Result<SendReport> {
        self.run_send(parse_request(&address, note, true)?, SendOptions::default()).await
    }

    /// Answers a fetched request. This tells its sender that the address is registered, so call it
    /// only at the user's command. With the id of a reply, it sends a follow-up.
    pub async fn reply(&self, request_id: String, note: String) -> Result<SendReport> {
        let recipient = Recipient::SenderOf { request_id: parse_id(&request_id)? };
        let draft = qcf_client::Draft::new(recipient, note);
        self.run_send(draft, SendOptions::default()).await
    }

    /// Sends a draft, which need not have been saved. Without `waits_for_receipt`, it returns
    /// `Unknown` once the network has accepted the record. A note of several records needs
    /// `allows_several_records`: see `measure_draft`. A note that fails for its size is kept as a draft.
    #[uniffi::method(default(waits_for_receipt = true, listener = None, allows_several_records = false))]
    pub async fn send_draft(
        &self,
        draft: Draft,
        waits_for_receipt: bool,
        listener: Option<Arc<dyn SendListener>>,
        allows_several_records: bool,
    ) -> Result<SendReport> {
        let draft = draft.try_into()?;
        let options = SendOptions::default().with_progress(move |progress| {
            listener.iter().for_each(|it| it.on_progress(progress.into(), progress.to_string()));
        });
        let options = if waits_for_receipt { options } else { options.without_waiting() };
        let options = if allows_several_records { options.with_several_records() } else { options };
        self.run_send(draft, options).await
    }

    /// Does the proof of work for the next send, which then skips it for at least 30 minutes. It connects
    /// first, which shows a watcher that the user is about to write, so call it only with her consent.
    /// Returns a sentence if the network would refuse a send now.
    pub async fn prepare_send(&self) -> Result<Option<String>> {
        let result = self.run(|client| async move { Ok(client.prepare_send().await?) }).await?;
        Ok(result.err().map(|refusal| qcf_client::explanation::describe_refusal(&refusal).into()))
    }

    /// Returns the outbox as it is stored, oldest first. Uses no network.
    pub async fn list_outbox(&self) -> Result<Vec<OutboxEntry>> {
        let network = self.get_network();
        self.run_offline(move |profile| list_entries(profile, &network)).await
    }

    /// Collects the receipts that are due, and returns the outbox, oldest first.
    pub async fn resolve_outbox(&self) -> Result<Vec<OutboxEntry>> {
        self.run(|client| async move { Ok(client.resolve_outbox().await?) }).await?;
        self.list_outbox().await
    }

    /// Looks in its recipient's mailbox for each record that has no receipt, or only for that of the
    /// outbox entry `id`. That makes it saved, or after its expiry refused. It can show an observer whom
    /// the user wrote to, so call it only at the user's command. Returns the entries that stay unknown.
    #[uniffi::method(default(id = None))]
    pub async fn search_unknown_records(&self, id: Option<String>) -> Result<Vec<UnresolvedEntry>> {
        let id = id.as_deref().map(parse_id).transpose()?;
        let results = self.run(|client| async move {
            Ok(match id {
                Some(id) => vec![(id, client.search_unknown_record(&id).await?)],
                None => client.search_unknown_records().await?,
            })
        });
        let convert_result = |(id, result): (Digest, _)| {
            Some(UnresolvedEntry {
                id: id.to_string(),
                explanation: describe_search_result(result)?,
            })
        };
        Ok(results.await?.into_iter().filter_map(convert_result).collect())
    }

    /// Returns a sentence if `address` has a likely typo or a look-alike letter. Show it before the
    /// send, and have the user confirm, as for an empty note. Uses no network.
    pub fn find_address_hint(&self, address: String) -> Result<Option<String>> {
        Ok(self.inner.find_address_hint(&parse_address(&address)?).map(|hint| hint.to_string()))
    }

    /// Returns a sentence if `note` has characters that its writer cannot see, such as a watermark. Show
    /// it before the send, and have the user confirm. Uses no network.
    pub fn find_note_hint(&self, note: String) -> Option<String> {
        qcf_client::explanation::find_hidden_characters(&note).map(|hint| hint.to_string())
    }

    /// Returns why this network does not hide a recipient from someone who watches the connection,
    /// if it does not. Show it before the user sends.
    pub fn get_privacy_warning(&self) -> Option<String> {
        self.inner.get_privacy_warning().map(|warning| warning.to_string())
    }
}

impl Client {
    /// The profile has `draft` by the time that any cancellation takes effect.
    async fn run_send(&self, draft: qcf_client::Draft, options: SendOptions) -> Result<SendReport> {
        let report = self.run(|client| async move {
            // A cancellation waits for this step, so it must not wait for the profile's lock.
            let result = match block_in_place(|| client.try_claim_draft(&draft, &options)) {
                Ok(Some(claimed)) => client.send_claimed_draft(claimed, &options, pending()).await,
                Ok(None) => client.send_with_options(&draft, &options, pending()).await,
                Err(error) => Err(error),
            };
            if let Err(Error::Input(
                InputError::NoteTooLong { .. } | InputError::SeveralRecordsUnconfirmed(_),
            )) = result
            {
                block_in_place(|| keep_draft(client.get_profile(), &draft))?;
            }
            Ok(result?)
        });
        Ok(SendReport::new(report.await?, &self.get_network()))
    }
}

impl SendReport {
    fn new(report: qcf_client::SendReport, network: &Network) -> Self {
        use qcf_client::Outcome::{Refused, Saved, Unknown, Unresolvable};
        let explanation = describe_outcome(&report, network);
        let (outcome, reason, receipt) = match report.outcome {
            Saved(receipt) => (Outcome::Saved, None, Some(Receipt::new(&receipt, network))),
            Refused(refusal) => (Outcome::Refused, Some(refusal.to_string()), None),
            Unknown(cause) => (Outcome::Unknown, Some(cause.to_string()), None),
            Unresolvable => (Outcome::Unresolvable, None, None),
        };
        let id = report.id.map(|id| id.to_string());
        Self {
            outcome,
            explanation,
            reason,
            id,
            receipt,
            session_key: report.session_key.map(convert_key),
            is_accepted: report.is_accepted,
            acceptance_signers: report.acceptance_signers,
            record_count: report.record_count as u32,
            is_backed_up: report.is_backed_up,
            receipt_due_ms: report.receipt_due_ms,
            privacy_warning: report.privacy_warning.map(|warning| warning.to_string()),
        }
    }
}

impl From<&SendStatus> for Outcome {
    fn from(status: &SendStatus) -> Self {
        match status {
            SendStatus::Saved(_) => Self::Saved,
            SendStatus::Refused => Self::Refused,
            SendStatus::Unknown
            | SendStatus::Uploading(..)
            | SendStatus::Accepted(_)
            | SendStatus::KeyAbandoned(_) => Self::Unknown,
            SendStatus::Unresolvable
            | SendStatus::AcceptedWithoutReceipt
            | SendStatus::Incomplete => Self::Unresolvable,
        }
    }
}

impl From<qcf_client::SendProgress> for SendProgress {
    fn from(progress: qcf_client::SendProgress) -> Self {
        use qcf_client::SendProgress::{Accepted, Connecting, Uploading, Working};
        match progress {
            Connecting => Self::Connecting,
            Working { percent } => Self::Working { percent },
            Uploading { id } => Self::Uploading { id: id.to_string() },
            Accepted { id, receipt_due_ms, .. } => {
                Self::Accepted { id: id.to_string(), receipt_due_ms }
            }
        }
    }
}

fn parse_request(address: &str, note: String, is_named: bool) -> Result<qcf_client::Draft> {
    let address = parse_address(address)?.as_str().to_owned();
    Ok(qcf_client::Draft::new(Recipient::Address { address, is_named }, note))
}

fn list_entries(profile: &Profile, network: &Network) -> Result<Vec<OutboxEntry>> {
    let convert_entry = |entry: qcf_client::OutboxEntry| {
        let draft = profile.get_sent_draft(&entry.get_id())?;
        let backup_status = profile.get_backup_status(&entry.get_id())?;
        Ok(OutboxEntry {
            id: entry.get_id().to_string(),
            is_named: draft.as_ref().map(qcf_client::Draft::is_named),
            note: draft.map(|draft| draft.note),
            outcome: (&entry.status).into(),
            explanation: describe_entry(profile, &entry, network)?,
            is_accepted: entry.status.is_accepted(),
            is_backed_up: backup_status.map(BackupStatus::is_agreed),
            receipt_due_ms: entry.status.get_pending_receipt().map(|pending| pending.due_ms),
            address: entry.address.as_ref().map(format_address),
            session_key: entry.session_key.map(convert_key),
        })
    };
    profile.list_outbox()?.into_iter().map(convert_entry).collect()
}

/// Stores `draft`, unless a repeated call has stored its text under another id.
fn keep_draft(profile: &Profile, draft: &qcf_client::Draft) -> Result<()> {
    if profile.get_draft_status(&draft.id)?.is_some()
        || profile.find_draft_with_text(draft)?.is_none()
    {
        profile.save_draft(draft)?;
    }
    Ok(())
}
