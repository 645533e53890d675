//! The text form of a challenge code, and its extraction from mangled text.
//!
//! A code is `QCF` and 40 Crockford base32 digits: server index (2 bytes, big-endian), attempt
//! tag, MAC and a CRC-24. The checksum lets extraction discard all punctuation and white space
//! without mistaking other text for a code.

use std::{collections::BTreeSet, fmt, sync::LazyLock};

use data_encoding::{Encoding, Specification};

pub const TAG_BYTES: usize = 8;
pub const MAC_BYTES: usize = 12;

const PREFIX: &str = "QCF";
const PAYLOAD_BYTES: usize = 2 + TAG_BYTES + MAC_BYTES;
const CHECKSUM_BYTES: usize = 3;
const DIGIT_COUNT: usize = (PAYLOAD_BYTES + CHECKSUM_BYTES) * 8 / 5;
const GROUP_DIGITS: usize = 8;
const CRC: crc::Crc<u32> = crc::Crc::<u32>::new(&crc::CRC_24_OPENPGP);

/// Crockford's base32, which reads the letters O, I and L as the digits that they resemble.
pub(crate) static BASE32: LazyLock<Encoding> = LazyLock::new(|| {
    let mut specification = Specification::new();
    specification.symbols.push_str("0123456789ABCDEFGHJKMNPQRSTVWXYZ");
    specification.translate.from.push_str("OIL");
    specification.translate.to.push_str("011");
    specification.encoding().expect("the alphabet has 32 distinct symbols")
});

/// One server's challenge code. This crate gives no meaning to `tag` and `mac`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Code {
    pub server_index: u16,
    /// The same for all mails of one registration attempt.
    pub tag: [u8; TAG_BYTES],
    pub mac: [u8; MAC_BYTES],
}

impl Code {
    /// Returns the code as it appears in a challenge mail.
    pub fn to_text(&self) -> String {
        let mut bytes = [&self.server_index.to_be_bytes()[..], &self.tag, &self.mac].concat();
        bytes.extend(compute_checksum(&bytes));
        let mut text = PREFIX.to_owned();
        for group in bytes.chunks(GROUP_DIGITS * 5 / 8) {
            text.push('-');
            BASE32.encode_append(group, &mut text);
        }
        text
    }

    fn decode(digits: &[u8]) -> Option<Self> {
        let bytes = BASE32.decode(digits).ok()?;
        let (payload, checksum) = bytes.split_last_chunk()?;
        let (server_index, rest) = payload.split_first_chunk()?;
        let (tag, mac) = rest.split_first_chunk()?;
        (compute_checksum(payload) == *checksum).then_some(Self {
            server_index: u16::from_be_bytes(*server_index),
            tag: *tag,
            mac: mac.try_into().ok()?,
        })
    }
}

impl fmt::Debug for Code {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Code")
            .field("server_index", &self.server_index)
            .finish_non_exhaustive()
    }
}

/// Returns every code in `text`, whatever line wrapping, reply quoting, letter case,
/// quoted-printable escapes or HTML markup were applied to it.
pub fn extract_codes(text: &str) -> BTreeSet<Code> {
    // Pasted text does not say how it is encoded, and decoding what was not encoded can destroy a
    // code (a stray `<` starts a tag), so every stage is scanned.
    let mut codes = BTreeSet::new();
    let unescaped = decode_quoted_printable(text);
    for stage in [text, &unescaped] {
        scan_text(stage, &mut codes);
        if stage.contains(['<', '&']) {
            scan_text(&strip_markup(stage), &mut codes);
        }
    }
    codes
}

fn scan_text(text: &str, codes: &mut BTreeSet<Code>) {
    let symbols: Vec<u8> =
        text.bytes().filter(u8::is_ascii_alphanumeric).map(|b| b.to_ascii_uppercase()).collect();
    let candidates = symbols.windows(PREFIX.len() + DIGIT_COUNT);
    codes.extend(candidates.filter_map(|w| Code::decode(w.strip_prefix(PREFIX.as_bytes())?)));
}

/// Decodes soft line breaks and ASCII escapes, and drops the escapes of other bytes. Unlike a MIME
/// decoder it accepts any input, because pasted text is only partly encoded.
fn decode_quoted_printable(text: &str) -> String {
    let text = text.replace("=\r\n", "").replace("=\n", "");
    let mut segments = text.split('=');
    let mut decoded = segments.next().unwrap_or_default().to_owned();
    for segment in segments {
        match segment.get(..2).and_then(|digits| u8::from_str_radix(digits, 16).ok()) {
            Some(byte) => {
                decoded.extend(byte.is_ascii().then_some(char::from(byte)));
                decoded.push_str(&segment[2..]);
            }
            None => decoded.push_str(segment),
        }
    }
    decoded
}

fn strip_markup(html: &str) -> String {
    mail_parser::decoders::html::html_to_text(html)
}

fn compute_checksum(payload: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let [_, checksum @ ..] = CRC.checksum(payload).to_be_bytes();
    checksum
}
