//! The costly checks of a reshare's step, which run on worker threads.

use qcf_crypto::{ed25519, reshare::Reshare, threshold::PublicPolynomial};
use qcf_protocol::{
    Network, VerifyError,
    change::reshare::{ReshareStep, SignedReshareStep},
};

/// What one step is verified against.
#[derive(Clone, Debug)]
pub struct ReshareContext {
    pub(super) reshare: Reshare,
    pub(super) identity_key: ed25519::PublicKey,
}

impl ReshareContext {
    /// `self` is what the rules have returned for `signed`.
    pub fn verify(&self, network: &Network, signed: &SignedReshareStep) -> Result<(), VerifyError> {
        signed.verify_signature(&self.identity_key)?;
        match &signed.step {
            ReshareStep::Announcement(it) => it.verify(signed.attempt_id, signed.server),
            // Its proof takes too long for a vote, so the members verify that afterwards.
            ReshareStep::Dealing(dealing) => {
                let current = &network.get_config().roster;
                let polynomial = PublicPolynomial::decode(&current.polynomial)?;
                let dealer = current.members[usize::from(signed.server)].share_index;
                Ok(self.reshare.check_dealing(dealer, dealing, &polynomial)?)
            }
            // These count only once an honest member has posted the same.
            ReshareStep::Rejection { .. } | ReshareStep::Confirmation { .. } => Ok(()),
        }
    }
}
