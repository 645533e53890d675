//! Collection of challenge codes from saved mail.

#[cfg(feature = "imap")]
pub mod imap;
mod maildir;

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, BufRead, BufReader, Read},
    path::Path,
};

use data_encoding::BASE64;
pub use maildir::{MaildirReader, get_maildir_path};

use crate::code::{Code, extract_codes};

/// Bytes of one message or pasted text that are read. A thread of 100 challenge mails, forwarded
/// as attachments with their transit headers, takes about 1 MB.
pub const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// Depth to which attached messages are opened.
const MAX_NESTING_DEPTH: usize = 4;

/// Returns the codes in a file: an `.eml` message, an mbox of any size, or plain text.
pub fn read_codes_from_file(path: &Path) -> io::Result<BTreeSet<Code>> {
    read_codes(BufReader::new(File::open(path)?))
}

/// Returns the codes in a stream that holds a message, an mbox or plain text. Memory use is
/// bounded: what exceeds [`MAX_MESSAGE_BYTES`] in one message is skipped.
pub fn read_codes(mut reader: impl BufRead) -> io::Result<BTreeSet<Code>> {
    let mut codes = BTreeSet::new();
    let (mut message, mut chunk) = (Vec::new(), Vec::new());
    let mut is_mbox = None;
    while (&mut reader).take(MAX_MESSAGE_BYTES as u64).read_until(b'\n', &mut chunk)? > 0 {
        convert_cr_line_endings(&mut chunk);
        for line in chunk.split_inclusive(|&byte| byte == b'\n') {
            let is_separator = iterate_text_bytes(line).take(5).eq(*b"From ");
            let is_blank = iterate_text_bytes(line).all(|byte| byte.is_ascii_whitespace());
            if !is_blank && *is_mbox.get_or_insert(is_separator) && is_separator {
                codes.extend(extract_codes_from_message(&message));
                message.clear();
                // Pasted text may begin with the same word.
                scan_bytes(line, 0, &mut codes);
            } else {
                message.extend(line.iter().take(MAX_MESSAGE_BYTES - message.len()));
            }
        }
        chunk.clear();
    }
    codes.extend(extract_codes_from_message(&message));
    Ok(codes)
}

/// Returns the codes in one message, in any of its MIME parts, or in plain text.
pub fn extract_codes_from_message(bytes: &[u8]) -> BTreeSet<Code> {
    let mut codes = BTreeSet::new();
    collect_codes(remove_byte_order_marks(bytes), MAX_NESTING_DEPTH, &mut codes);
    codes
}

/// Uses `mailparse`, which limits the depth of multiparts and leaves attached messages closed.
/// `mail-parser` opens all of them, so a stranger's deeply nested message overflows the stack.
fn collect_codes(bytes: &[u8], depth: usize, codes: &mut BTreeSet<Code>) {
    scan_bytes(bytes, depth + 1, codes);
    let Ok(message) = mailparse::parse_mail(bytes) else { return };
    for part in message.parts().filter(|part| part.subparts.is_empty()) {
        let Ok(body) = part.get_body_raw() else { continue };
        match part.ctype.mimetype.split('/').next() {
            Some("message") if depth > 0 => collect_codes(&body, depth - 1, codes),
            Some("text") => {
                scan_bytes(part.get_body().unwrap_or_default().as_bytes(), depth, codes)
            }
            // Some mail programs attach `.eml` files as application/octet-stream.
            _ => scan_bytes(&body, depth, codes),
        }
    }
}

/// Scans `bytes` as text, and each run of base64 lines in it down to `depth` levels. That needs no MIME
/// structure, which concatenated messages, an attached mbox or an appended footer break.
fn scan_bytes(bytes: &[u8], depth: usize, codes: &mut BTreeSet<Code>) {
    // Of UTF-16, which some editors save, this leaves the ASCII characters. Its byte order mark is invalid UTF-8.
    let text = String::from_utf8_lossy(bytes).replace('\0', "");
    let text = text.trim_start_matches(char::REPLACEMENT_CHARACTER);
    codes.extend(extract_codes(text));
    let Some(depth) = depth.checked_sub(1) else { return };
    // A body may begin at any line of a run, and its lines need not end with a group of four digits.
    let (mut digits, mut offsets) = (Vec::new(), BTreeSet::new());
    for line in text.lines().chain([""]) {
        let line = line.trim_start_matches(['>', ' ', '\t']).trim_end().trim_end_matches('=');
        let is_digit = |byte: u8| byte.is_ascii_alphanumeric() || b"+/".contains(&byte);
        if !line.is_empty() && line.bytes().all(is_digit) {
            offsets.insert(digits.len() % 4);
            digits.extend(line.bytes());
            continue;
        }
        for offset in std::mem::take(&mut offsets) {
            let mut groups = digits[offset..].to_vec();
            groups.resize(groups.len().next_multiple_of(4), b'A');
            let mut decoded = BASE64.decode(&groups).unwrap_or_default();
            decoded.truncate((digits.len() - offset) * 3 / 4);
            scan_bytes(&decoded, depth, codes);
        }
        digits.clear();
    }
}

/// Replaces each CR in `chunk` by LF, except in its final line ending, which may be CRLF in UTF-16.
fn convert_cr_line_endings(chunk: &mut [u8]) {
    let text_bytes = chunk.iter_mut().rev().skip_while(|byte| b"\r\n\0".contains(byte));
    text_bytes.filter(|byte| **byte == b'\r').for_each(|byte| *byte = b'\n');
}

/// Omits byte order marks and the zero bytes, so that an ASCII `line` is the same in UTF-8 and UTF-16.
fn iterate_text_bytes(line: &[u8]) -> impl Iterator<Item = u8> {
    remove_byte_order_marks(line).iter().copied().filter(|byte| *byte != 0)
}

/// A converter keeps the byte order mark of its input, and may add its own.
fn remove_byte_order_marks(mut bytes: &[u8]) -> &[u8] {
    while let [0xef, 0xbb, 0xbf, rest @ ..] | [0xff, 0xfe, rest @ ..] | [0xfe, 0xff, rest @ ..] =
        bytes
    {
        bytes = rest;
    }
    bytes
}
