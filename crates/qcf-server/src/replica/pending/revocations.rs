//! Answers requests for the list of revocations, and hands new ones to the replica.

use std::sync::Arc;

use qcf_protocol::{
    Rejection,
    mixing::{MixingResponse, Transaction},
    registration::{Revocation, RevocationList},
};

use crate::replica::{ReplicaHandle, Tip};

impl Tip {
    pub fn get_revocations(&self) -> RevocationList {
        self.ledger.get_revocations()
    }

    /// Returns the revocations after the first `start`.
    pub fn prove_revocations(&self, start: u32) -> MixingResponse {
        let suffix = self.get_revocations().create_suffix(start);
        MixingResponse::Revocations(self.checkpoint.clone(), suffix)
    }

    fn takes_revocation(&self, revocation: &Revocation) -> bool {
        let list = self.get_revocations();
        list.check_revocation(&self.network, self.ledger.time_ms, revocation).is_ok()
    }
}

impl ReplicaHandle {
    /// Returns the first tip whose list holds or refuses `revocation`.
    pub async fn submit_revocation(
        &self,
        revocation: Box<Revocation>,
    ) -> Result<Arc<Tip>, Rejection> {
        let mut outcome = None;
        if self.get_serving_tip()?.takes_revocation(&revocation) {
            let transaction = Arc::new(Transaction::Revocation(revocation.clone()));
            outcome = Some(self.submit_transaction(transaction)?);
        }
        // The pool has no position to report for a committed revocation, so only a full queue counts.
        let is_overloaded = async {
            matches!(outcome?.await, Err(_) | Ok(Err(Rejection::Overloaded))).then_some(())
        };
        tokio::select! {
            biased;
            tip = self.wait_for_tip(|tip| !tip.takes_revocation(&revocation)) => tip,
            Some(()) = is_overloaded => Err(Rejection::Overloaded),
        }
    }
}
