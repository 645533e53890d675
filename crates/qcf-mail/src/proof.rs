//! The one email that a user sends as a DKIM proof.

use std::time::SystemTime;

use mail_parser::parsers::MessageStream;
use mailparse::MailHeaderMap;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
pub use qcf_protocol::registration::ProofError;
use qcf_protocol::{address::Address, registration::is_revoking_digest};

use crate::{code::BASE32, format_date};

/// Largest proof message after its unsigned headers are removed. With its padding, it fits one
/// request. It leaves about 150 kB for the logos of a footer.
pub const MAX_PROOF_BYTES: usize = 224_000;
/// Largest message that an intake server should accept, with the headers added in transit.
pub const MAX_INTAKE_BYTES: usize = MAX_PROOF_BYTES + 32_000;
/// The intakes that a proof must name in `To`. An automatic response goes to one address (RFC 3834,
/// section 4), so a network with fewer intakes has no one-email proof.
pub const MIN_RECIPIENT_COUNT: usize = 2;
/// The longest header value that a library may decode, which takes quadratic time.
pub(crate) const MAX_DECODED_HEADER_BYTES: usize = 2 << 10;

const SUBJECT_PREFIX: &str = "qcf proof";
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'@');

/// The text of a proof. Its digest binds the address, the device key and the time, and shows
/// whether the registration revokes the other devices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProofText {
    pub digest: [u8; 32],
}

impl ProofText {
    /// Returns the proof with which `subject` begins, and the remaining text without white space.
    pub fn parse_subject(subject: &str) -> Option<(Self, String)> {
        let subject = remove_white_space(subject);
        let text = subject.strip_prefix(&remove_white_space(SUBJECT_PREFIX))?;
        let (digits, suffix) = text.split_at_checked(BASE32.encode_len(32))?;
        let digest = BASE32.decode(digits.as_bytes()).ok()?.try_into().ok()?;
        Some((Self { digest }, suffix.to_owned()))
    }

    /// Returns the proof that the subject of `raw_message` names, whatever precedes it, such as
    /// `Re:`. This tells whose proof a refused message was; it authenticates nothing.
    pub fn find_in_subject(raw_message: &[u8]) -> Option<Self> {
        let (headers, _) = mailparse::parse_headers(raw_message).ok()?;
        let subject = headers.get_first_header("Subject")?.get_value_raw();
        let subject = remove_white_space(&decode_subject(subject)?);
        let offset = subject.rfind(&remove_white_space(SUBJECT_PREFIX))?;
        Some(Self::parse_subject(&subject[offset..])?.0)
    }

    pub fn get_subject(&self) -> String {
        format!("{SUBJECT_PREFIX} {}", BASE32.encode(&self.digest))
    }

    pub fn get_body(&self) -> String {
        let revocation = match is_revoking_digest(&self.digest) {
            true => "I revoke all my other devices.\r\n",
            false => "",
        };
        format!(
            "I register my address with qcf on my own device.\r\n{revocation}\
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

/// Returns `None` if `raw_value` is empty or longer than [`MAX_DECODED_HEADER_BYTES`].
pub(crate) fn decode_subject(raw_value: &[u8]) -> Option<String> {
    let line =
        (raw_value.len() <= MAX_DECODED_HEADER_BYTES).then(|| [raw_value, b"\n"].concat())?;
    Some(MessageStream::new(&line).parse_unstructured().into_text()?.into_owned())
}

pub(crate) fn remove_white_space(text: &str) -> String {
    text.split_whitespace().collect()
}
