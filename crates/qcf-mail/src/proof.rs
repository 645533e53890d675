//! The one email that a user sends as a DKIM proof, and the reasons for refusing it.

use std::time::SystemTime;

use borsh::{BorshDeserialize, BorshSerialize};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use qcf_protocol::address::Address;

use crate::{code::BASE32, format_date};

/// Largest proof message after its unsigned headers are removed.
pub const MAX_PROOF_BYTES: usize = 32_000;
/// Largest message that an intake server should accept, with the headers added in transit.
pub const MAX_INTAKE_BYTES: usize = 2 * MAX_PROOF_BYTES;

const SUBJECT_PREFIX: &str = "qcf proof";
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'@');

/// The text of a proof. Its digest binds the address, the device key and the time; this crate
/// gives no meaning to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProofText {
    pub digest: [u8; 32],
}

impl ProofText {
    /// Accepts only a subject that is the proof's subject and nothing else, however it is folded.
    pub fn parse_subject(subject: &str) -> Option<Self> {
        let subject = remove_white_space(subject);
        let digits = subject.strip_prefix(&remove_white_space(SUBJECT_PREFIX))?;
        Some(Self { digest: BASE32.decode(digits.as_bytes()).ok()?.try_into().ok()? })
    }

    pub fn get_subject(&self) -> String {
        format!("{SUBJECT_PREFIX} {}", BASE32.encode(&self.digest))
    }

    pub fn get_body(&self) -> String {
        format!(
            "I register my address with qcf on my own device.\r\n\
             Nobody else asked me to send this.\r\n{}\r\n",
            BASE32.encode(&self.digest)
        )
    }

    /// Returns the RFC 6068 link that opens the prefilled message to `intakes`.
    pub fn build_mailto_link(&self, intakes: &[Address]) -> String {
        let escape = |text: &str| utf8_percent_encode(text, ESCAPED).to_string();
        let recipients: Vec<_> = intakes.iter().map(|intake| escape(intake.as_str())).collect();
        let (subject, body) = (escape(&self.get_subject()), escape(&self.get_body()));
        format!("mailto:{}?subject={subject}&body={body}", recipients.join(","))
    }

    /// Returns the unsigned message that a mail program would build from the link.
    pub fn build_message(&self, from: &Address, intakes: &[Address], time: SystemTime) -> Vec<u8> {
        let recipients: Vec<_> = intakes.iter().map(Address::as_str).collect();
        format!(
            "From: {}\r\nTo: {}\r\nSubject: {}\r\nDate: {}\r\n\r\n{}",
            from.as_str(),
            recipients.join(",\r\n "),
            self.get_subject(),
            format_date(time),
            self.get_body()
        )
        .into_bytes()
    }
}

/// Why a message proves nothing, and what its sender can do. Servers send this value to clients,
/// so new variants go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum ProofError {
    #[error("the message is too large; send it again without attachments or images")]
    TooLarge,
    #[error(
        "the message has a malformed, missing or repeated header; send it again from another mail program, or use the challenge proof"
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
    #[error("the DKIM signature does not cover From, To and Subject; use the challenge proof")]
    UnsignedHeader,
    #[error("the DKIM signature uses SHA-1 or a test key; use the challenge proof")]
    WeakSignature,
    #[error("the DKIM signature has expired; send the message again")]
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
        "the message is addressed to others than the intake servers; send it again with the prefilled recipients only"
    )]
    WrongRecipient,
    #[error(
        "the subject or body differs from the prefilled text; send it again unchanged and without a footer, or use the challenge proof"
    )]
    AlteredText,
}

impl ProofError {
    /// Whether the same message may verify later.
    pub fn is_temporary(self) -> bool {
        self == Self::DnsFailure
    }
}

pub(crate) fn remove_white_space(text: &str) -> String {
    text.split_whitespace().collect()
}
