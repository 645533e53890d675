//! A send by a new anonymous source.

use std::sync::Arc;

use anyhow::Result;
use qcf_client::{Note, RecordBuilder, blocking::run_blocking, core::Operation};
use qcf_protocol::{Address, LogId, Network, Record, mixing::MixingSlot};
use rand::distr::{Alphanumeric, SampleString};

use super::{Shard, workload::Task};
use crate::{
    history::{
        Encoded, Entry, Resolution, SendEntry, SendOutcome, SubmissionEvidence, UploadEvidence,
        digest_note,
    },
    send::{Delivery, PendingSend, plan_send},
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
        let result = self.wait_for_outcome(&send).await;
        let result = result.inspect_err(|error| entry.call.error = Some(error.to_string()));
        let Resolution { end_us, outcome, receipt } =
            result.unwrap_or_else(|_| self.create_unknown_resolution());
        (entry.outcome, entry.receipt) = (outcome, receipt);
        // Another sender of the batch may have got the manifest before this one got her acceptance.
        entry.call.end_us = end_us.max(entry.call.end_us);
        let submission = entry.submission.as_mut().expect("the envelope has left");
        // A full batch can finish before its slot ends.
        submission.start_us = submission.start_us.min(entry.call.end_us);
        match (outcome, &self.ramp) {
            (SendOutcome::Unknown, _) => return self.unknown_sends.lock().push((entry, send)),
            (SendOutcome::Saved, Some(governor)) => {
                governor.record_receipt(task.at_us, submission.start_us, entry.call.end_us)
            }
            (SendOutcome::Saved, None) => {}
            (SendOutcome::Refused, _) => {
                entry.call.error = Some("the manifests of the slot lack the record".into())
            }
        }
        self.writer.write_entry(&Entry::Send(entry));
    }

    /// Asks until the batch is finished or no batch has finished for the timeout, and writes the entry.
    pub(super) async fn resolve_send(self: Arc<Self>, (mut entry, send): (SendEntry, PendingSend)) {
        let result = self.wait_for_outcome(&send).await;
        entry.resolution = Some(result.unwrap_or_else(|_| self.create_unknown_resolution()));
        self.writer.write_entry(&Entry::Send(entry));
    }

    /// Fails only if no byte of an envelope was sent.
    async fn upload_record(
        &self,
        operation: &Operation,
        task: &Task,
        body_size: usize,
        entry: &mut SendEntry,
    ) -> Result<PendingSend> {
        let plan = plan_send(operation).await?;
        let slot = plan.list_slots()[0];
        let (record, note_digest) = match &self.cover {
            Some(cover) => (cover.create_record(slot.period, slot.expiry_s, task.mailbox), None),
            None => {
                let (network, recipient, note) =
                    (self.core.get_network(), task.address.clone(), draw_note(body_size));
                let note_digest = digest_note(note.as_str().as_bytes());
                let encrypt = move || encrypt_note(&network, &slot, &recipient, &note);
                (run_blocking(encrypt).await, Some(note_digest))
            }
        };
        let mut send = PendingSend::seal(plan, record);
        self.sender.submit_envelope(operation, &mut send).await?;
        let (end_us, is_acknowledged) = (self.clock.get_time_us(), send.is_accepted());
        entry.submission = Some(SubmissionEvidence {
            start_us: end_us.max(self.clock.convert_unix_ms(slot.end_ms)),
            log: record.0,
            record: Encoded(record.1),
            note_digest,
            upload: Some(UploadEvidence { slot: slot.number, end_us, is_acknowledged }),
        });
        Ok(send)
    }

    async fn wait_for_outcome(&self, send: &PendingSend) -> Result<Resolution> {
        let delivery = self.sender.wait_during_progress(send, self.delivery_timeout).await?;
        let Delivery::Saved(proof, time) = delivery else {
            return Ok(Resolution {
                outcome: SendOutcome::Refused,
                ..self.create_unknown_resolution()
            });
        };
        let end_us = self.clock.convert_instant(time.into_std());
        self.positions.observe_length(proof.log, end_us, proof.position + 1);
        let receipt = Some(self.writer.write_receipt(&proof));
        Ok(Resolution { end_us, outcome: SendOutcome::Saved, receipt })
    }

    fn create_unknown_resolution(&self) -> Resolution {
        Resolution {
            end_us: self.clock.get_time_us(),
            outcome: SendOutcome::Unknown,
            receipt: None,
        }
    }
}

pub(super) fn draw_note(body_size: usize) -> Note {
    Note::new(Alphanumeric.sample_string(&mut rand::rng(), body_size))
        .expect("the trace parser checked body_bytes")
}

pub(super) fn encrypt_note(
    network: &Network,
    slot: &MixingSlot,
    recipient: &Address,
    note: &Note,
) -> (LogId, Record) {
    // No user of a trace revokes a device.
    let (submission, _) =
        RecordBuilder::new(network, &Default::default(), slot).create_request(recipient, note);
    (submission.log, submission.record)
}
