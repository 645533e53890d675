//! A send by a new anonymous source.

use std::sync::Arc;

use qcf_client::{
    CreateRecord, Note,
    core::{FreshCheckpoint, Operation, Outcome},
};
use qcf_protocol::{Address, Digest, Submission};
use rand::distr::{Alphanumeric, SampleString};
use tokio::time::Instant;

use super::{Shard, workload::Task};
use crate::history::{
    Encoded, Entry, ReceiptEvidence, Resolution, SendEntry, SendOutcome, SubmissionEvidence,
    digest_note,
};

impl Shard {
    pub(super) async fn run_send(self: Arc<Self>, task: Task, body_size: usize) {
        let call = self.start_call(&task);
        let outcome = SendOutcome::Refused;
        let mut entry =
            SendEntry { call, submission: None, outcome, receipt: None, resolution: None };
        let operation = self.core.start_operation();
        match operation.get_fresh_checkpoint().await {
            Ok(checkpoint) => {
                self.submit(&operation, checkpoint, &task, body_size, &mut entry).await
            }
            Err(unanswered) => {
                entry.call.error = Some(format!("no server gave {}", unanswered.subject))
            }
        }
        self.end_call(&mut entry.call, &operation);
        match entry.outcome {
            SendOutcome::Unknown => self.unknown_sends.lock().push(entry),
            _ => self.writer.write_entry(&Entry::Send(entry)),
        }
    }

    /// Retries until the outcome is known or `deadline` passes, and writes the entry.
    pub(super) async fn resolve_send(&self, mut entry: SendEntry, deadline: Instant) {
        let Some(evidence) = &entry.submission else { return };
        let submission = Submission { log: evidence.log, record: evidence.record.0, work: None };
        let resolve = async {
            loop {
                match self.core.start_operation().resolve(&submission).await {
                    Outcome::Unknown(_) => {}
                    outcome => return self.record_outcome(&outcome),
                }
            }
        };
        let resolved = tokio::time::timeout_at(deadline, resolve).await;
        let (outcome, receipt) = resolved.unwrap_or((SendOutcome::Unknown, None));
        entry.resolution = Some(Resolution { end_us: self.clock.get_time_us(), outcome, receipt });
        self.writer.write_entry(&Entry::Send(entry));
    }

    async fn submit(
        &self,
        operation: &Operation,
        checkpoint: FreshCheckpoint,
        task: &Task,
        body_size: usize,
        entry: &mut SendEntry,
    ) {
        let (submission, note_digest) = match &self.ramp {
            Some((_, cover)) => (cover.create_submission(&checkpoint, task.mailbox), None),
            None => encrypt_note(checkpoint.clone(), task.address.clone(), body_size).await,
        };
        checkpoint.wait_for_submit_time().await;
        let start_us = self.clock.get_time_us();
        let outcome = operation.submit(&submission).await;
        (entry.outcome, entry.receipt) = self.record_outcome(&outcome);
        let (log, record) = (submission.log, Encoded(submission.record));
        entry.submission = Some(SubmissionEvidence { start_us, log, record, note_digest });
        if entry.outcome != SendOutcome::Saved {
            entry.call.error = Some("no server gave a receipt".into());
        } else if let Some((governor, _)) = &self.ramp {
            governor.record_receipt(task.at_us, start_us, self.clock.get_time_us());
        }
    }

    fn record_outcome(&self, outcome: &Outcome) -> (SendOutcome, Option<ReceiptEvidence>) {
        match outcome {
            Outcome::Saved(receipt) => {
                let proof = receipt.get_proof();
                self.positions.observe_length(
                    proof.log,
                    self.clock.get_time_us(),
                    proof.head.head.length,
                );
                (SendOutcome::Saved, Some(self.writer.write_receipt(proof)))
            }
            Outcome::Refused(_) => (SendOutcome::Refused, None),
            Outcome::Unknown(_) | Outcome::Unresolvable => (SendOutcome::Unknown, None),
        }
    }
}

/// Encrypts a random note of `body_size` bytes off the I/O threads, and returns its digest too.
pub(super) async fn encrypt_note(
    checkpoint: FreshCheckpoint,
    recipient: Address,
    body_size: usize,
) -> (Submission, Option<Digest>) {
    let encrypt = move || {
        let text = Alphanumeric.sample_string(&mut rand::rng(), body_size);
        let note_digest = digest_note(text.as_bytes());
        let note = Note::new(text).expect("the trace parser checked body_bytes");
        (checkpoint.create_request(&recipient, &note).0, Some(note_digest))
    };
    join_blocking(tokio::task::spawn_blocking(encrypt)).await
}

/// Returns the task's output, and passes on its panic. It never returns if the runtime shuts down.
pub(super) async fn join_blocking<T>(task: tokio::task::JoinHandle<T>) -> T {
    match task.await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(output) => output,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        Err(Err(_)) => std::future::pending().await,
    }
}
