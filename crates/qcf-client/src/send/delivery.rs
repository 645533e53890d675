//! One call that sends a claimed draft: its transactions and cancellation, around its steps on the wire.

use std::{
    io,
    pin::{Pin, pin},
};

use futures::future::OptionFuture;
use parking_lot::Mutex;
use qcf_protocol::{
    Address, Digest,
    backup::{BackupKey, BackupNote, RequestBackup},
};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep_until},
};

use super::{
    BackupStatus, ClaimedDraft, Draft, OutboxEntry, PendingReceipt, SendOptions, SendProgress,
    SendReport, SendStatus,
    attempt::SendAttempt,
    backup::BackupUpload,
    commit_padding::pad_commit,
    path::{PreparedSend, prepare_envelope},
    status::SendEvent,
    submission::SendContent,
};
use crate::{
    Client, Error, InputError,
    core::{
        FreshCheckpoint, MAX_CALL_DURATION, Operation, Outcome, Refusal, Traffic, UnknownCause,
        UploadError,
    },
};

/// The envelopes that one call seals for a record. A note gets another only if no byte of the last one
/// has left the device.
pub(super) const MAX_ENVELOPE_COUNT: usize = 5;

pub(super) struct Delivery<'a> {
    client: &'a Client,
    options: SendOptions,
    /// When the last upload ended, and the commit of its result began.
    upload_end: Instant,
    /// True at every await, so that an interruption can return it.
    pub report: SendReport,
}

/// How the delivery of one envelope has ended.
enum Delivered {
    Finished,
    /// The slot closed before any byte left, as during a suspension. The note is a draft again.
    MissedSlot,
}

enum Interruption {
    Stopped,
    Deleted,
}

impl Client {
    /// The rest of [`Self::send_with_options`], after [`Self::claim_draft`] on this client.
    pub async fn send_claimed_draft(
        &self,
        ClaimedDraft { draft, checked_draft, backup_key, attempt }: ClaimedDraft,
        options: &SendOptions,
        stop: impl Future<Output = ()>,
    ) -> Result<SendReport, Error> {
        let mut delivery =
            Delivery::new(self, options.clone(), draft.id, checked_draft.get_recipient().cloned());
        delivery.report.record_count = checked_draft.get_record_count();
        let backup_note = backup_key.as_ref().map(|_| BackupNote::new(&draft.note));
        let backup = backup_key.as_ref().zip(backup_note.as_ref());
        let content = SendContent::Note(&checked_draft, backup);
        let steps = Box::pin(delivery.run_steps(&draft, content, &attempt, stop));
        self.store_transitions_during(steps).await?;
        let mut report = delivery.report;
        // Only a note that has had an entry can be queued during its send.
        if let (Outcome::Refused(_), Some(_)) = (&report.outcome, report.id) {
            let read =
                self.profile.run_blocking(move |it| it.read(|it| it.has_queued_copy(&draft)));
            // The send has its outcome, which a profile that cannot be read must not hide.
            report.has_queued_copy = read.await.unwrap_or_default();
        }
        report.session_key.take_if(|_| matches!(report.outcome, Outcome::Refused(_)));
        report.backup_status.take_if(|_| matches!(report.outcome, Outcome::Refused(_)));
        report.is_backed_up = report.backup_status.map(BackupStatus::is_agreed);
        report.is_accepted |= matches!(report.outcome, Outcome::Saved(_));
        report.receipt_due_ms.take_if(|_| !matches!(report.outcome, Outcome::Unknown(_)));
        Ok(report)
    }
}

impl<'a> Delivery<'a> {
    pub fn new(
        client: &'a Client,
        options: SendOptions,
        draft_id: Digest,
        address: Option<Address>,
    ) -> Self {
        let report = SendReport {
            outcome: Outcome::Refused(Refusal::Interrupted),
            draft_id,
            is_draft_stored: true,
            has_queued_copy: false,
            id: None,
            log: None,
            record_count: 1,
            is_incomplete: false,
            address,
            session_key: None,
            is_accepted: false,
            acceptance_signers: None,
            is_backed_up: None,
            backup_status: None,
            receipt_due_ms: None,
            privacy_warning: None,
            traffic: Traffic::default(),
        };
        Self { client, options, upload_end: Instant::now(), report }
    }

