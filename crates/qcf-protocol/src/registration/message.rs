//! What a registering client asks each server, and the answers.

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{ed25519, hash::encode_labeled, multisig, sealing::SealingKey};

use super::{
    ChallengeWork, Claim, Delegation, Generation, MAX_HISTORY_LENGTH, PostedNotice, ProofError,
};
use crate::{Network, ServerIndex, codec::read_list};

const SHARE_REQUEST_LABEL: &str = "qcf-v1-share-request";

/// The secret part of a challenge code. 96 bits cannot be guessed online.
pub type CodeMac = [u8; 12];

/// Every request repeats the claim, because servers keep no state between steps.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RegistrationRequest {
    /// A server answers only in this epoch, so that a change never makes an honest answer look
    /// forged.
    pub epoch: u64,
    pub claim: Claim,
    pub step: Step,
    /// Present if the codes or the email name another device key than `claim` does.
    pub delegation: Option<Box<Delegation>>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Step {
    /// Asks for a challenge mail. Answered with [`RegistrationResponse::Accepted`].
    Challenge(ChallengeWork),
    /// Answered with [`RegistrationResponse::Token`] if one of the candidates is this server's
    /// code.
    RedeemCode(Vec<CodeMac>),
    /// Asks an intake server for the claim's email. Answered with [`RegistrationResponse::Email`].
    CollectEmail,
    /// Answered with [`RegistrationResponse::Token`] if this DKIM-signed message proves the claim.
    RedeemEmail(Vec<u8>),
    /// Answered with [`RegistrationResponse::Shares`].
    CollectShares(Box<ShareRequest>),
    /// Like [`Self::CollectEmail`], for a client that has an email already. Of a message of more than
    /// `max_bytes`, the answer holds only the attestation, or no bytes if it needs none.
    CollectSmallEmail { max_bytes: u32 },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShareRequest {
    /// The token of the server that is asked.
    pub token: multisig::Signature,
    pub notice: PostedNotice,
    /// Used for one run only, so that a device seized later does not open recorded answers.
    pub sealing_key: SealingKey,
    /// The device key's signature on `sealing_key`.
    pub signature: ed25519::Signature,
    /// The generations of the address whose keys are asked for, oldest first. They fix the identities of
    /// the answer, so that an expiry never makes honest shares look forged.
    #[borsh(deserialize_with = "read_list::<_, _, MAX_HISTORY_LENGTH>")]
    pub history: Vec<Generation>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RegistrationResponse {
    /// Says nothing about the delivery of the mail, or about earlier requests.
    Accepted,
    /// The signed part of the message, or `None` while none has arrived.
    Email(Option<Vec<u8>>),
    Token(multisig::Signature),
    /// One key share for each identity of the claim and then the sender token, sealed to the request's
    /// key.
    Shares(Vec<u8>),
    Refused(Refusal),
}

/// Why one server refuses a step. It proves nothing: the server may lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the roster or the parameters have changed")]
    OutdatedEpoch,
    #[error("the registration is dated ahead of agreed time")]
    FutureTime,
    #[error("the registration started more than a day ago")]
    ClaimExpired,
    #[error("the proof of work is wrong or more than ten minutes old")]
    InvalidWork,
    #[error("the server is not configured to send mail")]
    MailDisabled,
    #[error("the code is not the one that this server mailed for this registration")]
    WrongCode,
    #[error("the token is not this server's token for this address and device key")]
    InvalidToken,
    #[error("the sealing key is invalid or not signed by the device key")]
    InvalidSealingKey,
    #[error("the receipt is not that of a readable notice of this registration")]
    InvalidNotice,
    #[error("the notice is more than an hour old or no longer retained")]
    NoticeExpired,
    #[error("the server receives no mail")]
    NotIntake,
    #[error("{0}")]
    Email(ProofError),
    #[error("a device has revoked the others of this address since the registration began")]
    OtherGeneration,
    #[error("the claim does not revoke, or the key that the proof names has not signed it")]
    InvalidDelegation,
    /// Answers only the first step that costs CPU time: a challenge, or an email.
    #[error("the server has more registrations than it can finish")]
    Overloaded,
}

impl Step {
    /// Returns whether this step asks an intake server for the claim's email.
    pub fn is_poll(&self) -> bool {
        matches!(self, Self::CollectEmail | Self::CollectSmallEmail { .. })
    }
}

impl ShareRequest {
    /// Returns the signature with which `device_key` authorizes `sealing_key`.
    pub fn sign_sealing_key(
        network: &Network,
        claim: &Claim,
        device_key: &ed25519::SigningKey,
        sealing_key: &SealingKey,
    ) -> ed25519::Signature {
        device_key.sign(SHARE_REQUEST_LABEL, &(claim.compute_digest(network), sealing_key))
    }

    pub fn verify_sealing_key(&self, network: &Network, claim: &Claim) -> Result<(), Refusal> {
        let statement = (claim.compute_digest(network), self.sealing_key);
        let verdict = claim.device_key.verify(SHARE_REQUEST_LABEL, &statement, &self.signature);
        verdict.map_err(|_| Refusal::InvalidSealingKey)
    }

    /// Returns the HPKE info under which the server at `index` seals its shares.
    pub fn encode_sealing_info(network: &Network, claim: &Claim, index: ServerIndex) -> Vec<u8> {
        encode_labeled("qcf-v1-shares", &(claim.compute_digest(network), index))
    }
}
