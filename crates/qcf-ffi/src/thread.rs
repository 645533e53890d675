//! Threads.

use crate::{
    client::Client,
    convert::{format_address, parse_id},
    error::Result,
    message::Message,
    send::Outcome,
};

/// One step of a thread.
#[derive(uniffi::Enum)]
pub enum ThreadEntry {
    Received { message: Message },
    Sent { sent: SentNote },
}

/// A request, follow-up or reply of this profile.
#[derive(uniffi::Record)]
pub struct SentNote {
    pub id: String,
    /// Absent for the reply to an anonymous source.
    pub address: Option<String>,
    /// Empty once the profile has erased it.
    pub note: String,
    /// Agreed time in Unix milliseconds.
    pub time_ms: Option<u64>,
    /// Absent for a request that was restored from a codename.
    pub outcome: Option<Outcome>,
    /// Whether a quorum of servers is known to have it. For a restored request, its backup tells.
    #[uniffi(default = false)]
    pub is_accepted: bool,
}

#[uniffi::export]
impl Client {
    /// Returns the thread of a message, an outbox entry or a restored request. Uses no network.
    pub async fn get_thread_id(&self, id: String) -> Result<Option<String>> {
        let id = parse_id(&id)?;
        self.run_offline(move |profile| Ok(profile.get_thread_id(&id)?.map(|it| it.to_string())))
            .await
    }

    /// Returns a sentence for each way in which the deletion of `ids` would end follow-ups. Show them
    /// before the deletion. Uses no network.
    pub async fn list_deletion_warnings(&self, ids: Vec<String>) -> Result<Vec<String>> {
        let ids = ids.iter().map(|id| parse_id(id)).collect::<Result<Vec<_>>>()?;
        let texts = self.run_offline(move |profile| Ok(profile.list_deletion_warnings(&ids)?));
        Ok(texts.await?.into_iter().map(str::to_owned).collect())
    }

    /// Returns the requests that a codename has restored, which have no outbox entry. Uses no network.
    pub async fn list_restored_requests(&self) -> Result<Vec<SentNote>> {
        let requests = self.run_offline(|profile| Ok(profile.list_restored_requests()?)).await?;
        Ok(requests.into_iter().map(Into::into).collect())
    }

    /// Returns what the profile holds of the thread, oldest first. Uses no network.
    pub async fn list_thread(&self, thread_id: String) -> Result<Vec<ThreadEntry>> {
        let thread_id = parse_id(&thread_id)?;
        let entries = self.run_offline(move |profile| Ok(profile.list_thread(&thread_id)?)).await?;
        let convert_entry = |entry| match entry {
            qcf_client::ThreadEntry::Received(it) => ThreadEntry::Received { message: it.into() },
            qcf_client::ThreadEntry::Sent(it) => ThreadEntry::Sent { sent: it.into() },
        };
        Ok(entries.into_iter().map(convert_entry).collect())
    }
}

impl From<qcf_client::SentNote> for SentNote {
    fn from(sent: qcf_client::SentNote) -> Self {
        Self {
            id: sent.id.to_string(),
            address: sent.address.as_ref().map(format_address),
            note: sent.note,
            time_ms: sent.time_ms,
            outcome: sent.status.as_ref().map(Into::into),
            is_accepted: sent.is_agreed,
        }
    }
}
