//! Answers the upload of a sync at a time that does not depend on whether it has envelopes.
//!
//! See journal/decisions/one-sync-shape.md.

use std::time::Duration;

use futures::{FutureExt, TryFutureExt};
use qcf_protocol::{
    Nonce, Rejection,
    constants::MAX_UPLOAD_HOLD_MS,
    mixing::{Acceptance, EnvelopeSubmission},
};
use tokio::time::sleep;

use super::envelopes::prove_mixing;
use crate::replica::{ReplicaHandle, Tip};

/// For each server that may be faulty. A leader can take 5 round trips, and an honest one needs 3.
const HOLD_ROUND_TRIPS_PER_FAULT: u32 = 8;

impl ReplicaHandle {
    /// Answers once two blocks in a row have taken a nonce of this server, and the hold has passed since the
    /// first. A block takes `submission` sooner than that, also after some leaders have omitted it.
    pub async fn answer_upload(
        &self,
        submission: Option<EnvelopeSubmission>,
    ) -> Result<Acceptance, Rejection> {
        // It is queued before the proofs of `submission` are verified.
        let first_commit = self.commit_nonce(Nonce(rand::random())).map_ok(|it| it.0).shared();
        let wait_for_blocks = async {
            let hold = sleep(self.compute_hold(&*first_commit.clone().await?));
            tokio::join!(self.commit_nonce(Nonce(rand::random())), hold).0
        };
        // A rejection has another size than an acceptance.
        let submit = async {
            let submission = submission?;
            match self.submit_envelopes(submission.clone()).await {
                // This server may lag behind the sender's terms, and does not once it has committed the nonce.
                Err(Rejection::Unavailable | Rejection::Overloaded) => {
                    first_commit.clone().await.ok()?;
                    self.submit_envelopes(submission).await.ok()
                }
                result => result.ok(),
            }
        };
        let (commit, acceptance) = tokio::join!(wait_for_blocks, submit);
        let (tip, _) = commit?;
        let (checkpoint, state) = (tip.checkpoint.clone(), prove_mixing(&tip)?);
        Ok(acceptance.unwrap_or(Acceptance { checkpoint, state, envelopes: Vec::new() }))
    }

    fn compute_hold(&self, tip: &Tip) -> Duration {
        let fault_limit = tip.network.get_config().roster.get_fault_limit() as u32;
        let hold = self.get_round_trip() * HOLD_ROUND_TRIPS_PER_FAULT * fault_limit;
        hold.min(Duration::from_millis(MAX_UPLOAD_HOLD_MS))
    }
}
