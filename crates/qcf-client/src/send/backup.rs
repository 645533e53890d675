//! Sending the backup records of a codename, each in an envelope of its own.
//!
//! A backup has no outbox entry: one without a receipt is sent again, and a restore ignores repeats.

use futures::future::join_all;
use qcf_protocol::{
    Digest,
    backup::{BackupKey, RequestBackup},
};

use super::{
    RecordBuilder, SendOptions,
    content::SealedDraft,
    delivery::{Delivery, PreparedSend},
};
use crate::{
    Client, Error, Outcome,
    codename::SavedBackup,
    core::{Traffic, UnknownCause},
    profile::OpenRequest,
};

/// A backup whose envelope may have reached a mix.
pub(super) struct BackupUpload<'a> {
    request_id: Digest,
    delivery: Delivery<'a>,
    prepared: PreparedSend,
}

impl Client {
    /// Sends a backup for each of [`Profile::list_missing_backups`](crate::Profile::list_missing_backups),
    /// waits for the receipts, and returns the requests that are still on that list.
    pub async fn back_up_requests(&self) -> Result<Vec<Digest>, Error> {
        let send_backups = async {
            let mut uploads = Vec::new();
            for id in self.profile.run_blocking(|it| it.list_missing_backups()).await? {
                self.check_proxy().await?;
                let Some(backup) = self.find_missing_backup(id).await? else { continue };
                let Some(upload) = self.upload_backup(&backup).await else { break };
                uploads.push(upload);
            }
            join_all(uploads.into_iter().map(|upload| self.wait_for_backup(upload, false))).await;
            Ok::<_, Error>(())
        };
        self.store_transitions_during(Box::pin(send_backups)).await?;
        Ok(self.profile.run_blocking(|profile| profile.list_missing_backups()).await?)
    }

    /// Returns `None` if nothing has left the device.
    pub(super) async fn upload_backup(
        &self,
        (key, backup): &(BackupKey, RequestBackup),
    ) -> Option<BackupUpload<'_>> {
        let mut delivery = Delivery::new(self, SendOptions::default(), backup.id, None);
        let create_record = |builder: RecordBuilder| {
            let submission = builder.create_backup(key, backup);
            Ok(SealedDraft { submission, request: None, session_key: None })
        };
        let operation = self.core.start_operation();
        let prepared = delivery.prepare_envelope(&operation, create_record).await.ok()?.ok()?;
        let id = prepared.sealed_draft.submission.compute_id();
        delivery.report.outcome = Outcome::Unknown(UnknownCause::NotAwaited);
        delivery.upload_envelope(operation, id, &prepared).await;
        let is_refused = matches!(delivery.report.outcome, Outcome::Refused(_));
        (!is_refused).then_some(BackupUpload { request_id: backup.id, delivery, prepared })
    }

    /// Returns whether the backup is saved, and its traffic.
    pub(super) async fn wait_for_backup(
        &self,
        BackupUpload { request_id, mut delivery, prepared }: BackupUpload<'_>,
        skips_receipt: bool,
    ) -> (bool, Traffic) {
        if !skips_receipt {
            delivery
                .wait_for_receipt(prepared.sealed_draft.submission.compute_id(), &prepared)
                .await;
        }
        let is_saved = matches!(delivery.report.outcome, Outcome::Saved(_));
        if is_saved {
            // After an error, a later call only sends the backup again.
            let stored = self.profile.run_blocking(move |profile| {
                profile.write(|transaction| match transaction.get::<OpenRequest>(&request_id)? {
                    Some(_) => transaction.put(&SavedBackup(request_id)),
                    None => Ok(()),
                })
            });
            let _ = stored.await;
        }
        (is_saved, delivery.report.traffic)
    }

    async fn find_missing_backup(
        &self,
        id: Digest,
    ) -> Result<Option<(BackupKey, RequestBackup)>, Error> {
        Ok(self
            .profile
            .run_blocking(move |profile| profile.read(|it| it.find_missing_backup(&id)))
            .await?)
    }
}
