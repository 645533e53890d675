//! The reasons for refusing the email of a one-email proof.

use borsh::{BorshDeserialize, BorshSerialize};

/// Why a message proves nothing, and what its sender can do. Servers send this value to clients,
/// so new variants go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum ProofError {
    #[error("the message is too large; send it again without attachments or large images")]
    TooLarge,
    #[error(
        "the message has a malformed, ambiguous, oversized, missing or repeated header; send it again from another mail program, or use the challenge proof"
    )]
    MalformedMessage,
    #[error("the sender's domain is not listed for one-email proofs; use the challenge proof")]
    UnlistedDomain,
    #[error(
        "the message has no DKIM signature; send it through your organization's mail service, or use the challenge proof"
    )]
    MissingSignature,
    #[error(
        "the DKIM signature is from another domain than the From address; use the challenge proof"
    )]
    UnalignedSigner,
    #[error("the DKIM signature covers only part of the body (l= tag); use the challenge proof")]
    PartialSignature,
    #[error("the DKIM signature does not cover From and Subject; use the challenge proof")]
    UnsignedHeader,
    #[error("the DKIM signature uses SHA-1 or a test key; use the challenge proof")]
    WeakSignature,
    #[error(
        "the DKIM signature has expired, or the date of the message is wrong; send the message again"
    )]
    ExpiredSignature,
    #[error(
        "the DKIM signature is invalid, so the message changed in transit; use the challenge proof"
    )]
    InvalidSignature,
    #[error("the domain publishes no usable DKIM key for this signature; use the challenge proof")]
    MissingKey,
    #[error("the DNS lookup of the DKIM key failed; try again in a few minutes")]
    DnsFailure,
    #[error(
        "the message is a reply, an automatic message or a mailing list copy; send the prefilled message yourself as a new message, without a Reply-To address"
    )]
    NotOriginal,
    #[error(
        "the message is not addressed to the intake servers; send it again to all the prefilled recipients and no others"
    )]
    WrongRecipient,
    #[error(
        "the subject or the start of the body differs from the prefilled text, or a ticket number follows it; send it again unchanged and with nothing above it, or use the challenge proof"
    )]
    AlteredText,
    #[error(
        "the message is from another address than the one to register; for an address that only receives, use the challenge proof"
    )]
    OtherSender,
    #[error("the message belongs to another registration; send the prefilled message of this one")]
    OtherRegistration,
    #[error(
        "the DKIM signature does not cover To or the MIME headers, and the message did not come directly from a mail server in the SPF record of the sender's domain, with the From address as its envelope sender; use the challenge proof"
    )]
    IndirectDelivery,
    #[error(
        "the DKIM signature does not cover To or the MIME headers, and too few intake servers received the message; send it again to all the prefilled recipients, or use the challenge proof"
    )]
    MissingAttestation,
    #[error(
        "the DKIM signature does not cover To or the MIME headers, and this network has too few intake servers for such mail; use the challenge proof"
    )]
    TooFewIntakes,
    #[error("later messages have replaced the message at the intake server; send it again")]
    Displaced,
}

impl ProofError {
    /// Whether the same message may verify later.
    pub fn is_temporary(self) -> bool {
        self == Self::DnsFailure
    }
}
