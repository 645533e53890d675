//! What the servers post to the ledger to reshare the master key. `docs/reshare.md` is the
//! specification, and `qcf_crypto::reshare` has the arithmetic.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{
    Digest, ed25519,
    hash::{encode_labeled, hash_labeled},
    ibe::G1Bytes,
    multisig,
    reshare::{Dealing, Delivery, HelperKey, HelperSecret, Reshare},
    threshold::PublicPolynomial,
    x25519,
};

use super::ChangeError;
use crate::{
    Roster, ServerIndex, Signers, VerifyError,
    codec::read_limited,
    error::require,
    roster::{get_fault_limit, get_quorum},
};

const STEP_LABEL: &str = "qcf-v3-reshare-step";
/// A dealing from 4 servers to 128 has 30 columns of 44 commitments and 128 evaluations: 187 kB.
const MAX_STEP_SIZE: usize = 192 << 10;

/// A dealer has its index in the current roster. Every other server has its index in the next one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReshareStep {
    Announcement(Announcement),
    Dealing(Dealing),
    Complaint(Complaint),
    /// The helper has checked its row of each of these dealings.
    Delivery {
        dealings_digest: Digest,
        polynomial: Vec<G1Bytes>,
        delivery: Delivery,
    },
}

/// A step with the signature of its server's identity key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedReshareStep {
    /// The [`Reshare::id`] of the attempt.
    pub attempt_id: Digest,
    pub server: ServerIndex,
    #[borsh(deserialize_with = "read_limited::<_, _, MAX_STEP_SIZE>")]
    pub step: ReshareStep,
    pub signature: ed25519::Signature,
}

/// Gives a member a new signing key, which it has synced, and makes it a helper.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    pub signing_key: multisig::PublicKeyBytes,
    pub proof_of_possession: multisig::Signature,
    /// Names the attempt and the member, so that nobody can announce another member's key first.
    pub ownership_signature: multisig::Signature,
    /// One for each server of the current roster.
    pub helper_keys: Vec<HelperKey>,
}

/// Lets everyone decrypt one helper's row of one dealing, and nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Complaint {
    pub dealer: ServerIndex,
    pub dealing_digest: Digest,
    pub private_key: [u8; 32],
}

/// One server's view of the pending reshare. Nothing in it is proven.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReshareReport {
    pub proposal_digest: Digest,
    pub expiry_ms: u64,
    /// The attempts that have timed out.
    pub failure_count: u32,
    pub stage: ReshareStage,
}

/// Each stage has the servers that have posted its step.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReshareStage {
    Announcing(Signers),
    Dealing(Signers),
    Delivering(Signers),
    Finished(Roster),
}

/// Returns the attempt `id` of a reshare from `current` to a roster of `member_count` servers.
///
/// The helper threshold is the number of honest servers in a quorum of the new roster. For a smaller
/// roster it is raised above the current fault limit, but never above the new quorum, whose shares
/// determine the master secret anyway.
pub fn create_reshare(id: Digest, current: &Roster, member_count: usize) -> Reshare {
    let quorum = get_quorum(member_count);
    let helper_threshold =
        (quorum - get_fault_limit(member_count)).max(current.get_fault_limit() + 1).min(quorum);
    Reshare {
        id,
        dealer_count: current.get_quorum() as u16,
        honest_dealer_count: (current.get_quorum() - current.get_fault_limit()) as u16,
        member_count: member_count as u16,
        threshold: quorum as u16,
        helper_threshold: helper_threshold as u16,
    }
}

/// Returns the number of helpers of which `helper_threshold` are honest. It is the new quorum, unless
/// the roster shrinks.
pub fn count_required_helpers(reshare: &Reshare) -> usize {
    let fault_limit = reshare.member_count - reshare.threshold;
    (reshare.helper_threshold + fault_limit).min(reshare.member_count).into()
}

impl ReshareStep {
    pub fn sign(
        self,
        attempt_id: Digest,
        server: ServerIndex,
        identity: &ed25519::SigningKey,
    ) -> SignedReshareStep {
        let signature = identity.sign(STEP_LABEL, &(attempt_id, server, &self));
        SignedReshareStep { attempt_id, server, step: self, signature }
    }
}

impl SignedReshareStep {
    pub fn verify_signature(&self, identity_key: &ed25519::PublicKey) -> Result<(), VerifyError> {
        let message = (self.attempt_id, self.server, &self.step);
        Ok(identity_key.verify(STEP_LABEL, &message, &self.signature)?)
    }
}

impl Announcement {
    /// `dealer_count` is the size of the current roster.
    pub fn new(
        attempt_id: Digest,
        member: ServerIndex,
        signing_key: &multisig::SigningKey,
        secret: &HelperSecret,
        dealer_count: usize,
    ) -> Self {
        Self {
            signing_key: signing_key.get_public_key(),
            proof_of_possession: signing_key.prove_possession(),
            ownership_signature: signing_key.sign(&encode_ownership(attempt_id, member)),
            helper_keys: (0..dealer_count as u16).map(|it| secret.derive_public_key(it)).collect(),
        }
    }

    pub fn verify(&self, attempt_id: Digest, member: ServerIndex) -> Result<(), VerifyError> {
        self.signing_key.verify_possession(&self.proof_of_possession)?;
        let message = encode_ownership(attempt_id, member);
        Ok(multisig::verify([&self.signing_key.decode()?], &message, &self.ownership_signature)?)
    }
}

impl Complaint {
    /// Verifies that `dealing` gives `helper` an invalid row. `helper_key` is the one that it announced
    /// for the dealer.
    pub fn verify(
        &self,
        reshare: &Reshare,
        dealing: &Dealing,
        helper: ServerIndex,
        helper_key: &HelperKey,
    ) -> Result<(), VerifyError> {
        let is_valid = x25519::PrivateKey::from_bytes(&self.private_key).get_public_key()
            == helper_key
            && reshare.open_row(dealing, helper, &self.private_key).is_none();
        require(is_valid, ChangeError::FalseComplaint { dealer: self.dealer })
    }
}

/// Verifies that `dealing` shares the master share of the server `dealer` of `current`.
pub fn verify_dealing(
    reshare: &Reshare,
    current: &Roster,
    dealer: ServerIndex,
    dealing: &Dealing,
) -> Result<(), VerifyError> {
    let polynomial = PublicPolynomial::decode(&current.polynomial)?;
    let share_index = current.members[usize::from(dealer)].share_index;
    Ok(reshare.verify_dealing(dealing, &polynomial, share_index)?)
}

fn encode_ownership(attempt_id: Digest, member: ServerIndex) -> Vec<u8> {
    encode_labeled("qcf-v3-reshare-signing-key", &(attempt_id, member))
}

/// Returns the id of the attempt that follows `failure_count` timeouts.
pub fn compute_attempt_id(proposal_digest: Digest, failure_count: u32) -> Digest {
    hash_labeled("qcf-v3-reshare-attempt", &(proposal_digest, failure_count))
}
