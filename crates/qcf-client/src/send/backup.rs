//! Sending the backup of a request that has left without one, as before the profile had a codename.
//!
//! Such a backup has no outbox entry: one without a receipt is sent again, and a restore ignores repeats.

use std::collections::BTreeMap;

use futures::future::join_all;
use qcf_protocol::{
    Digest,
    backup::{BackupKey, BackupNote, RequestBackup},
};

use super::{
    BackupStatus, PendingReceipt, SendOptions, SendStatus,
    backup_status::PendingBackup,
    delivery::{Delivery, MAX_ENVELOPE_COUNT},
    outbox::PendingSend,
    path::prepare_envelope,
    submission::SendContent,
};
use crate::{
    Client, Error, Outcome, ProfileError, ProfileErrorKind,
    core::{FreshCheckpoint, Refusal, Traffic, UnknownCause},
    explanation::describe_refusal,
    profile::OpenRequest,
};

/// The result of [`Client::back_up_requests_with_report`].
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct BackupReport {
    /// The requests that the codename may still not restore.
    pub missing_ids: Vec<Digest>,
    /// Why a backup could not leave the device.
    pub refusal: Option<Refusal>,
}

/// A backup whose envelope may have reached the network.
pub(super) struct BackupUpload<'a> {
    /// The id of the backup's own record.
    id: Digest,
    delivery: Delivery<'a>,
    checkpoint: FreshCheckpoint,
    pending: PendingReceipt,
}

impl BackupReport {
    /// Returns why backups are missing, in English and without protocol terms, if any is.
    pub fn describe_failure(&self) -> Option<&'static str> {
        let cause = self.refusal.as_ref().map(describe_refusal);
        (!self.missing_ids.is_empty())
            .then(|| cause.unwrap_or("The network gave no receipt in time."))
    }
}

impl Client {
    /// Gets a quorum's confirmation for the backup of each of
    /// [`Profile::list_missing_backups`](crate::Profile::list_missing_backups), and returns the
    /// requests that are still on that list. It waits for a backup that may be on its way, and sends
    /// another if there is none or that gets no receipt.
    ///
    /// It also finishes the uploads of
    /// [`Profile::list_unconfirmed_requests`](crate::Profile::list_unconfirmed_requests), and waits for
    /// their receipts. [`Profile::list_unfinished_sends`](crate::Profile::list_unfinished_sends) then tells
    /// whether the profile may be wiped.
    ///
    /// It waits for the delivery of what a quorum has accepted only if its slot [is short](PendingReceipt::has_short_slot).
    pub async fn back_up_requests(&self) -> Result<Vec<Digest>, Error> {
        Ok(self.back_up_requests_with_report().await?.missing_ids)
    }

    /// Like [`Self::back_up_requests`], with the cause of a failure.
    pub async fn back_up_requests_with_report(&self) -> Result<BackupReport, Error> {
        // No time between two steps on the wire may depend on the compression of a note.
        let notes = self.profile.run_blocking(|it| it.read(|it| it.create_backup_notes())).await?;
        let send_all = async {
            let unconfirmed =
                self.profile.run_blocking(|it| it.list_unconfirmed_requests()).await?;
            if unconfirmed.iter().any(|entry| matches!(entry.status, SendStatus::Uploading(..))) {
                self.resolve_outbox().await?;
            }
            let mut ids = self.profile.run_blocking(|it| it.list_missing_backups()).await?;
            let read_pending =
                self.profile.run_blocking(|it| it.read(|it| it.list_pending_sends(false)));
            let mut awaited = read_pending.await?;
            awaited.retain(|send| match &send.status {
                SendStatus::Accepted(pending) => pending.has_short_slot(),
                // The network may have stored an upload that it has not acknowledged.
                _ => unconfirmed.iter().any(|entry| entry.get_id() == send.id),
            });
            let has_backup = |send: &&PendingSend| send.status.has_pending_backup();
            let is_accepted =
                |id: &mut Digest| awaited.iter().filter(has_backup).any(|it| it.entry_id == *id);
            let accepted_ids = Vec::from_iter(ids.extract_if(.., is_accepted));
            let finish_accepted = async {
                match self.wait_for_receipts(&awaited).await? {
                    None => self.send_backups(accepted_ids, &notes).await,
                    refusal => Ok(refusal),
                }
            };
            let refusals = tokio::try_join!(self.send_backups(ids, &notes), finish_accepted)?;
            Ok::<_, Error>(refusals.0.or(refusals.1))
        };
        let refusal = self.store_transitions_during(Box::pin(send_all)).await?;
        let missing_ids = self.profile.run_blocking(|it| it.list_missing_backups()).await?;
        Ok(BackupReport { missing_ids, refusal })
    }

