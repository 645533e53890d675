//! The costly checks of a transaction, which run on worker threads.

use qcf_mixnet::{Dealing, KeySet};
use qcf_protocol::{
    Network, VerifyError,
    mixing::{DkgStep, SignedStatement, SlotKey, Statement, Transaction, WorkBeacon},
};

use super::{Hashed, create_dkg_context};

/// The part of the state that the proofs of one transaction depend on.
#[derive(Clone, Debug)]
pub enum ProofContext {
    /// Only the roster.
    Roster,
    Envelopes {
        beacon: WorkBeacon,
        slot_keys: Vec<SlotKey>,
    },
    Slice(Hashed<KeySet>),
    Dealing(qcf_mixnet::Dkg),
    Complaint(qcf_mixnet::Dkg, Hashed<Dealing>),
}

impl ProofContext {
    /// `self` is what the rules have returned for `transaction`.
    pub fn verify(&self, network: &Network, transaction: &Transaction) -> Result<(), VerifyError> {
        match (transaction, self) {
            (Transaction::Envelopes(submission), Self::Envelopes { beacon, slot_keys }) => {
                submission.verify(network, beacon, slot_keys)
            }
            (Transaction::Hop(certificate), Self::Roster) => certificate.verify(network),
            (Transaction::Slice(certificate), Self::Slice(key)) => certificate.verify(network, key),
            (Transaction::Statement(signed), _) => self.verify_statement(network, signed),
            _ => unreachable!("the context is of another transaction"),
        }
    }

    fn verify_statement(
        &self,
        network: &Network,
        signed: &SignedStatement,
    ) -> Result<(), VerifyError> {
        signed.verify_signature(network)?;
        let Statement::Dkg { number, step } = &signed.statement else { return Ok(()) };
        match (step, self) {
            (DkgStep::Receiver(key), Self::Roster) => {
                key.verify(&create_dkg_context(network, *number), signed.server)?
            }
            (DkgStep::Dealing(dealing), Self::Dealing(dkg)) => _ = dkg.verify_dealing(dealing)?,
            (DkgStep::Complaint(complaint), Self::Complaint(dkg, dealing)) => {
                dkg.verify_complaint(&dkg.verify_dealing(dealing)?, complaint)?;
            }
            // A key counts only once f + 1 servers have computed it.
            (DkgStep::Ready { .. }, Self::Roster) => {}
            _ => unreachable!("the context is of another step"),
        }
        Ok(())
    }
}
