//! The notes that later syncs send.

use qcf_client::SendOptions;

use crate::{
    client::Client,
    drafts::{Draft, convert_draft},
    error::Result,
};

/// The result of `queue_draft`.
#[derive(uniffi::Record)]
pub struct QueueReport {
    pub draft_id: String,
    pub record_count: u32,
    /// Present if the note will make the profile's syncs stand out, or if a sync is uploading the same text
    /// already, in English. Show it: in the first case the user can still `delete` the draft.
    pub warning: Option<String>,
}

/// What the upload of a sync has done.
#[derive(uniffi::Record)]
pub struct SyncUpload {
    /// Whether a server has answered the upload, be it a note or padding.
    pub is_confirmed: bool,
    /// The outbox entries of the queued notes that the servers are now known to have accepted.
    pub accepted_ids: Vec<String>,
    /// The queued notes that are not accepted yet.
    pub queued_count: u32,
    /// Why the next of those waits for a later sync, in English.
    pub delay: Option<String>,
    /// Every sync lists one until its draft is edited, queued, sent or deleted.
    pub rejected_drafts: Vec<RejectedDraft>,
    /// The outbox entries that syncs have uploaded, and that may not have arrived. Show their `explanation`.
    /// Every sync lists one until it is saved, deleted or sent again.
    pub possibly_lost_ids: Vec<String>,
    /// Why the profile's syncs stand out, in English. Show each to the user.
    pub warnings: Vec<String>,
}

/// A queued note that can no longer be sent, and is an ordinary draft again.
#[derive(uniffi::Record)]
pub struct RejectedDraft {
    pub draft_id: String,
    pub reason: String,
}

#[uniffi::export]
impl Client {
    /// Checks `draft` like a send, and stores it for later calls of `sync`, which send it exactly once. Uses no
    /// network. `delete` cancels it, and changing or sending the draft takes it out of the queue.
    #[uniffi::method(default(allows_several_records = false))]
    pub async fn queue_draft(
        &self,
        draft: Draft,
        allows_several_records: bool,
    ) -> Result<QueueReport> {
        let (client, mut options) = (self.inner.clone(), SendOptions::default());
        if allows_several_records {
            options = options.with_several_records();
        }
        let report =
            self.run_offline(move |_| Ok(client.queue_draft(&draft.try_into()?, &options)?));
        let report = report.await?;
        let warning =
            report.needs_extra_mailbox.then_some(qcf_client::QueueReport::EXTRA_MAILBOX_TEXT);
        let warning =
            warning.or(report.is_uploading.then_some(qcf_client::QueueReport::UPLOADING_TEXT));
        Ok(QueueReport {
            draft_id: report.draft_id.to_string(),
            record_count: report.record_count as u32,
            warning: warning.map(str::to_owned),
        })
    }

    /// Returns the drafts that wait for a sync, in the order in which they will be sent. `list_drafts` has
    /// them too.
    pub async fn list_queued_drafts(&self) -> Result<Vec<Draft>> {
        let drafts = self.run_offline(|profile| Ok(profile.list_queued_drafts()?)).await?;
        Ok(drafts.into_iter().map(|draft| convert_draft((draft, false))).collect())
    }

    /// Collects the receipts that are due, also those of queued notes, which nothing else does. That shows a
    /// watcher of the connection that the user has written, so call it only at her command.
    pub async fn collect_all_receipts(&self) -> Result<()> {
        self.run(|client| async move { Ok(client.collect_all_receipts().await.map(drop)?) }).await
    }
}

impl From<qcf_client::SyncUpload> for SyncUpload {
    fn from(upload: qcf_client::SyncUpload) -> Self {
        let rejected_drafts = upload.rejected_drafts.iter().map(|(id, error)| RejectedDraft {
            draft_id: id.to_string(),
            reason: error.to_string(),
        });
        Self {
            is_confirmed: upload.is_confirmed,
            accepted_ids: upload.accepted_ids.iter().map(ToString::to_string).collect(),
            queued_count: upload.queued_count as u32,
            delay: upload.delay.map(|delay| delay.to_string()),
            rejected_drafts: rejected_drafts.collect(),
            possibly_lost_ids: upload.possibly_lost_ids.iter().map(ToString::to_string).collect(),
            warnings: upload.differences.iter().map(ToString::to_string).collect(),
        }
    }
}
