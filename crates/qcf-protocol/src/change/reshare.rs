//! What the servers post to the ledger to reshare the master key. `docs/operators/reshare.md` is the
//! specification, and `qcf_crypto::reshare` has the arithmetic.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{
    Digest, ed25519,
    hash::encode_labeled,
    ibe::G1Bytes,
    multisig,
    reshare::{Dealing, Reshare},
};

use crate::{Roster, ServerIndex, Signers, VerifyError, codec::read_limited, roster::get_quorum};

const STEP_LABEL: &str = "qcf-v3-reshare-step";
const MAX_DEALING_SIZE: usize = 128 << 10;
/// The dealings of an attempt are agreed state, which must fit one message beside everything else.
const MAX_DEALINGS_SIZE: usize = 3 << 20;

/// A dealer has its index in the current roster. Every other server has its index in the next one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReshareStep {
    Announcement(Announcement),
    Dealing(Dealing),
    /// The proof of this dealing is invalid.
    Rejection {
        dealer: ServerIndex,
        dealing_digest: Digest,
    },
    /// The member has verified these dealings, and has synced its share of their `polynomial`.
    Confirmation {
        dealings_digest: Digest,
        polynomial: Vec<G1Bytes>,
    },
}

/// A step with the signature of its server's identity key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedReshareStep {
    /// The [`Reshare::id`] of the attempt.
    pub attempt_id: Digest,
    pub server: ServerIndex,
    #[borsh(deserialize_with = "read_limited::<_, _, { 1 + MAX_DEALING_SIZE }>")]
    pub step: ReshareStep,
    pub signature: ed25519::Signature,
}

/// Gives a member a new signing key, which it has synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    pub signing_key: multisig::PublicKeyBytes,
    pub proof_of_possession: multisig::Signature,
    /// Names the attempt and the member, so that nobody can announce another member's key first.
    pub ownership_signature: multisig::Signature,
}

/// One server's view of the pending reshare. Nothing in it is proven.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReshareReport {
    pub proposal_digest: Digest,
    pub expiry_ms: u64,
    /// Whether the attempt can finish with a quorum of the members.
    pub has_proofs: bool,
    pub stage: ReshareStage,
}

/// Each stage has the servers that have posted its step.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReshareStage {
    Announcing(Signers),
    Dealing(Signers),
    Confirming(Signers),
    Finished(Roster),
}

/// Returns whether the dealings from `current` to `member_count` servers are small enough with proofs.
/// That holds between rosters of up to 51 servers.
pub fn permits_proofs(current: &Roster, member_count: usize) -> bool {
    let size = create_reshare(Digest([0; 32]), member_count, true).get_dealing_size();
    size <= MAX_DEALING_SIZE && size * current.get_quorum() <= MAX_DEALINGS_SIZE
}

pub fn create_reshare(id: Digest, member_count: usize, has_proofs: bool) -> Reshare {
    let threshold = get_quorum(member_count) as u16;
    Reshare { id, member_count: member_count as u16, threshold, has_proofs }
}

/// Returns the number of members that must confirm the dealings. Without proofs, nobody could know that
/// an absent member can open its share.
pub fn count_required_members(member_count: usize, has_proofs: bool) -> usize {
    if has_proofs { get_quorum(member_count) } else { member_count }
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
    pub fn new(
        attempt_id: Digest,
        member: ServerIndex,
        signing_key: &multisig::SigningKey,
    ) -> Self {
        Self {
            signing_key: signing_key.get_public_key(),
            proof_of_possession: signing_key.prove_possession(),
            ownership_signature: signing_key.sign(&encode_ownership(attempt_id, member)),
        }
    }

    pub fn verify(&self, attempt_id: Digest, member: ServerIndex) -> Result<(), VerifyError> {
        self.signing_key.verify_possession(&self.proof_of_possession)?;
        let message = encode_ownership(attempt_id, member);
        Ok(multisig::verify([&self.signing_key.decode()?], &message, &self.ownership_signature)?)
    }
}

fn encode_ownership(attempt_id: Digest, member: ServerIndex) -> Vec<u8> {
    encode_labeled("qcf-v3-reshare-signing-key", &(attempt_id, member))
}
