//! What a sync adds to its read, so that every profile reads one mailbox and makes one upload.

use futures::future::pending;
use tokio::time::Instant;

use super::budget::Downloads;
use crate::{
    Client, Error, FetchReport, ProfileError, QueueDelay, SyncUpload,
    send::{DownloadGuards, PreparedUpload},
};

impl Client {
    /// Precedes the plan and every connection.
    pub(super) async fn prepare_sync(&self) -> Result<PreparedUpload, ProfileError> {
        let core = self.core.clone();
        let prepare = self.profile.run_blocking(move |profile| {
            profile.open_random_mailbox(&core.get_network())?;
            profile.read(|transaction| {
                // The terms omit these.
                core.adopt_revocations(transaction.get_revocations()?);
                transaction.load_sync_state()
            })
        });
        Ok(self.prepare_upload(prepare.await?).await)
    }

    /// Makes the upload and collects the due receipts while `read` runs, and adds both to its report. A
    /// failure of `read` ends neither, since it may depend on what decrypts.
    pub(super) async fn upload_during(
        &self,
        read: impl Future<Output = Result<FetchReport, Error>>,
        prepared: PreparedUpload,
        deadline: Instant,
        downloads: &Downloads,
    ) -> Result<FetchReport, Error> {
        let (origin, guards) = (Instant::now(), DownloadGuards::default());
        let (read_guard, collection_guard) =
            (guards.read.subscribe(), guards.collection.subscribe());
        let release_guard = async {
            let _ = downloads.subscribe().wait_for(Option::is_some).await;
            drop(read_guard);
            pending().await
        };
        let read = async {
            tokio::select! {
                biased;
                result = read => result,
                never = release_guard => never,
            }
        };
        let time_budget = deadline - Instant::now();
        let read =
            self.collect_receipts_during(read, Some(time_budget), &guards.read, collection_guard);
        let upload = self.run_sync_upload(prepared, origin, deadline, &guards);
        let (report, upload) = tokio::join!(biased; read, upload);
        Ok(self.add_upload(report?, upload).await)
    }

    /// Completes the report of a sync that has made no request.
    pub(super) async fn skip_upload(&self, report: FetchReport) -> FetchReport {
        let upload = SyncUpload { delay: Some(QueueDelay::Network), ..SyncUpload::default() };
        self.add_upload(report, upload).await
    }

    async fn add_upload(&self, mut report: FetchReport, upload: SyncUpload) -> FetchReport {
        report.traffic += upload.traffic.clone();
        FetchReport { upload: self.complete_sync_upload(upload).await.ok(), ..report }
    }
}
