//! Checks that the first text of a message is the proof. Later parts may hold any text but a ticket
//! number.

use mail_auth::{common::headers::Writable, dkim::Canonicalization};
use mail_parser::decoders::html::html_to_text;
use mailparse::parse_headers;

use super::{
    decodings::has_ticket_number_in_unknown_charset,
    entity::{Entity, decode_charset},
    headers::Headers,
    signed_data::extract_signed_content,
    wording::{has_ticket_number, is_classification_label, is_invisible, remove_images},
};
use crate::proof::ProofText;

/// How the MIME preambles of mail programs begin, as lower-case letters.
const PREAMBLE_PREFIXES: [&str; 6] = [
    "thisisamultipart",
    "thisisamime",
    "thisisanopenpgpmime",
    "thisisansmime",
    "thisisacryptographicallysigned",
    "thismessageisinmime",
];
/// The start and the end of the HTML elements whose content is not displayed.
const HIDDEN_ELEMENTS: [(&str, &str); 4] =
    [("<!--", "-->"), ("<style", "</style>"), ("<title", "</title>"), ("<xml", "</xml>")];
/// A signed message with a logo, an attachment and an employer's disclaimer has five levels.
const MAX_MULTIPART_DEPTH: usize = 8;
const CLEARTEXT_SIGNATURE_HEADER: &str = "-----BEGIN PGP SIGNED MESSAGE-----";
/// RFC 9580, section 9.5.
const HASH_NAMES: [&str; 9] =
    ["MD5", "SHA1", "RIPEMD160", "SHA224", "SHA256", "SHA384", "SHA512", "SHA3-256", "SHA3-512"];

/// `domain` is the author's, whose name may be part of a classification label.
pub(super) fn is_proof_body(raw_message: &[u8], proof: &ProofText, domain: &str) -> bool {
    let message = canonicalize_body(raw_message);
    let text = message.and_then(|it| find_first_text(&it, true));
    text.is_some_and(|text| begins_with_proof(&text, proof, domain))
}

/// Returns whether only a label precedes the proof in `text`, and no ticket number follows it.
pub(super) fn begins_with_proof(text: &str, proof: &ProofText, domain: &str) -> bool {
    let (visible_text, body) = (remove_invisible(text), remove_invisible(&proof.get_body()));
    let Some((prefix, suffix)) = visible_text.split_once(&body) else { return false };
    // The first and last character of the proof in `text`, which still has its words and lines.
    let proof_start = text.match_indices(|it| !is_invisible(it)).nth(prefix.chars().count());
    let proof_end = text.rmatch_indices(|it| !is_invisible(it)).nth(suffix.chars().count());
    let label = proof_start.map(|(offset, _)| remove_invisible(&remove_images(&text[..offset])));
    label.is_some_and(|label| is_classification_label(&label, domain))
        && proof_end.is_some_and(|(offset, last)| !has_ticket_number(&text[offset + last.len()..]))
}

/// Returns the message as a relaxed signature covers it. Whoever presents it can add white space, which
/// could change a MIME header's value, or turn the line after a part's headers into one more header.
pub(super) fn canonicalize_body(raw_message: &[u8]) -> Option<Vec<u8>> {
    let offset = raw_message.windows(4).position(|bytes| bytes == b"\r\n\r\n")? + 4;
    let mut message = Vec::new();
    for (name, value) in Headers::parse(raw_message).ok()?.iter() {
        let words = value.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
        message
            .extend([name.as_bytes(), b":", &Vec::from_iter(words).join(&b' '), b"\r\n"].concat());
    }
    message.extend(b"\r\n");
    Canonicalization::Relaxed.canonical_body(&raw_message[offset..], 0).write(&mut message);
    Some(message)
}

