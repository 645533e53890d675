//! The costly checks of a reshare's step, which run on worker threads.

use qcf_crypto::{
    ed25519,
    reshare::{Dealing, HelperKey, Reshare},
};
use qcf_protocol::{
    Network, VerifyError,
    change::reshare::{ReshareStep, SignedReshareStep, verify_dealing},
};

use crate::ledger::mixing::Hashed;

/// What one step is verified against.
#[derive(Clone, Debug)]
pub struct ReshareContext {
    pub(super) reshare: Reshare,
    pub(super) identity_key: ed25519::PublicKey,
    /// For a complaint: the dealing, and the key to which it encrypts the helper's row.
    pub(super) accused: Option<(Hashed<Dealing>, HelperKey)>,
}

impl ReshareContext {
    /// `self` is what the rules have returned for `signed`.
    pub fn verify(&self, network: &Network, signed: &SignedReshareStep) -> Result<(), VerifyError> {
        signed.verify_signature(&self.identity_key)?;
        match &signed.step {
            ReshareStep::Announcement(it) => it.verify(signed.attempt_id, signed.server),
            ReshareStep::Dealing(dealing) => {
                verify_dealing(&self.reshare, &network.get_config().roster, signed.server, dealing)
            }
            ReshareStep::Complaint(complaint) => {
                let (dealing, key) =
                    self.accused.as_ref().expect("the rules have found the dealing");
                complaint.verify(&self.reshare, dealing, signed.server, key)
            }
            // A member checks each of its subshares, and enough of the helpers are honest.
            ReshareStep::Delivery { .. } => Ok(()),
        }
    }
}
