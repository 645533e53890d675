//! One call that sends a draft: the offer, the work, the upload and the wait for the receipt.

use std::{
    io,
    pin::{Pin, pin},
    time::Duration,
};

use futures::future::{OptionFuture, maybe_done};
use qcf_protocol::{
    Address, Digest,
    backup::{BackupKey, RequestBackup},
    envelope::{Envelope, Ticket},
};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, sleep_until},
};

use super::{
    BackupStatus, Draft, DraftStatus, OutboxEntry, PrivacyWarning, Recipient, RecordBuilder,
    SendOptions, SendProgress, SendReport, SendStatus,
    attempt::SendAttempt,
    backup::BackupUpload,
    content::{CheckedDraft, SealedDraft},
    outbox::SendEvent,
};
use crate::{
    Client, Error, InputError,
    core::{
        FreshCheckpoint, OfferError, Operation, Outcome, PendingReceipt, Refusal, SlotSearch,
        Traffic, UnknownCause, UploadError, WorkSpeed, WorkState, get_collection_interval,
        pad_preparation_time, resume_work,
    },
};

/// A send waits for a late receipt for one slot length, and this long at least.
const MIN_OVERDUE_WAIT_MS: u64 = 20_000;
/// How long a stopped send still waits to store its draft, which may be the only copy of the note.
const STOPPED_CLAIM_TIMEOUT: Duration = Duration::from_secs(3);
/// The envelopes that one call seals for a record. A note gets another only if no byte of the last one
/// has left the device.
pub(super) const MAX_ENVELOPE_COUNT: usize = 5;

/// A stored draft that no other call can send. Dropping it leaves the draft unsent.
pub struct ClaimedDraft {
    draft: Draft,
    checked_draft: CheckedDraft,
    attempt: SendAttempt,
}

pub(super) struct Delivery<'a> {
    client: &'a Client,
    options: SendOptions,
    /// See [`CheckedDraft::get_slot_limit`].
    slot_limit: Option<(u64, InputError)>,
    /// True at every await, so that an interruption can return it.
    pub report: SendReport,
}

/// An envelope of which nothing has left the device.
pub(super) struct PreparedSend {
    pub checkpoint: FreshCheckpoint,
    pub sealed_draft: SealedDraft,
    envelope: Envelope,
    pub pending: PendingReceipt,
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
    /// Like [`Self::send_draft`]. Once `stop` is ready, the call returns what is true by then:
    /// refused if nothing has left the device, and unknown otherwise. Dropping the future loses
    /// nothing either, but leaves the caller to look the draft up.
    pub async fn send_with_options(
        &self,
        draft: &Draft,
        options: &SendOptions,
        stop: impl Future<Output = ()>,
    ) -> Result<SendReport, Error> {
        let (client, owned_draft) = (self.clone(), draft.clone());
        let base_draft = options.base_draft.clone();
        let (status_sender, status) = oneshot::channel();
        let claim = crate::blocking::run_blocking(move || {
            // A read does not wait for a writer that has not begun its commit.
            let _ = status_sender.send(client.profile.get_draft_status(&owned_draft.id));
            client.claim_unchanged_draft(owned_draft, base_draft)
        });
        let mut stop = pin!(maybe_done(stop));
        let claim_timeout = async {
            stop.as_mut().await;
            sleep(STOPPED_CLAIM_TIMEOUT).await;
        };
        let claimed = tokio::select! {
            biased;
            claimed = claim => claimed?,
            () = claim_timeout => {
                match status.await.expect("the claim sends the status first")? {
                    None | Some(DraftStatus::Unsent(_)) => {}
                    Some(status) => return Err(status.into_send_error().into()),
                }
                let address = match &draft.recipient {
                    Recipient::Address { address, .. } => Address::parse(address).ok(),
                    Recipient::SenderOf { .. } => None,
                };
                let report = Delivery::new(self, options.clone(), draft.id, address).report;
                return Ok(SendReport { is_draft_stored: false, ..report });
            }
        };
        self.send_claimed_draft(claimed, options, stop).await
    }

