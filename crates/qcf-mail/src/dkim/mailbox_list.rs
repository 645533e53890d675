//! The one strict reading of an address header, such as `From` or `To`.
//!
//! The provider that authorized the sender has parsed the same bytes, with an unknown parser. So this
//! accepts a subset of RFC 5322, 3.4, in which no parser can find another address:
//!
//! ```text
//! list    = [mailbox *("," mailbox)]
//! mailbox = (address / [name] "<" address ">") [comment]
//! ```
//!
//! An address has no comment, quotation, route or white space in it. Comments do not nest, and there
//! are no groups. Names and comments hold no `@`, `<` or `>`, before or after their encoded words
//! (RFC 2047) are decoded, unless they repeat the address.

use qcf_protocol::Address;

use super::encoded_words::{DecodedText, decode_words};

const MAX_NAME_BYTES: usize = 512;
/// With their full-width and small forms, which normalization and best-fit conversion turn into them.
const ADDRESS_DELIMITERS: [char; 9] = ['@', '<', '>', '＠', '＜', '＞', '﹫', '﹤', '﹥'];

pub(super) struct Mailbox {
    pub address: Address,
    /// The display name and the comment, decoded, with their quotation marks and parentheses.
    pub name: String,
}

/// Returns `None` unless all of `raw_value` is such a list.
pub(super) fn parse_mailbox_list(raw_value: &[u8]) -> Option<Vec<Mailbox>> {
    if raw_value.iter().any(|byte| byte.is_ascii_control() && !b"\t\r\n".contains(byte)) {
        return None;
    }
    let (mut rest, mut mailboxes) = (raw_value.trim_ascii(), Vec::new());
    while !rest.is_empty() {
        let (mailbox, tail) = parse_mailbox(rest)?;
        mailboxes.push(mailbox);
        rest = match tail.trim_ascii_start() {
            [] => break,
            [b',', next @ ..] if !next.is_empty() => next.trim_ascii_start(),
            _ => return None,
        };
    }
    Some(mailboxes)
}

/// Returns the mailbox with which `input` begins, and the remaining input.
fn parse_mailbox(input: &[u8]) -> Option<(Mailbox, &[u8])> {
    let (name, address, rest) = match input.split_at(measure_name(input)?) {
        (name, [b'<', rest @ ..]) => {
            let (address, rest) = rest.split_at(rest.iter().position(|&byte| byte == b'>')?);
            (name, address, &rest[1..])
        }
        _ => {
            let size = input.iter().take_while(|byte| !b" \t\r,(".contains(byte)).count();
            (&[][..], &input[..size], &input[size..])
        }
    };
    let rest = rest.trim_ascii_start();
    let (comment, rest) =
        rest.split_at(if rest.starts_with(b"(") { measure_enclosed(rest)? } else { 0 });
    let address = Address::from_header(str::from_utf8(address).ok()?).ok()?;
    let name =
        [decode_name(name, &address)?.text, decode_comment(comment, &address)?.text].join(" ");
    Some((Mailbox { address, name }, rest))
}

/// Returns the size of the words, quoted strings and comments with which `input` begins.
fn measure_name(input: &[u8]) -> Option<usize> {
    let mut size = 0;
    loop {
        size += match input.get(size) {
            Some(b'"' | b'(') => measure_enclosed(&input[size..])?,
            Some(byte) if !b"<>@,;:\\)".contains(byte) => 1,
            _ => return Some(size),
        };
    }
}

/// Returns the size of the quoted string or the comment with which `input` begins.
fn measure_enclosed(input: &[u8]) -> Option<usize> {
    let (is_comment, mut size) = (input[0] == b'(', 1);
    loop {
        size += match (input.get(size)?, is_comment) {
            (b')', true) | (b'"', false) => return Some(size + 1),
            (b'(' | b'\\', true) => return None,
            (b'\\', false) => 2,
            _ => 1,
        };
    }
}

/// Returns `None` if the display name `raw_name` could pass for another address, or hide `address`.
fn decode_name(raw_name: &[u8], address: &Address) -> Option<DecodedText> {
    if raw_name.len() > MAX_NAME_BYTES {
        return None;
    }
    let name = decode_words(raw_name)?;
    let repeats_address = |text: &str| {
        let text = text.trim_matches(|it: char| it.is_ascii_whitespace() || "\"'()".contains(it));
        Address::from_header(text).as_ref() == Ok(address)
    };
    let is_unambiguous = |text: &str| !text.contains(ADDRESS_DELIMITERS) || repeats_address(text);
    let byte_text = String::from_utf8_lossy(&name.bytes);
    let is_valid = is_unambiguous(&name.text)
        && is_unambiguous(&String::from_utf8_lossy(raw_name))
        && (!has_address_pattern(&byte_text) || repeats_address(&byte_text))
        && is_balanced(name.text.as_bytes());
    is_valid.then_some(name)
}

/// As [`decode_name`]. Decoding must leave one comment, since text outside it could extend the domain.
fn decode_comment(raw_comment: &[u8], address: &Address) -> Option<DecodedText> {
    let is_comment = |text: &[u8]| text.is_empty() || measure_enclosed(text) == Some(text.len());
    decode_name(raw_comment, address)
        .filter(|comment| is_comment(comment.text.as_bytes()) && is_comment(&comment.bytes))
}

/// A single delimiter is a byte of many Chinese and Japanese characters, so it does not count.
fn has_address_pattern(text: &str) -> bool {
    let has_pair = |(first, second)| text.split_once(first).is_some_and(|it| it.1.contains(second));
    [('@', '.'), ('<', '>')].into_iter().any(has_pair)
}

/// Returns whether each quoted string and comment that begins in `text` ends in it.
fn is_balanced(mut text: &[u8]) -> bool {
    while let Some(offset) = text.iter().position(|byte| b"\"(".contains(byte)) {
        let Some(size) = measure_enclosed(&text[offset..]) else { return false };
        text = &text[offset + size..];
    }
    true
}