/// Returns the first part of `bytes`, if that is text, hides no ticket number, and no later part has one.
fn find_first_text(bytes: &[u8], opens_signed_data: bool) -> Option<String> {
    let (entity, part) = (Entity::parse(bytes)?, find_first_leaf(bytes)?);
    // A responder may close a stranger's multipart, with a line of dashes or his name.
    if entity.is_multipart() && has_hidden_ticket_number(entity.body) {
        return None;
    }
    let mut leaves = Vec::new();
    collect_leaves(entity, MAX_MULTIPART_DEPTH, &mut leaves)?;
    for later_part in leaves.iter().skip(1).filter(|it| it.is_text()) {
        if has_ticket_number(&decode_text_part(later_part)?) {
            return None;
        }
    }
    match part.content_type.mimetype.as_str() {
        "text/plain" | "text/html" if has_hidden_ticket_number(part.body) => None,
        "text/plain" => Some(skip_cleartext_header(&decode_text_part(&part)?).to_owned()),
        "text/html" => decode_text_part(&part),
        "application/pkcs7-mime" | "application/x-pkcs7-mime" if opens_signed_data => {
            find_first_text(&extract_signed_content(&part.decode_body()?)?, false)
        }
        _ => None,
    }
}

/// Returns the displayed text of `part`, or `None` if it is undecodable or its source has a ticket number.
fn decode_text_part(part: &Entity) -> Option<String> {
    let source = part.decode_body()?;
    if has_hidden_ticket_number(&source)
        || (!part.has_known_charset() && has_ticket_number_in_unknown_charset(&source))
    {
        return None;
    }
    let text = decode_charset(&source, &part.content_type.charset)?;
    Some(if part.content_type.mimetype == "text/html" { remove_markup(&text) } else { text })
}

/// Returns the first entity in `bytes` that is no multipart.
pub(super) fn find_first_leaf(mut bytes: &[u8]) -> Option<Entity<'_>> {
    for _ in 0..=MAX_MULTIPART_DEPTH {
        let entity = Entity::parse(bytes)?;
        bytes = match entity.content_type.mimetype.as_str() {
            _ if !entity.is_multipart() => return Some(entity),
            // Its parts are attached messages by default.
            "multipart/digest" => return None,
            _ => find_first_part(entity.body, entity.get_boundary()?)?,
        };
    }
    None
}

/// Appends each entity that is no multipart to `leaves`. Fails if one is malformed, or lies below
/// more than `max_depth` multiparts, or if a multipart has no part.
fn collect_leaves<'a>(
    entity: Entity<'a>,
    max_depth: usize,
    leaves: &mut Vec<Entity<'a>>,
) -> Option<()> {
    if !entity.is_multipart() {
        leaves.push(entity);
        return Some(());
    }
    let boundary = entity.get_boundary()?;
    let delimiter = format!("--{boundary}").into_bytes();
    let (mut rest, initial_count) = (split_at_line(entity.body, &delimiter).1, leaves.len());
    // A closing delimiter does not end the search, since it may be in a stranger's text.
    while let Some(line_size) = rest.iter().position(|&byte| byte == b'\n') {
        let is_closing =
            rest[..=line_size].strip_prefix(&delimiter[..])?.trim_ascii_end().ends_with(b"--");
        let (part, next) = split_at_line(&rest[line_size + 1..], &delimiter);
        if !is_closing {
            let part = Entity::parse(part)?;
            // If an inner boundary extends this one, this loop finds the inner parts.
            let is_next = |inner: &str| next.starts_with(format!("--{inner}").as_bytes());
            let is_split =
                part.get_boundary().is_some_and(|it| it.len() > boundary.len() && is_next(it));
            if !(part.is_multipart() && is_split) {
                collect_leaves(part, max_depth.checked_sub(1)?, leaves)?;
            }
        }
        rest = next;
    }
    (leaves.len() > initial_count).then_some(())
}

/// The MIME headers may be unsigned. Another type, charset or encoding could then move a responder's
/// words into a tag, a comment or an epilogue. So this reads `bytes` as plain text, with and without tags.
pub(super) fn has_hidden_ticket_number(bytes: &[u8]) -> bool {
    let text = String::from_utf8_lossy(bytes).replace("=\r\n", "");
    let pieces = text.split('<').map(|piece| piece.split_once('>').map_or(piece, |(_, rest)| rest));
    has_ticket_number(&text) || has_ticket_number(&Vec::from_iter(pieces).join(" "))
}