    /// The rest of [`Self::send_with_options`], after [`Self::claim_draft`] on this client.
    pub async fn send_claimed_draft(
        &self,
        ClaimedDraft { draft, checked_draft, attempt }: ClaimedDraft,
        options: &SendOptions,
        stop: impl Future<Output = ()>,
    ) -> Result<SendReport, Error> {
        let mut delivery =
            Delivery::new(self, options.clone(), draft.id, checked_draft.get_recipient().cloned());
        let steps = Box::pin(delivery.run_steps(&draft, &checked_draft, &attempt, stop));
        self.store_transitions_during(steps).await?;
        let mut report = delivery.report;
        report.session_key.take_if(|_| matches!(report.outcome, Outcome::Refused(_)));
        report.backup_status.take_if(|_| matches!(report.outcome, Outcome::Refused(_)));
        report.is_backed_up = report.backup_status.map(|status| status == BackupStatus::Saved);
        report.is_accepted |= matches!(report.outcome, Outcome::Saved(_));
        report.receipt_due_ms.take_if(|_| !matches!(report.outcome, Outcome::Unknown(_)));
        Ok(report)
    }

    /// Stores `draft` as being sent, and blocks on the disk. A caller whose future may be dropped at
    /// once takes this first step of a send by itself, so that the profile has the note.
    pub fn claim_draft(&self, draft: Draft) -> Result<ClaimedDraft, Error> {
        self.claim_unchanged_draft(draft, None)
    }

    /// See [`SendOptions::with_base_draft`].
    fn claim_unchanged_draft(
        &self,
        draft: Draft,
        base_draft: Option<Draft>,
    ) -> Result<ClaimedDraft, Error> {
        // One transaction, so that a later deletion of the request which `draft` answers cancels it.
        let (checked_draft, attempt) = self.profile.write(|transaction| {
            transaction.check_proxy(&self.core)?;
            if let Some(base_draft) = &base_draft
                && let Some(DraftStatus::Unsent(stored)) =
                    transaction.get_draft_status(&draft.id)?
                && ![base_draft, &draft].contains(&&stored)
            {
                return Ok(Err(InputError::DraftChanged));
            }
            match transaction.check_draft(&draft)? {
                Ok(checked) => Ok(transaction
                    .start_sending(&self.profile, &draft)?
                    .map(|attempt| (checked, attempt))),
                Err(error) => Ok(Err(error)),
            }
        })??;
        Ok(ClaimedDraft { draft, checked_draft, attempt })
    }
}

