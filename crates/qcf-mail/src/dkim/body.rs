//! Checks that the first text of a message is the proof. Whatever follows it is ignored.

use mail_parser::decoders::html::html_to_text;
use mailparse::{ParsedMail, parse_headers, parse_mail};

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
const CLEARTEXT_SIGNATURE_HEADER: &str = "-----BEGIN PGP SIGNED MESSAGE-----";

pub(super) fn begins_with_proof(raw_message: &[u8], proof: &ProofText) -> bool {
    // `mailparse` limits the depth and leaves attached messages closed. `mail_parser` would copy the
    // input for each level of them.
    let Ok(message) = parse_mail(raw_message) else { return false };
    // The parts are in document order, so the containers of the first text precede it.
    for part in message.parts() {
        let decode = || part.get_body().unwrap_or_default();
        let text = match part.ctype.mimetype.as_str() {
            _ if is_standard_multipart(part) => continue,
            "text/plain" => remove_invisible(skip_cleartext_header(&decode())),
            "text/html" => remove_invisible(&remove_markup(&decode())),
            _ => return false,
        };
        return text.starts_with(&remove_invisible(&proof.get_body()));
    }
    false
}

/// Removes white space, and the zero-width and directional characters that editors insert.
fn remove_invisible(text: &str) -> String {
    let is_invisible = |character: char| {
        character.is_whitespace()
            || matches!(character, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}'
                | '\u{2060}'..='\u{2069}' | '\u{feff}')
    };
    text.replace(is_invisible, "")
}

/// Skips the armor headers of an inline OpenPGP signature (RFC 9580, section 7.1).
fn skip_cleartext_header(text: &str) -> &str {
    let Some(rest) = text.trim_start().strip_prefix(CLEARTEXT_SIGNATURE_HEADER) else {
        return text;
    };
    let hash_line = rest.trim_start().strip_prefix("Hash:").and_then(|rest| rest.split_once('\n'));
    hash_line.map_or(rest, |(_, rest)| rest)
}

/// Returns the displayed text, with `>` before a quotation. The library alone would display a style
/// sheet whose tag has attributes.
fn remove_markup(html: &str) -> String {
    let lower_case = html.to_ascii_lowercase();
    let (mut text, mut offset) = (String::new(), 0);
    while let Some(length) = html[offset..].find('<') {
        text.push_str(&html[offset..offset + length]);
        let markup = &lower_case[offset + length..];
        if markup.starts_with("<blockquote") {
            text.push('>');
        }
        let element = HIDDEN_ELEMENTS.iter().find(|(start, _)| markup.starts_with(start));
        let end = element.map_or(">", |(_, end)| end);
        offset += length + markup.find(end).map_or(markup.len(), |index| index + end.len());
    }
    html_to_text(&(text + &html[offset..]))
}

/// An unsigned Content-Type header could name a boundary inside quoted text, or a separator line,
/// which would turn an automatic responder's own words into a preamble or into a part's headers. So
/// the delimiter must be the whole first line that starts with `--`, and MIME headers must follow it.
fn is_standard_multipart(part: &ParsedMail) -> bool {
    let (Some(first_part), Some(boundary), Ok((_, body_offset))) =
        (part.subparts.first(), part.ctype.params.get("boundary"), parse_headers(part.raw_bytes))
    else {
        return false;
    };
    let lines = part.raw_bytes[body_offset..].split(|&byte| byte == b'\n');
    let first_boundary = lines.clone().find_map(|line| line.trim_ascii_end().strip_prefix(b"--"));
    let letters: Vec<u8> = lines
        .take_while(|line| !line.starts_with(b"--"))
        .flatten()
        .filter(|byte| !byte.is_ascii_whitespace() && !byte.is_ascii_punctuation())
        .map(u8::to_ascii_lowercase)
        .take(64)
        .collect();
    let has_standard_preamble = letters.is_empty()
        || PREAMBLE_PREFIXES.iter().any(|prefix| letters.starts_with(prefix.as_bytes()));
    let first_header = first_part.headers.first().map(|header| header.get_key().to_lowercase());
    has_standard_preamble
        && first_boundary == Some(boundary.as_bytes())
        // A boundary with a space could be a separator such as "-----Original Message-----".
        && !boundary.contains(' ')
        && first_header.is_none_or(|name| name.starts_with("content-") || name == "mime-version")
}