fn remove_invisible(text: &str) -> String {
    text.replace(is_invisible, "")
}

/// Skips the armor headers of an inline OpenPGP signature (RFC 9580, section 7.1).
pub(super) fn skip_cleartext_header(text: &str) -> &str {
    let Some(rest) = text.trim_start().strip_prefix(CLEARTEXT_SIGNATURE_HEADER) else {
        return text;
    };
    let hash_line = rest.trim_start().strip_prefix("Hash:").and_then(|rest| rest.split_once('\n'));
    // Any other text in that line could be a responder's, after a stranger's name.
    let is_known = |names: &str| names.split(',').all(|name| HASH_NAMES.contains(&name.trim()));
    hash_line.filter(|(names, _)| is_known(names)).map_or(rest, |(_, rest)| rest)
}

/// Returns the displayed text, with `>` before a quotation. The library alone would display a style
/// sheet whose tag has attributes.
pub(super) fn remove_markup(html: &str) -> String {
    let lower_case = html.to_ascii_lowercase();
    let (mut text, mut offset) = (String::new(), 0);
    while let Some(length) = html[offset..].find('<') {
        text.push_str(&html[offset..offset + length]);
        let markup = &lower_case[offset + length..];
        text.push(if markup.starts_with("<blockquote") { '>' } else { ' ' });
        let element = HIDDEN_ELEMENTS.iter().find(|(start, _)| markup.starts_with(start));
        let end = element.map_or(">", |(_, end)| end);
        offset += length + markup.find(end).map_or(markup.len(), |index| index + end.len());
    }
    html_to_text(&(text + &html[offset..]))
}

/// An unsigned Content-Type header could name a boundary inside quoted text, or a separator line,
/// which would turn an automatic responder's own words into a preamble or into a part's headers. So
/// the delimiter must be the whole first line that starts with `--`, and MIME headers must follow it.
fn find_first_part<'a>(body: &'a [u8], boundary: &str) -> Option<&'a [u8]> {
    let (preamble, rest) = split_at_line(body, b"--");
    let (delimiter, rest) = rest.split_at(rest.iter().position(|&byte| byte == b'\n')? + 1);
    let (part, _) = split_at_line(rest, delimiter.trim_ascii_end());
    let (_, epilogue) = split_at_line(rest, &[delimiter.trim_ascii_end(), b"--"].concat());
    let letters: Vec<u8> = preamble
        .iter()
        .filter(|byte| !byte.is_ascii_whitespace() && !byte.is_ascii_punctuation())
        .map(u8::to_ascii_lowercase)
        .take(64)
        .collect();
    let has_standard_preamble = letters.is_empty()
        || PREAMBLE_PREFIXES.iter().any(|prefix| letters.starts_with(prefix.as_bytes()));
    let first_header = parse_headers(part).ok()?.0.first().map(|it| it.get_key().to_lowercase());
    let is_standard = has_standard_preamble
        // Without the closing delimiter, a responder's words could be the rest of a stranger's last part.
        && !epilogue.is_empty()
        && delimiter.trim_ascii_end().strip_prefix(b"--") == Some(boundary.as_bytes())
        // A boundary with a space could be a separator such as "-----Original Message-----".
        // Those of HCL Notes begin with "=_".
        && (!boundary.contains(' ') || boundary.starts_with("=_"))
        && first_header.is_none_or(|name| name.starts_with("content-") || name == "mime-version");
    is_standard.then_some(part)
}

/// Splits `text` before the first line that starts with `prefix`, or else at its end.
fn split_at_line<'a>(text: &'a [u8], prefix: &[u8]) -> (&'a [u8], &'a [u8]) {
    let lines = text.split_inclusive(|&byte| byte == b'\n');
    text.split_at(lines.take_while(|line| !line.starts_with(prefix)).map(<[u8]>::len).sum())
}