impl PreparedSend {
    /// Returns the status with which the envelope is stored before its upload.
    pub fn to_status(&self) -> SendStatus {
        SendStatus::Uploading(Box::new(self.pending.clone()), Box::new(self.envelope.clone()))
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
            id: None,
            log: None,
            address,
            session_key: None,
            is_accepted: false,
            is_backed_up: None,
            backup_status: None,
            receipt_due_ms: None,
            privacy_warning: None,
            traffic: Traffic::default(),
        };
        Self { client, options, slot_limit: None, report }
    }

    /// Fails only before anything has left the device.
    async fn run_steps(
        &mut self,
        draft: &Draft,
        checked_draft: &CheckedDraft,
        attempt: &SendAttempt,
        stop: impl Future<Output = ()>,
    ) -> Result<(), Error> {
        let mut stop = pin!(stop);
        for _ in 0..MAX_ENVELOPE_COUNT {
            let operation = self.client.core.start_operation();
            self.slot_limit = checked_draft.get_slot_limit(&operation.get_network());
            let prepare = self.prepare_envelope(&operation, |it| checked_draft.create_record(it));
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
                let mut store = pin!(self.store_envelope(draft.clone(), &prepared, start_sender));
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

    /// Uploads the record and then its `backup`, and waits for both receipts.
    async fn deliver_envelope(
        &mut self,
        operation: Operation,
        id: Digest,
        prepared: &PreparedSend,
        backup: Option<(BackupKey, RequestBackup)>,
    ) -> Delivered {
        let (client, skips_receipt) = (self.client, self.options.skips_receipt);
        let PreparedSend { checkpoint, pending, .. } = prepared;
        let result = self.upload_envelope(operation, id, prepared).await;
        if let Outcome::Refused(_) = self.report.outcome {
            return self.report.id.map_or(Delivered::MissedSlot, |_| Delivered::Finished);
        }
        let upload = match backup {
            Some(backup) => Box::pin(client.upload_backup(&backup)).await.ok(),
            None => None,
        };
        if upload.as_ref().is_some_and(BackupUpload::is_accepted) {
            self.report.backup_status = Some(BackupStatus::Accepted);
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

    pub async fn prepare_envelope(
        &self,
        operation: &Operation,
        create_record: impl Fn(RecordBuilder) -> Result<SealedDraft, InputError>,
    ) -> Result<Result<PreparedSend, Refusal>, InputError> {
        let max_end_ms = self.slot_limit.as_ref().map_or(u64::MAX, |limit| limit.0);
        let mut search = SlotSearch::new(operation).with_max_end_ms(max_end_ms);
        let difficulty = operation.get_network().get_config().parameters.record_difficulty;
        let speed = WorkSpeed::measure(difficulty).await;
        loop {
            self.options.report_progress(SendProgress::Connecting);
            let found = search.find_offer(|it| speed.estimate_p99_duration(it)).await;
            let (checkpoint, offer) = match (found, &self.slot_limit) {
                (Ok(found), _) => found,
                (Err(Refusal::NoOffer(OfferError::TooLate { .. })), Some((_, error))) => {
                    return Err(error.clone());
                }
                (Err(refusal), _) => return Ok(Err(refusal)),
            };
            let (slot, offer_time) = (*offer.get_slot(), Instant::now());
            let sealed_draft = create_record(RecordBuilder::new(checkpoint.get_network(), &slot))?;
            let (ticket, difficulty) = (Ticket::generate(&mut rand::rng()), slot.record_difficulty);
            let work = resume_work(
                offer.compute_challenge(&ticket),
                difficulty,
                WorkState::default(),
                |state| {
                    let percent = state.estimate_percent(difficulty);
                    self.options.report_progress(SendProgress::Working { percent });
                },
            );
            let work = work.await.expect("a valid difficulty has a solution");
            let (log, record) = (sealed_draft.submission.log, &sealed_draft.submission.record);
            let (envelope, answer_key) = offer.seal(&ticket, work, log, record, &mut rand::rng());
            let pending = PendingReceipt::new(
                slot,
                ticket,
                answer_key,
                &mut self.client.core.create_schedule_rng(),
            );
            let deadline = checkpoint.to_instant(slot.get_reservation_deadline_ms());
            pad_preparation_time(offer_time, deadline).await;
            match search.reserve_slot(&slot, &ticket, work).await {
                Ok(true) => {
                    return Ok(Ok(PreparedSend { checkpoint, sealed_draft, envelope, pending }));
                }
                Ok(false) => {}
                Err(refusal) => return Ok(Err(refusal)),
            }
        }
    }

    /// Returns the id of the outbox entry, once it is on disk, and the backup that it needs. After an
    /// error, the report has an id only if the entry stands. The transaction signals `start_sender` once
    /// it has the profile's lock, and stores nothing if the receiver is closed by then.
    async fn store_envelope(
        &mut self,
        draft: Draft,
        prepared: &PreparedSend,
        start_sender: oneshot::Sender<()>,
    ) -> Result<(Digest, Option<(BackupKey, RequestBackup)>), Error> {
        let PreparedSend { sealed_draft, pending, .. } = prepared;
        let entry = OutboxEntry {
            submission: sealed_draft.submission.clone(),
            address: self.report.address.clone(),
            session_key: sealed_draft.session_key.clone(),
            status: prepared.to_status(),
            is_resubmitted: false,
        };
        let (id, log) = (entry.get_id(), entry.get_log());
        let (network, request) = (self.client.core.get_network(), sealed_draft.request.clone());
        let stored = self.client.profile.run_blocking(move |profile| {
            profile.write(|transaction| {
                if start_sender.send(()).is_err() {
                    return Err(io::Error::from(io::ErrorKind::Interrupted).into());
                }
                if let Err(error) = transaction.attach_draft(draft, id)? {
                    return Ok(Err(error));
                }
                transaction.store_network(&network)?;
                if let Some((request, sent_request)) = &request {
                    transaction.put(sent_request)?;
                    transaction.open_request(request, log.period)?;
                }
                transaction.put_outbox_entry(&entry)?;
                transaction.find_missing_backup(&id, &network).map(Ok)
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
        report.privacy_warning = PrivacyWarning::from_slot(&pending.slot);
        let backup = backup?;
        report.backup_status = backup.as_ref().map(|_| BackupStatus::Missing);
        Ok((id, backup))
    }

    /// Records that this call has uploaded no byte of entry `id`, and returns whether it is refused now.
    async fn refuse_entry(&self, id: Digest) -> bool {
        // A commit whose sync fails may have taken effect.
        let _ = self.client.record_event(id, SendEvent::NeverLeft).await;
        let entry = self.client.profile.run_blocking(move |it| it.get_outbox_entry(&id)).await;
        matches!(entry, Ok(Some(OutboxEntry { status: SendStatus::Refused, .. })))
    }

    pub async fn upload_envelope(
        &mut self,
        operation: Operation,
        id: Digest,
        prepared: &PreparedSend,
    ) -> Result<(), UploadError> {
        let PreparedSend { checkpoint, envelope, pending, .. } = prepared;
        self.options.report_progress(SendProgress::Uploading { id });
        // An interruption drops `operation`, so its traffic so far is reported first.
        let earlier_traffic = self.report.traffic.clone();
        self.report.traffic += operation.get_traffic();
        let deadline = checkpoint.to_instant(pending.slot.get_upload_deadline_ms());
        let result = operation.upload_envelope(envelope, deadline).await;
        self.report.traffic = earlier_traffic;
        self.report.traffic += operation.get_traffic();
        drop(operation);
        match &result {
            Ok(()) => {
                self.report.is_accepted = self.report.backup_status != Some(BackupStatus::Missing);
                // If the profile fails now, a later call repeats the upload or collects the receipt.
                // An error would make the user send the note twice.
                let _ = self.client.record_event(id, SendEvent::Acknowledged).await;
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

    /// Also follows an upload without an acknowledgement, which the entry may have stored anyway. Asks
    /// once at least.
    pub async fn wait_for_receipt(
        &mut self,
        id: Digest,
        checkpoint: &FreshCheckpoint,
        pending: &PendingReceipt,
    ) {
        let slot = &pending.slot;
        let overdue_wait_ms = MIN_OVERDUE_WAIT_MS.max(slot.end_ms - slot.start_ms);
        let deadline = checkpoint.to_instant(pending.due_ms + overdue_wait_ms);
        let mut request_time = checkpoint.to_instant(pending.due_ms);
        while matches!(self.report.outcome, Outcome::Unknown(_)) && request_time <= deadline {
            sleep_until(request_time).await;
            if self.client.check_proxy().await.is_err() {
                return;
            }
            let (outcome, traffic) =
                self.client.core.collect_receipt(pending, checkpoint.estimate_time_ms()).await;
            self.report.traffic += traffic;
            self.report.outcome = outcome;
            if let Some(event) = SendEvent::from_outcome(&self.report.outcome) {
                // An error would hide the receipt. The entry keeps the answer for a later call.
                let _ = self.client.record_event(id, event).await;
            }
            request_time =
                Instant::now() + get_collection_interval(slot, checkpoint.estimate_time_ms());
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
