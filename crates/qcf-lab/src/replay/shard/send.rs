//! A send by a new anonymous source.

use std::sync::Arc;

use anyhow::{Context, Result};
use qcf_client::{Note, RecordBuilder, blocking::run_blocking, core::Operation};
use qcf_protocol::{Address, LogId, Network, Receipt, Record, Slot};
use rand::distr::{Alphanumeric, SampleString};
use tokio::time::{Instant, timeout_at};

use super::{Shard, workload::Task};
use crate::{
    history::{
        Encoded, Entry, ReceiptEvidence, Resolution, SendEntry, SendOutcome, SubmissionEvidence,
        UploadEvidence, digest_note,
    },
    send::{SealedSend, reserve_slot},
};

impl Shard {
    pub(super) async fn run_send(self: Arc<Self>, task: Task, body_size: usize) {
        let call = self.start_call(&task);
        let outcome = SendOutcome::Refused;
        let mut entry =
            SendEntry { call, submission: None, outcome, receipt: None, resolution: None };
        let operation = self.core.start_operation();
        let upload = Box::pin(self.upload_record(&operation, &task, body_size, &mut entry)).await;
        self.end_call(&mut entry.call, &operation);
        drop(operation);
        let send = match upload {
            Ok(send) => send,
            Err(error) => {
                entry.call.error = Some(error.to_string());
                return self.writer.write_entry(&Entry::Send(entry));
            }
        };
        let collect = send.collect_receipt(&self.core, || entry.call.request_count += 1);
        let receipt = timeout_at(send.get_deadline(&self.core), collect).await;
        entry.call.end_us = self.clock.get_time_us();
        match receipt.context("the slot was not answered in time").flatten() {
            Ok(receipt) => {
                (entry.outcome, entry.receipt) =
                    (SendOutcome::Saved, Some(self.record_receipt(&receipt)));
                if let Some((governor, submission)) =
                    self.ramp.as_ref().zip(entry.submission.as_ref())
                {
                    governor.record_receipt(task.at_us, submission.start_us, entry.call.end_us);
                }
                self.writer.write_entry(&Entry::Send(entry));
            }
            Err(error) => {
                (entry.outcome, entry.call.error) = (SendOutcome::Unknown, Some(error.to_string()));
                self.unknown_sends.lock().push((entry, send));
            }
        }
    }

    /// Asks until the slot is answered or `deadline` passes, and writes the entry.
    pub(super) async fn resolve_send(
        &self,
        (mut entry, send): (SendEntry, SealedSend),
        deadline: Instant,
    ) {
        let (outcome, receipt) =
            match timeout_at(deadline, send.collect_receipt(&self.core, || {})).await {
                Ok(Ok(receipt)) => (SendOutcome::Saved, Some(self.record_receipt(&receipt))),
                _ => (SendOutcome::Unknown, None),
            };
        entry.resolution = Some(Resolution { end_us: self.clock.get_time_us(), outcome, receipt });
        self.writer.write_entry(&Entry::Send(entry));
    }

    /// Fails only if no byte of an envelope was sent.
    async fn upload_record(
        &self,
        operation: &Operation,
        task: &Task,
        body_size: usize,
        entry: &mut SendEntry,
    ) -> Result<SealedSend> {
        let reserved = reserve_slot(operation).await?;
        let slot = *reserved.offer.get_slot();
        let (record, note_digest) = match &self.cover {
            Some(cover) => (cover.create_record(&slot, task.mailbox), None),
            None => {
                let (network, recipient, note) =
                    (self.core.get_network(), task.address.clone(), draw_note(body_size));
                let note_digest = digest_note(note.as_str().as_bytes());
                let encrypt = move || encrypt_note(&network, &slot, &recipient, &note);
                (run_blocking(encrypt).await, Some(note_digest))
            }
        };
        let mut send = reserved.seal_record(record);
        if self.has_compressed_slot {
            send.use_default_schedule();
        }
        let result = send.upload(operation).await;
        let end_us = self.clock.get_time_us();
        let is_acknowledged = match result {
            Err(error) if !error.was_sent => {
                return Err(error).context("the envelope was not sent");
            }
            result => result.is_ok(),
        };
        entry.submission = Some(SubmissionEvidence {
            start_us: end_us.max(self.clock.convert_unix_ms(slot.end_ms)),
            log: record.0,
            record: Encoded(record.1),
            note_digest,
            upload: Some(UploadEvidence { slot: slot.number, end_us, is_acknowledged }),
        });
        Ok(send)
    }

    fn record_receipt(&self, receipt: &Receipt) -> ReceiptEvidence {
        let proof = &receipt.get_proof().to_log_proof().expect("a mix gives the proof of a log");
        self.positions.observe_length(proof.log, self.clock.get_time_us(), proof.head.head.length);
        self.writer.write_receipt(proof)
    }
}

pub(super) fn draw_note(body_size: usize) -> Note {
    Note::new(Alphanumeric.sample_string(&mut rand::rng(), body_size))
        .expect("the trace parser checked body_bytes")
}

pub(super) fn encrypt_note(
    network: &Network,
    slot: &Slot,
    recipient: &Address,
    note: &Note,
) -> (LogId, Record) {
    let (submission, _) = RecordBuilder::new(network, slot).create_request(recipient, note);
    (submission.log, submission.record)
}
