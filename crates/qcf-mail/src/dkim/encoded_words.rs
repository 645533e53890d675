//! The strict decoding of the encoded words (RFC 2047) in a display name or a comment.
//!
//! Decoders disagree on byte order, on malformed input and on which charsets they know. So this accepts
//! only well-formed words, in charsets whose ASCII characters are their ASCII bytes.

use data_encoding::{BASE64_NOPAD, HEXUPPER_PERMISSIVE};
use encoding_rs::{Encoding, ISO_2022_JP, mem::decode_latin1};

const WORD_PREFIX: &str = "=?";

#[derive(Default)]
pub(super) struct DecodedText {
    pub text: String,
    /// What a decoder reads that ignores the charsets. A multibyte character may have ASCII bytes.
    pub bytes: Vec<u8>,
}

/// Returns `None` if decoders could find different ASCII text in `raw_text`, other than that of
/// [`DecodedText::bytes`].
pub(super) fn decode_words(raw_text: &[u8]) -> Option<DecodedText> {
    let unfolded = decode_unlabeled(raw_text)?.replace("\r\n", "");
    let (mut rest, mut decoded) = (unfolded.as_str(), DecodedText::default());
    let mut append = |text: &str, bytes: &[u8]| {
        decoded.text += text;
        decoded.bytes.extend(bytes);
    };
    while let Some((literal, word)) = rest.split_once(WORD_PREFIX) {
        // White space between two encoded words is no part of the text.
        if !literal.trim_ascii().is_empty() {
            append(literal, literal.as_bytes());
        }
        let [label, encoding, payload, tail] = Vec::from_iter(word.splitn(4, '?'))[..] else {
            return None;
        };
        let bytes = decode_payload(encoding, payload)?;
        let charset = find_charset(label)?;
        append(&charset.decode_without_bom_handling_and_without_replacement(&bytes)?, &bytes);
        rest = tail.strip_prefix('=')?;
    }
    append(rest, rest.as_bytes());
    // A second decoder would read a nested word, and a parser may stop at a line break or a zero byte.
    let has_control = decoded.text.contains(|it: char| it.is_ascii_control() && it != '\t');
    (!has_control && !decoded.text.contains(WORD_PREFIX)).then_some(decoded)
}

/// Accepts UTF-8, or the letters of Latin-1, which cannot form an overlong UTF-8 sequence.
fn decode_unlabeled(raw_text: &[u8]) -> Option<String> {
    let is_latin1 = !raw_text.iter().any(|byte| (0x80..0xc0).contains(byte));
    let utf8_text = str::from_utf8(raw_text).ok().map(str::to_owned);
    utf8_text.or_else(|| is_latin1.then(|| decode_latin1(raw_text).into_owned()))
}

/// Refuses UTF-16, UTF-32, UTF-7, EBCDIC, HZ and unknown labels. Japanese mail programs write
/// ISO-2022-JP, whose shifts hide ASCII bytes but create no ASCII character from other bytes.
fn find_charset(label: &str) -> Option<&'static Encoding> {
    Encoding::for_label(label.as_bytes())
        .filter(|charset| charset.is_ascii_compatible() || *charset == ISO_2022_JP)
}

fn decode_payload(encoding: &str, payload: &str) -> Option<Vec<u8>> {
    match encoding {
        "B" | "b" => BASE64_NOPAD.decode(payload.trim_end_matches('=').as_bytes()).ok(),
        "Q" | "q" if payload.bytes().all(|byte| byte.is_ascii_graphic()) => {
            let payload = payload.replace('_', " ");
            let mut segments = payload.as_bytes().split(|&byte| byte == b'=');
            let mut bytes = segments.next()?.to_vec();
            for segment in segments {
                let (digits, literal) = segment.split_at_checked(2)?;
                bytes.extend(HEXUPPER_PERMISSIVE.decode(digits).ok()?.iter().chain(literal));
            }
            Some(bytes)
        }
        _ => None,
    }
}