    /// Fails only before anything has left the device.
    async fn run_steps(
        &mut self,
        draft: &Draft,
        content: SendContent<'_>,
        attempt: &SendAttempt,
        stop: impl Future<Output = ()>,
    ) -> Result<(), Error> {
        let mut stop = pin!(stop);
        for _ in 0..MAX_ENVELOPE_COUNT {
            let operation = self.client.core.start_operation();
            let prepare = prepare_envelope(self.client, &operation, &self.options, content);
            let prepared = match run_until_interrupted(prepare, stop.as_mut(), attempt).await {
                Ok(prepared) => prepared?,
                Err(Interruption::Stopped) => Err(Refusal::Interrupted),
                Err(Interruption::Deleted) => return Err(InputError::DraftDeleted.into()),
            };
            let prepared = match prepared {
                Ok(prepared) => prepared,
                Err(refusal) => {
                    self.report.outcome = Outcome::Refused(refusal);
                    self.report.traffic += operation.get_traffic();
                    break;
                }
            };
            let (start_sender, mut start_receiver) = oneshot::channel();
            let (stored, is_stopped) = {
                let backup_note = content.get_backup_note().cloned();
                let mut store =
                    pin!(self.store_envelope(draft.clone(), backup_note, &prepared, start_sender));
                tokio::select! {
                    biased;
                    stored = &mut store => (Some(stored), false),
                    () = &mut stop => {
                        // A transaction that still waits for the profile's lock will store nothing.
                        start_receiver.close();
                        (OptionFuture::from(start_receiver.try_recv().ok().map(|()| store)).await, true)
                    }
                }
            };
            let Some(stored) = stored else {
                self.report.outcome = Outcome::Refused(Refusal::Interrupted);
                self.report.traffic += operation.get_traffic();
                break;
            };
            let (id, backup) = match stored {
                // The entry stands, so a later call may upload it. This one must not: it is not durable.
                Err(_) if self.report.id.is_some() => break,
                stored => stored?,
            };
            if is_stopped {
                self.report.traffic += operation.get_traffic();
                break;
            }
            let deliver = self.deliver_envelope(operation, id, &prepared, backup);
            match run_until_interrupted(deliver, stop.as_mut(), attempt).await {
                Ok(Delivered::MissedSlot) => continue,
                Err(Interruption::Deleted)
                    if matches!(self.report.outcome, Outcome::Unknown(_)) =>
                {
                    self.report.outcome = Outcome::Unresolvable;
                }
                Ok(Delivered::Finished) | Err(_) => {}
            }
            break;
        }
        Ok(())
    }

    /// Uploads the submission and then a `backup` that it lacks, and waits for both receipts.
    async fn deliver_envelope(
        &mut self,
        operation: Operation,
        id: Digest,
        prepared: &PreparedSend,
        backup: Option<(BackupKey, RequestBackup)>,
    ) -> Delivered {
        let (client, skips_receipt) = (self.client, self.options.skips_receipt);
        let result = self.upload_envelope(operation, id, prepared).await;
        let (checkpoint, pending) =
            (&prepared.checkpoint, result.as_ref().unwrap_or(&prepared.pending));
        if let Outcome::Refused(_) = self.report.outcome {
            return self.report.id.map_or(Delivered::MissedSlot, |_| Delivered::Finished);
        }
        let upload = match backup {
            Some(backup) => {
                pad_commit(pending, self.upload_end, self.upload_end + MAX_CALL_DURATION).await;
                Box::pin(client.upload_backup(&backup)).await.ok()
            }
            None => None,
        };
        if let Some(upload) = upload.as_ref().filter(|upload| upload.is_accepted()) {
            self.report.backup_status = Some(upload.get_status());
            self.report.is_accepted = result.is_ok();
        }
        if self.report.is_accepted {
            let time_until_due = checkpoint.to_instant(pending.due_ms) - Instant::now();
            self.options.report_progress(SendProgress::Accepted {
                id,
                receipt_due_ms: pending.due_ms,
                time_until_due,
            });
        }
        self.options.report_upload_end();
        let upload = match skips_receipt {
            true => upload,
            false => {
                let backup_wait = upload.map(|upload| Box::pin(upload.wait_for_receipt()));
                let wait = self.wait_for_receipt(id, checkpoint, pending);
                tokio::join!(OptionFuture::from(backup_wait), wait).0
            }
        };
        if let Some((status, traffic)) = upload.map(BackupUpload::finish) {
            self.report.backup_status = Some(status);
            self.report.traffic += traffic;
        }
        Delivered::Finished
    }

