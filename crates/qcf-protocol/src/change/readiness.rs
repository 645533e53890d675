//! The statements by which the members of a new roster, and those who leave, permit the handover to it.
//!
//! An endorsement never expires, and the last member to sign can keep the complete set to itself.
//! So a block also needs recent statements, which a running server signs only while it holds the
//! roster's keys, has the logs, and has its operator's consent. A departing server needs no keys.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{Digest, ed25519};

use super::{ChangeError, Handover};
use crate::{Nonce, Roster, ServerIndex, VerifyError};

/// An identity key signs (proposal digest, roster digest, [`MemberState`]) under this label.
const READINESS_LABEL: &str = "qcf-v2-readiness";
/// How long a statement permits the handover, in agreed time. It covers a submission over a slow
/// link, and bounds both the records that a ready member lacks and the delay of a withdrawal.
pub const READINESS_LIFETIME_MS: u64 = 60_000;

/// Statements by the index that [`find_signer_index`] gives.
pub type ReadinessMap = BTreeMap<ServerIndex, Readiness>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Readiness {
    pub state: MemberState,
    pub signature: ed25519::Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MemberState {
    /// The member is behind. Both counts are 0 unless a state transfer is running.
    CatchingUp { copied_record_count: u64, total_record_count: u64 },
    /// The member holds every log up to the finalized block at `time_ms`, and follows the chain.
    Ready {
        time_ms: u64,
        /// Drawn once in each run of the member's process.
        run_nonce: Nonce,
    },
}

/// The handover that a statement is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct ReadinessSubject {
    pub proposal_digest: Digest,
    roster_digest: Digest,
}

impl ReadinessSubject {
    pub fn new(proposal_digest: Digest, roster: &Roster) -> Self {
        Self { proposal_digest, roster_digest: roster.compute_digest() }
    }

    pub fn sign(&self, identity: &ed25519::SigningKey, state: MemberState) -> Readiness {
        Readiness { state, signature: identity.sign(READINESS_LABEL, &(self, state)) }
    }

    /// Verifies that the signer `index` of a handover from `current` to `next` signed `readiness`.
    pub fn verify(
        &self,
        current: &Roster,
        next: &Roster,
        index: ServerIndex,
        readiness: &Readiness,
    ) -> Result<(), VerifyError> {
        let key = (next.members.iter().chain(&current.members).nth(index.into()))
            .map(|member| member.descriptor.identity_key)
            .filter(|key| find_signer_index(current, next, key) == Some(index))
            .ok_or(VerifyError::UnknownServer { index, server_count: next.members.len() })?;
        Ok(key.verify(READINESS_LABEL, &(self, readiness.state), &readiness.signature)?)
    }
}

impl Readiness {
    /// Returns the latest agreed time of a handover that this statement permits.
    pub fn get_deadline_ms(&self) -> Option<u64> {
        match self.state {
            MemberState::Ready { time_ms, .. } => {
                Some(time_ms.saturating_add(READINESS_LIFETIME_MS))
            }
            MemberState::CatchingUp { .. } => None,
        }
    }
}

/// Returns the index in `next` of the server with `identity_key`. That of a departing server is the size of
/// `next` plus its index in `current`.
pub fn find_signer_index(
    current: &Roster,
    next: &Roster,
    identity_key: &ed25519::PublicKey,
) -> Option<ServerIndex> {
    let find_departing =
        || Some(next.members.len() as ServerIndex + current.find_index(identity_key)?);
    next.find_index(identity_key).or_else(find_departing)
}

/// Returns the indexes in `next` of the members that `current` lacks.
pub fn list_new_members(current: &Roster, next: &Roster) -> impl Iterator<Item = ServerIndex> {
    let indexes = (0..).zip(&next.members);
    indexes.filter_map(|(index, member)| {
        current.find_index(&member.descriptor.identity_key).is_none().then_some(index)
    })
}

/// Checks that `statements` all say ready, and include every new member and a quorum of `next`.
/// Continuing members beyond the quorum are not needed, so that no faulty one has a veto.
pub fn check_coverage(
    statements: &ReadinessMap,
    current: &Roster,
    next: &Roster,
) -> Result<(), ChangeError> {
    let is_ready =
        |index: &ServerIndex| statements.get(index).and_then(Readiness::get_deadline_ms).is_some();
    let mut required_indexes = list_new_members(current, next).chain(statements.keys().copied());
    if let Some(index) = required_indexes.find(|index| !is_ready(index)) {
        return Err(ChangeError::NotReady { index });
    }
    let (count, required) =
        (statements.range(..next.members.len() as ServerIndex).count(), next.get_quorum());
    if count < required {
        return Err(ChangeError::TooFewReady { count, required });
    }
    Ok(())
}

/// Checks that a quorum of `current` has a statement, so that any f + 1 of its members can withdraw a change.
/// The departing servers know only a roster that the ledger has produced, so they count for an endorsed one.
pub fn check_consent(
    statements: &ReadinessMap,
    current: &Roster,
    handover: &Handover,
) -> Result<(), ChangeError> {
    let next = &handover.roster;
    let indexes = (current.members.iter())
        .filter_map(|member| find_signer_index(current, next, &member.descriptor.identity_key));
    let has_consented = |index: &ServerIndex| {
        statements.contains_key(index)
            || (handover.is_endorsed() && usize::from(*index) >= next.members.len())
    };
    let (count, required) = (indexes.filter(has_consented).count(), current.get_quorum());
    if count < required {
        return Err(ChangeError::TooFewConsenting { count, required });
    }
    Ok(())
}
