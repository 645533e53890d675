//! The costly checks of a transaction, which run on worker threads.

use qcf_mixnet::{Dealing, DkgContext, KeySet};
use qcf_protocol::{
    Network, Roster, VerifyError,
    mixing::{DkgStep, SignedStatement, SlotKey, Statement, Transaction, WorkBeacon},
};

use super::Hashed;
use crate::ledger::reshare::ReshareContext;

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
    Reshare(ReshareContext),
    Dkg {
        step: StepContext,
        /// The roster of the signer, unless that is the current one.
        next_roster: Option<Hashed<Roster>>,
    },
}

/// What one step of a DKG is verified against.
#[derive(Clone, Debug)]
pub enum StepContext {
    Receiver(DkgContext),
    Dealing(qcf_mixnet::Dkg),
    Complaint(qcf_mixnet::Dkg, Hashed<Dealing>),
    Ready,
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
            (Transaction::Statement(signed), Self::Roster) => signed.verify_signature(network),
            (Transaction::Statement(signed), Self::Dkg { step, next_roster }) => {
                match next_roster {
                    Some(roster) => signed.verify_in_roster(network, roster)?,
                    None => signed.verify_signature(network)?,
                }
                step.verify(signed)
            }
            (Transaction::Handover(change), Self::Roster) => change.verify(network),
            (Transaction::Revocation(revocation), Self::Roster) => revocation.verify(network),
            (Transaction::Reshare(change), Self::Roster) => change.verify_authorization(network),
            (Transaction::ReshareStep(signed), Self::Reshare(it)) => it.verify(network, signed),
            _ => unreachable!("the context is of another transaction"),
        }
    }
}

impl StepContext {
    fn verify(&self, signed: &SignedStatement) -> Result<(), VerifyError> {
        let Statement::Dkg { step, .. } = &signed.statement else {
            unreachable!("the context is of another statement")
        };
        match (step, self) {
            (DkgStep::Receiver(key), Self::Receiver(context)) => {
                key.verify(context, signed.server)?
            }
            (DkgStep::Dealing(dealing), Self::Dealing(dkg)) => _ = dkg.verify_dealing(dealing)?,
            (DkgStep::Complaint(complaint), Self::Complaint(dkg, dealing)) => {
                dkg.verify_complaint(&dkg.verify_dealing(dealing)?, complaint)?;
            }
            // A key counts only once f + 1 servers have computed it.
            (DkgStep::Ready { .. }, Self::Ready) => {}
            _ => unreachable!("the context is of another step"),
        }
        Ok(())
    }
}