    /// Returns the id of the outbox entry, once it is on disk, and the backup that it lacks. After an
    /// error, the report has an id only if the entry stands. The transaction signals `start_sender` once
    /// it has the profile's lock, and stores nothing if the receiver is closed by then.
    async fn store_envelope(
        &mut self,
        draft: Draft,
        backup_note: Option<BackupNote>,
        prepared: &PreparedSend,
        start_sender: oneshot::Sender<()>,
    ) -> Result<(Digest, Option<(BackupKey, RequestBackup)>), Error> {
        let PreparedSend { sealed_draft, pending, .. } = prepared;
        let entry = prepared.create_entry(self.report.address.clone());
        let (id, log) = (entry.get_id(), entry.get_log());
        let (network, request) = (self.client.core.get_network(), sealed_draft.request.clone());
        let (has_backup, record_count) = (pending.has_backup(), self.report.record_count);
        let stored = self.client.profile.run_blocking(move |profile| {
            profile.write(|transaction| {
                if start_sender.send(()).is_err() {
                    return Err(io::Error::from(io::ErrorKind::Interrupted).into());
                }
                // An earlier backup lacks the request that names the random mailbox.
                transaction.claim_queue()?;
                if let Err(error) =
                    transaction.store_entry(draft, &entry, &request, record_count, &network)?
                {
                    return Ok(Err(error));
                }
                let backup = transaction.find_missing_backup(&id, backup_note, &network)?;
                Ok(Ok(backup.filter(|_| !has_backup)))
            })
        });
        let stored = stored.await;
        let (backup, cause) = match stored {
            Err(error) if error.has_taken_effect() && !self.refuse_entry(id).await => {
                (Err(error), UnknownCause::SyncFailed)
            }
            stored => (Ok(stored??), UnknownCause::NotAwaited),
        };
        let report = &mut self.report;
        report.outcome = Outcome::Unknown(cause);
        (report.id, report.log, report.receipt_due_ms) =
            (Some(id), Some(log), Some(pending.due_ms));
        report.session_key = sealed_draft.session_key.clone();
        report.privacy_warning = prepared.privacy_warning;
        let backup = backup?;
        report.backup_status = (has_backup || backup.is_some()).then_some(BackupStatus::Missing);
        Ok((id, backup))
    }

    /// Records that this call has uploaded no byte of entry `id`, and returns whether it is refused now.
    async fn refuse_entry(&self, id: Digest) -> bool {
        // A commit whose sync fails may have taken effect.
        let _ = self.client.record_event(id, SendEvent::NeverLeft).await;
        let entry = self.client.profile.run_blocking(move |it| it.get_outbox_entry(&id)).await;
        matches!(entry, Ok(Some(OutboxEntry { status: SendStatus::Refused, .. })))
    }

