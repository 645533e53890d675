//! Shows the control state after a block to someone who has only the network file.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_protocol::{
    Checkpoint, Network, VerifyError,
    error::{Field, require_digest},
};

use super::{Ledger, control::Control};

#[derive(BorshSerialize, BorshDeserialize)]
pub struct StateProof(Box<(Checkpoint, Control)>);

impl StateProof {
    /// `ledger` is the state after the block of `checkpoint`.
    pub fn new(checkpoint: &Checkpoint, ledger: &Ledger) -> Self {
        Self(Box::new((checkpoint.clone(), ledger.control.clone())))
    }

    /// Returns the state without its logs. It must have the latest configuration of `network`.
    pub fn verify(&self, network: &Network) -> Result<Ledger, VerifyError> {
        let (checkpoint, control) = &*self.0;
        let (header, config_digest) = (&checkpoint.header, network.get_config().compute_digest());
        checkpoint.clone().verify(network)?;
        require_digest(Field::ConfigDigest, header.config_digest, config_digest)?;
        require_digest(Field::ControlDigest, control.compute_digest(), header.control_digest)?;
        let (time_ms, control) = (header.time_ms, control.clone());
        Ok(Ledger { time_ms, control, config_digest, ..Ledger::create_genesis(network) })
    }
}
