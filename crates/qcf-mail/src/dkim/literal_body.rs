//! Recognizes bodies that are the same proof under every `Content-Type` and `Content-Transfer-Encoding`.
//!
//! Whoever holds a responder's mail can change those headers if they are unsigned, and so move the
//! responder's words into a comment, a tag, a preamble or a part's headers. Honest mail has words there
//! too. So only syntax from closed lists and copies of signed headers are skipped here, and any other
//! mail needs attestations.

use std::collections::HashSet;

use encoding_rs::{Encoding, mem::decode_latin1};

use super::{
    Coverage,
    body::{begins_with_proof, canonicalize_body, find_first_leaf, skip_cleartext_header},
    contains_name,
    decodings::has_ticket_number_in_any_decoding,
    entity::{Entity, TransferEncoding},
    headers::Headers,
    literal_html::remove_literal_markup,
};
use crate::proof::ProofText;

/// The preambles, part headers and header parameters without a variable, in lower case and unquoted.
const MIME_PHRASES: [&str; 24] = [
    "",
    "this is a multi-part message in mime format.",
    "this is a multipart message in mime format.",
    "this is a cryptographically signed message in mime format.",
    "this is an openpgp/mime signed message (rfc 4880 and 3156)",
    "mime-version: 1.0",
    "content-disposition: inline",
    "content-type: text/plain",
    "content-type: text/html",
    "content-type: multipart/alternative",
    "content-type: multipart/mixed",
    "content-type: multipart/related",
    "content-transfer-encoding: 7bit",
    "content-transfer-encoding: 8bit",
    "content-transfer-encoding: base64",
    "content-transfer-encoding: quoted-printable",
    "format=flowed",
    "format=fixed",
    "delsp=yes",
    "delsp=no",
    "protected-headers=v1",
    "hp=clear",
    "type=text/html",
    "type=multipart/alternative",
];
/// The last group of a UUID, as in Apple Mail's boundaries.
const MIN_RANDOM_SIZE_WITH_DIGIT: usize = 12;
/// Thunderbird's random characters, which may all be letters.
const MIN_RANDOM_SIZE: usize = 24;
/// Outlook's boundary in lower case, with `#` for a hexadecimal digit.
const OUTLOOK_BOUNDARY: &str = "----=_nextpart_###_####_########.########";

/// Returns the coverage with which no unsigned header can hide a responder's words in `raw_message`.
/// `signed_names` is the signature's `h=` tag, and `domain` is the author's.
pub(super) fn get_required_coverage(
    raw_message: &[u8],
    signed_names: &[String],
    proof: &ProofText,
    domain: &str,
) -> Coverage {
    let message = canonicalize_body(raw_message).unwrap_or_default();
    match split_body(&message) {
        Some((body, framing, leaf))
            if is_standard_framing(&remove_protected_headers(framing, &message, signed_names))
                && read_literally(&leaf)
                    .is_some_and(|it| begins_with_proof(&it, proof, domain))
                && !has_ticket_number_in_any_decoding(body, proof) =>
        {
            Coverage::To
        }
        // A multipart has no transfer encoding of its own.
        Some((_, [_, ..], _)) => Coverage::ContentType,
        _ => Coverage::TransferEncoding,
    }
}

/// Returns the body, its bytes before the content of the first part, and that part.
fn split_body(message: &[u8]) -> Option<(&[u8], &[u8], Entity<'_>)> {
    let (body, leaf) = (Entity::parse(message)?.body, find_first_leaf(message)?);
    let framing = body.get(..leaf.body.as_ptr().addr() - body.as_ptr().addr())?;
    Some((body, framing, leaf))
}

/// Removes the copies of `message`'s signed headers, which an OpenPGP container has in its first part.
/// A responder may write a line such as `Subject:` itself, so one copy must be the Message-ID, which a
/// stranger does not know when he writes his text.
fn remove_protected_headers(framing: &[u8], message: &[u8], signed_names: &[String]) -> Vec<u8> {
    let normalize = |header: &[u8]| -> Vec<u8> {
        header.iter().filter(|it| !it.is_ascii_whitespace()).map(u8::to_ascii_lowercase).collect()
    };
    let headers = Headers::parse(message).ok();
    let get_header = |name: &str| {
        let value = headers.as_ref()?.get_value(name)?;
        Some(normalize(&[name.as_bytes(), b":", value].concat()))
    };
    let lines = framing.chunk_by(|byte, next| *byte != b'\n' || b" \t".contains(next));
    let id = get_header("message-id").filter(|_| contains_name(signed_names, b"message-id"));
    if !id.is_some_and(|id| lines.clone().any(|line| normalize(line) == id)) {
        return framing.to_vec();
    }
    let names: HashSet<_> = signed_names.iter().map(|name| name.to_ascii_lowercase()).collect();
    let signed_headers: HashSet<_> = names.iter().filter_map(|name| get_header(name)).collect();
    lines.filter(|line| !signed_headers.contains(&normalize(line))).flatten().copied().collect()
}

fn is_standard_framing(framing: &[u8]) -> bool {
    let framing = String::from_utf8_lossy(framing).to_ascii_lowercase().replace('"', "");
    framing.split([';', '\n']).map(str::trim_ascii).all(|phrase| {
        let boundary = phrase.strip_prefix("--").or_else(|| phrase.strip_prefix("boundary="));
        let charset = phrase.strip_prefix("charset=");
        MIME_PHRASES.contains(&phrase)
            || boundary.is_some_and(|it| is_random_boundary(it) || is_outlook_boundary(it))
            || charset.is_some_and(|label| Encoding::for_label(label.as_bytes()).is_some())
    })
}

/// Returns false for a sentence, and for a separator such as "-----Original-Message-----".
fn is_random_boundary(boundary: &str) -> bool {
    let is_random = |run: &str| {
        let has_digit = run.contains(|it: char| it.is_ascii_digit());
        run.len() >= if has_digit { MIN_RANDOM_SIZE_WITH_DIGIT } else { MIN_RANDOM_SIZE }
    };
    let mut runs = boundary.split(['-', '_', '=', '.']);
    runs.clone().all(|run| run.bytes().all(|it| it.is_ascii_alphanumeric())) && runs.any(is_random)
}

fn is_outlook_boundary(boundary: &str) -> bool {
    let is_match = |(byte, expected): (u8, u8)| match expected {
        b'#' => byte.is_ascii_hexdigit(),
        _ => byte == expected,
    };
    boundary.len() == OUTLOOK_BOUNDARY.len()
        && boundary.bytes().zip(OUTLOOK_BOUNDARY.bytes()).all(is_match)
}

/// Returns the content of `part` whatever its type and charset, without the markup that has no room for words.
fn read_literally(part: &Entity) -> Option<String> {
    // The decoder drops every other byte, and so all words of most alphabets.
    let is_kept = |byte: &u8| matches!(byte, b'\t' | b'\r' | b'\n' | b' '..=b'~');
    if part.encoding == Some(TransferEncoding::QuotedPrintable) && !part.body.iter().all(is_kept) {
        return None;
    }
    Some(remove_literal_markup(skip_cleartext_header(&decode_text(&part.decode_body()?))))
}

/// Reads UTF-8, and each invalid byte as Latin-1, so that a stranger's bytes do not select the charset.
fn decode_text(bytes: &[u8]) -> String {
    bytes.utf8_chunks().flat_map(|it| [it.valid().into(), decode_latin1(it.invalid())]).collect()
}