    /// Returns the state of the accepted envelope, which was stored directly after its preparation.
    pub async fn upload_envelope(
        &mut self,
        operation: Operation,
        id: Digest,
        prepared: &PreparedSend,
    ) -> Result<PendingReceipt, UploadError> {
        let PreparedSend { checkpoint, pending, padding_start, .. } = prepared;
        self.options.report_progress(SendProgress::Uploading { id });
        // An interruption drops `operation`, so its traffic so far is reported first.
        let earlier_traffic = self.report.traffic.clone();
        self.report.traffic += operation.get_traffic();
        // The instant changes if the device sleeps.
        let get_deadline = || checkpoint.to_instant(pending.get_upload_deadline_ms());
        pad_commit(pending, *padding_start, get_deadline()).await;
        let result = pending.upload_envelope(&operation, get_deadline()).await;
        self.report.traffic = earlier_traffic;
        self.report.traffic += operation.get_traffic();
        drop(operation);
        self.upload_end = Instant::now();
        match &result {
            Ok(accepted) => {
                self.report_acceptance(accepted);
                // If the profile fails now, a later call repeats the upload or collects the receipt.
                // An error would make the user send the note twice.
                let _ = self
                    .client
                    .record_event(id, SendEvent::Acknowledged(Box::new(accepted.clone())))
                    .await;
            }
            Err(error) => {
                self.report.outcome = Outcome::Unknown(error.clone().into());
                let refusal = Outcome::Refused(Refusal::NotUploaded(error.cause.clone()));
                if error.has_missed_slot()
                    && matches!(self.client.revert_to_draft(id).await, Ok(true))
                {
                    (self.report.outcome, self.report.id, self.report.log) = (refusal, None, None);
                } else if !error.was_sent
                    && let Ok(Some(entry)) =
                        self.client.record_event(id, SendEvent::NeverLeft).await
                    && entry.status == SendStatus::Refused
                {
                    self.report.outcome = refusal;
                }
            }
        }
        result
    }

    fn report_acceptance(&mut self, accepted: &PendingReceipt) {
        self.report.acceptance_signers = accepted.list_signers();
        if accepted.has_backup() {
            self.report.backup_status = Some(BackupStatus::Accepted);
        }
        self.report.is_accepted = self.report.backup_status != Some(BackupStatus::Missing);
    }

    /// Also follows an upload without an acknowledgement, which the network may have taken anyway. Asks
    /// once at least.
    pub async fn wait_for_receipt(
        &mut self,
        id: Digest,
        checkpoint: &FreshCheckpoint,
        pending: &PendingReceipt,
    ) {
        let deadline = checkpoint.to_instant(pending.due_ms + pending.get_overdue_wait_ms());
        let (mut pending, progress) = (pending.clone(), Mutex::default());
        let mut request_time = checkpoint.to_instant(pending.due_ms);
        while matches!(self.report.outcome, Outcome::Unknown(_)) && request_time <= deadline {
            sleep_until(request_time).await;
            if self.client.check_proxy().await.is_err() {
                return;
            }
            let time_ms = checkpoint.estimate_time_ms();
            let downloads = (&progress, &Default::default());
            let collected =
                pending.collect_receipt(&self.client.core, time_ms, downloads, ()).await;
            let events = collected.list_events().into_iter().map(|event| (id, event)).collect();
            self.report.traffic += collected.traffic;
            self.report.outcome = collected.outcome;
            if let Some(accepted) = collected.accepted {
                self.report_acceptance(&accepted);
                pending = accepted;
            }
            if collected.is_incomplete || collected.is_possibly_dropped {
                let report = &mut self.report;
                (report.is_incomplete, report.is_accepted, report.acceptance_signers) =
                    (collected.is_incomplete, false, None);
            }
            if collected.is_backup_saved {
                self.report.backup_status = Some(BackupStatus::Saved);
            } else if pending.has_backup() && !matches!(self.report.outcome, Outcome::Unknown(_)) {
                self.report.backup_status = Some(BackupStatus::Missing);
            }
            // An error would hide the receipt, which a later call can collect again.
            let _ = self.client.record_events(events).await;
            request_time =
                Instant::now() + pending.get_collection_interval(checkpoint.estimate_time_ms());
        }
    }
}

async fn run_until_interrupted<T>(
    step: impl Future<Output = T>,
    stop: Pin<&mut impl Future<Output = ()>>,
    attempt: &SendAttempt,
) -> Result<T, Interruption> {
    tokio::select! {
        biased;
        output = step => Ok(output),
        () = stop => Err(Interruption::Stopped),
        () = attempt.wait_for_cancellation() => Err(Interruption::Deleted),
    }
}
