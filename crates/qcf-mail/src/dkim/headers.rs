//! The header section of a proof, split and limited before a library reads it.
//!
//! The libraries take quadratic time in the encoded words of a header, in the names of a DKIM
//! signature and in the tags of DKIM2, and hash the body once for each signature.
//! The limits keep that to milliseconds.

use crate::proof::{MAX_DECODED_HEADER_BYTES, ProofError};

/// Microsoft 365 writes about 100.
const MAX_HEADER_COUNT: usize = 256;
/// A `To` with 128 intakes and their display names takes 12 kB.
const MAX_HEADER_BYTES: usize = 32 << 10;
const MAX_SIGNATURE_COUNT: usize = 8;
/// A signature with a key of 4,096 bits and a copy of the signed headers (`z=`) takes 2.5 kB.
const MAX_SIGNATURE_BYTES: usize = 4 << 10;
/// The DKIM library parses the headers of DKIM2 too, although they are not verified here.
const SIGNATURE_HEADERS: [&str; 3] = ["dkim-signature", "dkim2-signature", "message-instance"];
/// A verifier and a reader may pick different instances of a repeated header (RFC 6376, 8.15).
const SINGLE_HEADERS: [&str; 10] = [
    "from",
    "to",
    "cc",
    "bcc",
    "subject",
    "sender",
    "reply-to",
    "message-id",
    "content-type",
    "content-transfer-encoding",
];
/// The headers that a library decodes.
const DECODED_HEADERS: [&str; 5] =
    ["from", "subject", "date", "content-type", "content-transfer-encoding"];

/// Each header's lower-case name and its raw value, with the line breaks.
pub(super) struct Headers<'a>(Vec<(String, &'a [u8])>);

impl<'a> Headers<'a> {
    /// Accepts only strictly formed header lines, on which the MIME parser and the DKIM parser cannot
    /// disagree, in a message that has CR only before LF. The DKIM library hashes no other.
    pub fn parse(raw_message: &'a [u8]) -> Result<Self, ProofError> {
        if raw_message.split(|&byte| byte == b'\r').skip(1).any(|rest| !rest.starts_with(b"\n")) {
            return Err(ProofError::MalformedMessage);
        }
        let headers = Self::split_section(raw_message).filter(Self::is_within_limits);
        headers.ok_or(ProofError::MalformedMessage)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, &'a [u8])> {
        self.0.iter().map(|(name, value)| (name.as_str(), *value))
    }

    /// `name` is in lower case.
    pub fn list_values(&self, name: &str) -> impl Iterator<Item = &'a [u8]> {
        self.iter().filter(move |(other, _)| *other == name).map(|(_, value)| value)
    }

    /// Of several headers with the lower-case `name`, takes the last, as DKIM does.
    pub fn get_value(&self, name: &str) -> Option<&'a [u8]> {
        self.list_values(name).last()
    }

    fn split_section(raw_message: &'a [u8]) -> Option<Self> {
        let (mut headers, mut value_offset, mut end_offset) = (Vec::new(), 0, 0);
        for line in raw_message.split_inclusive(|&byte| byte == b'\n') {
            let line_offset = end_offset;
            end_offset += line.len();
            // The library leaves a form feed out of the signed bytes.
            match line.strip_suffix(b"\r\n").filter(|line| !line.contains(&b'\x0c'))? {
                [] => return Some(Self(headers)),
                line @ [b' ' | b'\t', ..] if !line.trim_ascii().is_empty() => {}
                _ if headers.len() == MAX_HEADER_COUNT => return None,
                line => {
                    let name = parse_name(line)?;
                    value_offset = line_offset + name.len() + 1;
                    headers.push((name, &raw_message[..0]));
                }
            }
            headers.last_mut()?.1 = &raw_message[value_offset..end_offset];
        }
        None
    }

    fn is_within_limits(&self) -> bool {
        let get_max_bytes = |name| match name {
            _ if SIGNATURE_HEADERS.contains(&name) => MAX_SIGNATURE_BYTES,
            _ if DECODED_HEADERS.contains(&name) => MAX_DECODED_HEADER_BYTES,
            _ => MAX_HEADER_BYTES,
        };
        self.iter().all(|(name, value)| value.len() <= get_max_bytes(name))
            && SIGNATURE_HEADERS
                .iter()
                .all(|name| self.list_values(name).count() <= MAX_SIGNATURE_COUNT)
            && SINGLE_HEADERS.iter().all(|name| self.list_values(name).count() <= 1)
    }
}

fn parse_name(line: &[u8]) -> Option<String> {
    let name = &line[..line.iter().position(|&byte| byte == b':')?];
    (!name.is_empty() && name.iter().all(u8::is_ascii_graphic))
        .then(|| String::from_utf8_lossy(name).to_ascii_lowercase())
}
