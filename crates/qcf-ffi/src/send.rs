//! Requests, replies and the outbox.

use qcf_client::{Network, Note, Profile, SendStatus};

use crate::{
    client::Client,
    convert::{convert_key, format_address, parse_address, parse_id},
    drafts::Draft,
    error::{QcfError, Result},
    receipt::Receipt,
};

/// What became of a record. Only `Unknown` ever changes.
#[derive(uniffi::Enum)]
pub enum Outcome {
    /// A quorum saved it, and there is a receipt.
    Saved,
    /// It will never appear, so it is safe to send the note again.
    Refused,
    /// It may or may not appear. Do not send it again; resolve the outbox later.
    Unknown,
    /// Its period was deleted while its outcome was unknown.
    Unresolvable,
}

/// The result of a request or reply.
#[derive(uniffi::Record)]
pub struct SendReport {
    pub outcome: Outcome,
    /// Why the outcome is refused or unknown.
    pub reason: Option<String>,
    /// The id of the outbox entry. Absent if the send was refused before a record was created.
    pub id: Option<String>,
    /// Present if the record is saved.
    pub receipt: Option<Receipt>,
    /// Present for a reply that was not refused.
    pub session_key: Option<Vec<u8>>,
}

/// A record that this profile has sent.
#[derive(uniffi::Record)]
pub struct OutboxEntry {
    pub id: String,
    pub outcome: Outcome,
    /// The recipient; absent for the reply to an anonymous request.
    pub address: Option<String>,
    /// Present for a reply.
    pub session_key: Option<Vec<u8>>,
    /// Absent a month after the receipt, and for an entry that release 0.1 stored.
    pub note: Option<String>,
}

#[uniffi::export]
impl Client {
    /// Sends an anonymous request with a note of at most 256 bytes of UTF-8. Needs no registration.
    pub async fn send(&self, address: String, note: String) -> Result<SendReport> {
        let (address, note) = (parse_address(&address)?, parse_note(note)?);
        let report = self.run(|client| async move { Ok(client.send(&address, &note).await?) });
        Ok(SendReport::new(report.await?, &self.get_network()))
    }

    /// Sends a request that proves the profile's address. That address and the note share about 95
    /// bytes.
    pub async fn send_named(&self, address: String, note: String) -> Result<SendReport> {
        let (address, note) = (parse_address(&address)?, parse_note(note)?);
        let report =
            self.run(|client| async move { Ok(client.send_named(&address, &note).await?) });
        Ok(SendReport::new(report.await?, &self.get_network()))
    }

    /// Answers a fetched request. This tells its sender that the address is registered, so call it
    /// only at the user's command.
    pub async fn reply(&self, request_id: String, note: String) -> Result<SendReport> {
        let (id, note) = (parse_id(&request_id)?, parse_note(note)?);
        let report = self.run(|client| async move { Ok(client.reply(&id, &note).await?) });
        Ok(SendReport::new(report.await?, &self.get_network()))
    }

    /// Sends a draft, which need not have been saved.
    pub async fn send_draft(&self, draft: Draft) -> Result<SendReport> {
        let draft = draft.try_into()?;
        let report = self.run(|client| async move { Ok(client.send_draft(&draft).await?) });
        Ok(SendReport::new(report.await?, &self.get_network()))
    }

    /// Returns the outbox as it is stored, oldest first. Uses no network.
    pub async fn list_outbox(&self) -> Result<Vec<OutboxEntry>> {
        self.run_offline(list_entries).await
    }

    /// Tries to resolve every unknown outcome, and returns the outbox, oldest first.
    pub async fn resolve_outbox(&self) -> Result<Vec<OutboxEntry>> {
        self.run(|client| async move { Ok(client.resolve_outbox().await?) }).await?;
        self.list_outbox().await
    }
}

impl SendReport {
    fn new(report: qcf_client::SendReport, network: &Network) -> Self {
        use qcf_client::Outcome::{Refused, Saved, Unknown, Unresolvable};
        let (outcome, reason, receipt) = match report.outcome {
            Saved(receipt) => (Outcome::Saved, None, Some(Receipt::new(&receipt, network))),
            Refused(refusal) => (Outcome::Refused, Some(refusal.to_string()), None),
            Unknown(unanswered) => (Outcome::Unknown, Some(unanswered.to_string()), None),
            Unresolvable => (Outcome::Unresolvable, None, None),
        };
        let id = report.id.map(|id| id.to_string());
        Self { outcome, reason, id, receipt, session_key: report.session_key.map(convert_key) }
    }
}

fn list_entries(profile: &Profile) -> Result<Vec<OutboxEntry>> {
    let convert_entry = |entry: qcf_client::OutboxEntry| {
        Ok(OutboxEntry {
            id: entry.get_id().to_string(),
            note: profile.get_sent_draft(&entry.get_id())?.map(|draft| draft.note.clone()),
            outcome: match entry.status {
                SendStatus::Saved(_) => Outcome::Saved,
                SendStatus::Refused => Outcome::Refused,
                SendStatus::Unknown => Outcome::Unknown,
                SendStatus::Unresolvable => Outcome::Unresolvable,
            },
            address: entry.address.as_ref().map(format_address),
            session_key: entry.session_key.map(convert_key),
        })
    };
    profile.list_outbox()?.into_iter().map(convert_entry).collect()
}

fn parse_note(note: String) -> Result<Note> {
    Note::new(note).map_err(|error| QcfError::InvalidInput(error.to_string()))
}
