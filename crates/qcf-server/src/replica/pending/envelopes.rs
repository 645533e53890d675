//! Answers a sender's requests: the terms of a send, the acceptance of envelopes, and where manifests
//! are.

use std::sync::Arc;

use qcf_protocol::{
    LogId, PageRequest, Rejection,
    mixing::{
        Acceptance, BatchId, ENVELOPE_RECORD_COUNT, EnvelopeProof, EnvelopeSubmission,
        ManifestPart, ManifestRange, MixingProof, SendTerms, StoredEnvelope, TermsRequest,
        Transaction, get_manifest_log,
    },
};
use tokio::sync::{mpsc, oneshot};

use super::mempool::Outcome;
use crate::replica::{ReplicaHandle, Tip, consensus::candidate::Candidate, handle::Command};

/// What a submission needs from this server, whatever its content.
pub(super) struct SubmissionPermit<'a> {
    serving_tip: Arc<Tip>,
    command: mpsc::Permit<'a, Command>,
}

impl ReplicaHandle {
    /// Returns the terms under the first checkpoint that holds the nonce of `request`.
    pub async fn get_send_terms(&self, request: TermsRequest) -> Result<SendTerms, Rejection> {
        let (tip, nonce_proof) = self.commit_nonce(request.nonce).await?;
        let keys = tip.ledger.get_mixing().into_iter().flat_map(|mixing| mixing.list_open_keys());
        Ok(SendTerms {
            checkpoint: tip.checkpoint.clone(),
            nonce_proof,
            state: prove_mixing(&tip)?,
            keys: keys.map(|key| key.encryption_key).collect(),
            revocations: Some(tip.get_revocations().create_suffix(request.revocation_start))
                .filter(|it| it.entries.len() <= request.max_revocation_count as usize)
                .unwrap_or_default(),
            offer: self.create_upload_offer(&tip),
        })
    }

    /// Returns the acceptance of `submission` once it is committed, now or earlier.
    pub async fn submit_envelopes(
        &self,
        submission: EnvelopeSubmission,
    ) -> Result<Acceptance, Rejection> {
        self.submit_permitted_envelopes(self.acquire_submission_permit()?, submission).await
    }

    pub(super) fn acquire_submission_permit(&self) -> Result<SubmissionPermit<'_>, Rejection> {
        let serving_tip = self.get_serving_tip()?;
        let command = self.commands.try_reserve().map_err(|_| Rejection::Overloaded)?;
        Ok(SubmissionPermit { serving_tip, command })
    }

    pub(super) async fn submit_permitted_envelopes(
        &self,
        permit: SubmissionPermit<'_>,
        submission: EnvelopeSubmission,
    ) -> Result<Acceptance, Rejection> {
        let transaction = Arc::new(Transaction::Envelopes(submission.clone()));
        let outcome = self.submit_permitted_transaction(permit, transaction)?;
        let (height, positions) = outcome.await.map_err(|_| Rejection::Overloaded)??;
        let tip = self.wait_for_tip(|tip| tip.ledger.height >= height).await?;
        let mut envelopes = Vec::new();
        for (envelope, position) in submission.envelopes.iter().zip(positions) {
            let slot =
                tip.network.get_mixing_slot(envelope.slot).map_err(|_| Rejection::Invalid)?;
            let (log, end) = (slot.get_envelope_log(), position + ENVELOPE_RECORD_COUNT);
            let head = tip.ledger.prove_head(log).ok_or(Rejection::Expired)?;
            // The index has the position of any envelope with the same first point.
            let length =
                Some(head.head.length).filter(|&length| end <= length).ok_or(Rejection::Invalid)?;
            let page = self.read_page(&PageRequest { log, length, start: position, end })?;
            if !StoredEnvelope::decode(&page.records).is_some_and(|stored| stored.holds(envelope)) {
                return Err(Rejection::Invalid);
            }
            envelopes.push(EnvelopeProof { head, position, page });
        }
        Ok(Acceptance { checkpoint: tip.checkpoint.clone(), state: prove_mixing(&tip)?, envelopes })
    }

    /// Reads one record for each bit of the log's length, twice.
    pub fn find_manifests(
        &self,
        first: BatchId,
        last: BatchId,
    ) -> Result<ManifestRange, Rejection> {
        let tip = self.get_serving_tip()?;
        let slot = tip.network.get_mixing_slot(first.slot).map_err(|_| Rejection::Invalid)?;
        let log = get_manifest_log(slot.period);
        let length = tip.ledger.get_length(log);
        Ok(ManifestRange {
            checkpoint: tip.checkpoint.clone(),
            state: prove_mixing(&tip)?,
            head: tip.ledger.prove_head(log),
            start: self.count_manifest_parts(log, length, |batch| batch < first)?,
            end: self.count_manifest_parts(log, length, |batch| batch <= last)?,
        })
    }

    /// Verifies the proofs of `transaction`, and queues it for a block. The receiver gets the positions
    /// of its envelopes, also if an earlier block holds them.
    pub(in crate::replica) fn submit_transaction(
        &self,
        transaction: Arc<Transaction>,
    ) -> Result<oneshot::Receiver<Outcome>, Rejection> {
        self.submit_permitted_transaction(self.acquire_submission_permit()?, transaction)
    }

    fn submit_permitted_transaction(
        &self,
        SubmissionPermit { serving_tip: tip, command }: SubmissionPermit<'_>,
        transaction: Arc<Transaction>,
    ) -> Result<oneshot::Receiver<Outcome>, Rejection> {
        // The event loop has the index, and refuses a candidate that is not verified.
        let context =
            tip.ledger
                .check_transaction(&tip.network, tip.ledger.time_ms, &transaction, |_, _| None);
        let mut candidate = Box::new(Candidate::new(transaction));
        if let Ok(context) = context {
            candidate.attach_context(context);
            candidate
                .verify_proof(&tip.network, &self.proof_cache)
                .then_some(())
                .ok_or(Rejection::Invalid)?;
        }
        let (reply, receiver) = oneshot::channel();
        command.send(Command::Submit(candidate, reply));
        Ok(receiver)
    }

    /// Returns the length of the prefix of `log` whose batches satisfy `is_before`.
    fn count_manifest_parts(
        &self,
        log: LogId,
        length: u64,
        is_before: impl Fn(BatchId) -> bool,
    ) -> Result<u64, Rejection> {
        let (mut start, mut end) = (0, length);
        while start < end {
            let middle = start.midpoint(end);
            let records = self.read_store(|store| {
                store.read_records(log.period, log.mailbox, middle..middle + 1)
            })?;
            match is_before(ManifestPart::decode(&records[0]).batch) {
                true => start = middle + 1,
                false => end = middle,
            }
        }
        Ok(start)
    }
}

fn prove_mixing(tip: &Tip) -> Result<MixingProof, Rejection> {
    tip.ledger.mixing_proof.as_deref().cloned().ok_or(Rejection::Unavailable)
}
