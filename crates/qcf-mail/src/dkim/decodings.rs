//! Searches a body for a ticket number under every MIME header with which the verifier reads text.
//!
//! The verifier's text is a function of the signed bytes, a transfer encoding, a charset and a type.
//! Each comes from a finite set, and this module applies the verifier's own decoders to their product.
//! So a body that passes is not refused for a ticket number under its true headers either.

use std::collections::HashSet;

use encoding_rs::{Encoding, mem::decode_latin1};

use super::{
    body::{has_hidden_ticket_number, remove_markup},
    entity::{TransferEncoding, decode_charset},
    wording::{has_ticket_number, has_ticket_number_after},
};
use crate::proof::ProofText;

/// The decoders of `mailparse` in which a character can have several bytes: UTF-7, and those of the
/// WHATWG Encoding Standard, where GBK is GB18030. All others extend ASCII with single bytes.
const MULTIBYTE_CHARSETS: [&str; 10] = [
    "utf-8",
    "utf-7",
    "utf-16le",
    "utf-16be",
    "big5",
    "euc-jp",
    "euc-kr",
    "gb18030",
    "iso-2022-jp",
    "shift_jis",
];

/// Returns whether some transfer encoding, charset and text type show a ticket number in `body`.
pub(super) fn has_ticket_number_in_any_decoding(body: &[u8], proof: &ProofText) -> bool {
    // The verifier searches the text after the proof, so a word also begins after the digest.
    let proof_body = proof.get_body();
    let is_boundary = |it: char| !it.is_alphabetic() || proof_body.trim_end().ends_with(it);
    let has_match = |text: &str| has_ticket_number_after(text, is_boundary);
    let contents: HashSet<_> =
        TransferEncoding::ALL.iter().filter_map(|it| it.decode(body)).collect();
    contents.iter().any(|content| {
        let texts = MULTIBYTE_CHARSETS.iter().filter_map(|it| decode_charset(content, it));
        // What a charset cannot decode is no white space in it.
        let texts = texts.map(|it| it.replace(char::REPLACEMENT_CHARACTER, "?"));
        let mut texts: HashSet<_> = texts.map(|it| replace_non_ascii(it.as_bytes())).collect();
        // This is the result for every single-byte charset.
        texts.insert(replace_non_ascii(content));
        has_hidden_ticket_number(content)
            || has_undecodable_shift(content)
            || texts.iter().any(|text| has_match(text) || has_match(&remove_markup(text)))
    })
}

/// Returns whether `content` may have a ticket number in a charset for which there is no decoder. Without
/// its zero bytes, text in UTF-16 or UTF-32 is like that of a charset that extends ASCII.
pub(super) fn has_ticket_number_in_unknown_charset(content: &[u8]) -> bool {
    let text = replace_non_ascii(content).replace('\0', "");
    has_undecodable_shift(content)
        || has_ticket_number(&text)
        || has_ticket_number(&remove_markup(&text))
}

/// Returns whether `content` may be in ISO-2022-KR, ISO-2022-CN or HZ-GB-2312, for which the library has
/// no decoder. They write other characters as ASCII bytes after a shift.
fn has_undecodable_shift(content: &[u8]) -> bool {
    const SHIFT_OUT: u8 = 0x0e;
    content.is_ascii() && (content.contains(&SHIFT_OUT) || content.windows(2).any(|it| it == b"~{"))
}

/// Replaces each run of bytes outside ASCII with a no-break space. A ticket number has such characters
/// only as white space, so none is lost, and most charsets then give the same text.
fn replace_non_ascii(mut bytes: &[u8]) -> String {
    let mut output = String::new();
    loop {
        let (ascii, rest) = bytes.split_at(Encoding::ascii_valid_up_to(bytes));
        output.push_str(&decode_latin1(ascii));
        if rest.is_empty() {
            return output;
        }
        output.push('\u{a0}');
        bytes = &rest[rest.iter().position(u8::is_ascii).unwrap_or(rest.len())..];
    }
}