    /// Seals envelopes until the network acknowledges one. Fails if none has left the device, with
    /// [`Refusal::Interrupted`] if the request has been deleted or closed, or the profile wiped.
    pub(super) async fn upload_backup(
        &self,
        backup: &(BackupKey, RequestBackup),
    ) -> Result<BackupUpload<'_>, Refusal> {
        let mut result = Err(Refusal::Interrupted);
        for _ in 0..MAX_ENVELOPE_COUNT {
            let upload = match self.upload_backup_once(backup).await {
                Ok(upload) if upload.is_accepted() => return Ok(upload),
                Ok(upload) => upload,
                Err(refusal) => return result.or(Err(refusal)),
            };
            result = match upload.delivery.report.outcome {
                Outcome::Refused(refusal) => result.or(Err(refusal)),
                _ => Ok(upload),
            };
        }
        result
    }

    /// Sends the backups that the requests `ids` still lack, and waits for their receipts.
    /// A request without a note in `notes` is newer than this call, and stays missing.
    async fn send_backups(
        &self,
        ids: Vec<Digest>,
        notes: &BTreeMap<Digest, BackupNote>,
    ) -> Result<Option<Refusal>, Error> {
        let (mut uploads, mut refusal) = (Vec::new(), None);
        for id in ids {
            let Some(note) = notes.get(&id).cloned() else { continue };
            self.check_proxy().await?;
            let network = self.core.get_network();
            let backup = self.profile.run_blocking(move |profile| {
                profile.read(|transaction| match transaction.is_revertible(&id)? {
                    // The backup would hold a note that may yet be refused or cancelled as never sent.
                    true => Ok(None),
                    false
                        if transaction
                            .get_backup_status(&id)?
                            .is_some_and(BackupStatus::is_agreed) =>
                    {
                        Ok(None)
                    }
                    false => transaction.find_missing_backup(&id, Some(note.clone()), &network),
                })
            });
            let Some(backup) = backup.await? else { continue };
            match self.upload_backup(&backup).await {
                Ok(upload) => uploads.push(upload),
                Err(Refusal::Interrupted) => {}
                Err(cause) => {
                    refusal = Some(cause);
                    break;
                }
            }
        }
        uploads
            .retain(|it| it.get_status() != BackupStatus::Accepted || it.pending.has_short_slot());
        join_all(uploads.into_iter().map(BackupUpload::wait_for_receipt)).await;
        Ok(refusal)
    }

    /// Returns a refusal if there is no fresh checkpoint, which tells when the receipts are due.
    async fn wait_for_receipts(&self, sends: &[PendingSend]) -> Result<Option<Refusal>, Error> {
        if sends.is_empty() {
            return Ok(None);
        }
        self.check_proxy().await?;
        let checkpoint = self.core.start_operation().get_fresh_checkpoint().await;
        let checkpoint = match checkpoint {
            Ok(checkpoint) => checkpoint,
            Err(error) => return Ok(Some(Refusal::NeverSent(error))),
        };
        let mut waits = Vec::new();
        for send in sends {
            let Some(pending) = send.status.get_pending_receipt() else { continue };
            let (mut delivery, checkpoint) =
                (self.start_backup_delivery(send.entry_id), &checkpoint);
            waits
                .push(async move { delivery.wait_for_receipt(send.id, checkpoint, pending).await });
        }
        join_all(waits).await;
        Ok(None)
    }

    async fn upload_backup_once(
        &self,
        (key, backup): &(BackupKey, RequestBackup),
    ) -> Result<BackupUpload<'_>, Refusal> {
        let mut delivery = self.start_backup_delivery(backup.id);
        let operation = self.core.start_operation();
        let (options, content) = (SendOptions::default(), SendContent::Backup(key, backup));
        let prepared = prepare_envelope(self, &operation, &options, content).await;
        let prepared = prepared.expect("a backup has no input that can be invalid")?;
        let id = prepared.sealed_draft.submission.compute_id();
        let stored = PendingBackup { id, request_id: backup.id, status: prepared.to_status() };
        let is_open = self.profile.run_blocking(move |profile| {
            profile.write(|transaction| {
                match transaction.get::<OpenRequest>(&stored.request_id)? {
                    Some(_) => transaction.put(&stored).map(|()| true),
                    None => Ok(false),
                }
            })
        });
        // After any error but a wipe the backup still leaves, and a later call only sends it again.
        if let Ok(false) | Err(ProfileError { kind: ProfileErrorKind::Removed, .. }) = is_open.await
        {
            return Err(Refusal::Interrupted);
        }
        let result = delivery.upload_envelope(operation, id, &prepared).await;
        if let Err(error) = &result
            && !error.was_sent
        {
            delivery.report.outcome = Outcome::Refused(Refusal::NotUploaded(error.cause.clone()));
        }
        let (checkpoint, pending) = (prepared.checkpoint, result.unwrap_or(prepared.pending));
        Ok(BackupUpload { id, delivery, checkpoint, pending })
    }

    fn start_backup_delivery(&self, request_id: Digest) -> Delivery<'_> {
        let mut delivery = Delivery::new(self, SendOptions::default(), request_id, None);
        delivery.report.outcome = Outcome::Unknown(UnknownCause::NotAwaited);
        delivery
    }
}

impl BackupUpload<'_> {
    pub fn is_accepted(&self) -> bool {
        self.delivery.report.is_accepted
    }

    pub fn get_status(&self) -> BackupStatus {
        let report = &self.delivery.report;
        match report.outcome {
            Outcome::Saved(_) => BackupStatus::Saved,
            Outcome::Unknown(_) if report.acceptance_signers.is_some() => BackupStatus::Accepted,
            _ => BackupStatus::Missing,
        }
    }

    /// Returns the state of the backup, and its traffic.
    pub fn finish(self) -> (BackupStatus, Traffic) {
        (self.get_status(), self.delivery.report.traffic)
    }

    pub async fn wait_for_receipt(mut self) -> Self {
        self.delivery.wait_for_receipt(self.id, &self.checkpoint, &self.pending).await;
        self
    }
}
