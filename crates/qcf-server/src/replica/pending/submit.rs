//! Hands records and groups to the replica, and builds their receipts.

use std::sync::Arc;

use qcf_protocol::{
    GroupReceipts, InclusionProof, LogId, PageRequest, ReceiptProof, RecordGroup, Rejection,
    Submission,
};
use tokio::sync::oneshot;

use crate::replica::{
    ReplicaHandle,
    consensus::candidate::{Candidate, Payload},
    handle::Command,
};

impl ReplicaHandle {
    /// Returns the receipt of `submission` once it is committed, now or earlier.
    pub async fn submit_record(&self, submission: Submission) -> Result<ReceiptProof, Rejection> {
        let Submission { log, record, .. } = submission;
        let GroupReceipts { checkpoint, mut proofs } =
            self.submit_payload(submission.into()).await?;
        Ok(proofs.remove(0).into_receipt_proof(checkpoint, log, record))
    }

    /// Returns the receipts of `group` once each of its records is committed, now or earlier. No request leads
    /// here: groups are the simulation's bulk load. See `journal/decisions/upgrade-to-server-mixing.md`.
    pub async fn submit_group(&self, group: RecordGroup) -> Result<GroupReceipts, Rejection> {
        self.submit_payload(Arc::new(group).into()).await
    }

    async fn submit_payload(&self, payload: Payload) -> Result<GroupReceipts, Rejection> {
        let logs: Vec<_> = payload.list_records().map(|(log, _)| log).collect();
        let (reply, receiver) = oneshot::channel();
        self.send_command(Command::Submit(self.verify_payload(payload)?, reply))?;
        let (height, positions) = receiver.await.map_err(|_| Rejection::Overloaded)??;
        let tip = self.wait_for_tip(|tip| tip.ledger.height >= height).await?;
        let prove_record = |(log, position): (LogId, u64)| {
            let head = tip.ledger.prove_head(log).ok_or(Rejection::Expired)?;
            let (length, start, end) = (head.head.length, position, position + 1);
            let page = self.read_page(&PageRequest { log, length, start, end })?;
            Ok(InclusionProof { head, position, path: page.proof })
        };
        let proofs = logs.into_iter().zip(positions).map(prove_record).collect::<Result<_, _>>()?;
        Ok(GroupReceipts { checkpoint: tip.checkpoint.clone(), proofs })
    }

    fn verify_payload(&self, payload: Payload) -> Result<Box<Candidate>, Rejection> {
        let (tip, mut candidate) = (self.get_serving_tip()?, Box::new(Candidate::new(payload)));
        if candidate.payload.is_expired(&tip.network, tip.ledger.time_ms) {
            return Err(Rejection::Expired);
        }
        if !candidate.attach_beacon(&tip.network, &tip.ledger) {
            return Err(Rejection::Unavailable);
        }
        candidate
            .verify_proof(&tip.network, &self.proof_cache)
            .then_some(candidate)
            .ok_or(Rejection::Invalid)
    }
}
