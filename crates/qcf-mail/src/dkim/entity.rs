//! The only reader of a proof's `Content-Type` and `Content-Transfer-Encoding` (RFC 2045).
//!
//! The library knows no comments, and replaces whatever it cannot parse with a default, under which an
//! encoded ticket number goes unread. Here a header has one reading, or else the entity is unreadable.

use encoding_rs::Encoding;
use mailparse::{MailHeader, ParsedContentType, body::Body, parse_content_type, parse_headers};

use crate::proof::MAX_DECODED_HEADER_BYTES;

/// A message or one of its parts.
pub(super) struct Entity<'a> {
    pub content_type: ParsedContentType,
    /// `None` if it is unknown.
    pub encoding: Option<TransferEncoding>,
    /// The undecoded bytes after the header section.
    pub body: &'a [u8],
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TransferEncoding {
    Identity,
    QuotedPrintable,
    Base64,
}

impl<'a> Entity<'a> {
    /// Returns `None` if a MIME header is oversized, or repeated with another value, or if the type is
    /// malformed. It parses no subpart: the library would read the input again at each level.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (headers, body_offset) = parse_headers(bytes).ok()?;
        let content_type = read_header(&headers, "content-type", "text/plain")?;
        let encoding = read_header(&headers, "content-transfer-encoding", "7bit")?;
        Some(Self {
            content_type: parse_type(&content_type)?,
            encoding: TransferEncoding::parse(&encoding),
            body: &bytes[body_offset..],
        })
    }

    pub fn is_multipart(&self) -> bool {
        self.content_type.mimetype.starts_with("multipart/")
    }

    pub fn is_text(&self) -> bool {
        self.content_type.mimetype.starts_with("text/")
    }

    /// Returns `None` also for an encoded multipart, which RFC 2045 forbids and some programs decode.
    pub fn get_boundary(&self) -> Option<&str> {
        let boundary = self.content_type.params.get("boundary")?;
        (self.encoding == Some(TransferEncoding::Identity)).then_some(boundary)
    }

    /// Returns whether [`decode_charset`] has a decoder for the charset.
    pub fn has_known_charset(&self) -> bool {
        let label = &self.content_type.charset;
        Encoding::for_label_no_replacement(label.as_bytes()).is_some()
            || label.eq_ignore_ascii_case("utf-7")
    }

    /// Returns `None` if the transfer encoding is unknown, or the body is invalid in it.
    pub fn decode_body(&self) -> Option<Vec<u8>> {
        self.encoding?.decode(self.body)
    }
}

impl TransferEncoding {
    pub const ALL: [Self; 3] = [Self::Identity, Self::QuotedPrintable, Self::Base64];

    /// Returns `None` if `body` is invalid in this encoding.
    pub fn decode(self, body: &[u8]) -> Option<Vec<u8>> {
        let name = match self {
            Self::Identity => "8bit",
            Self::QuotedPrintable => "quoted-printable",
            Self::Base64 => "base64",
        };
        match Body::new(body, &ParsedContentType::default(), &Some(name.into())) {
            Body::Base64(it) | Body::QuotedPrintable(it) => it.get_decoded().ok(),
            _ => Some(body.to_vec()),
        }
    }

    /// Ignores punctuation, as in `base64;` and `quoted printable`.
    fn parse(value: &str) -> Option<Self> {
        let (value, is_complete) = remove_comments(value);
        match &*value.replace(|it: char| !it.is_alphanumeric(), "").to_ascii_lowercase() {
            _ if !is_complete => None,
            "" | "7bit" | "7bits" | "8bit" | "8bits" | "binary" => Some(Self::Identity),
            "quotedprintable" => Some(Self::QuotedPrintable),
            "base64" => Some(Self::Base64),
            _ => None,
        }
    }
}

/// Reads `content` as ASCII if `charset` is unknown.
pub(super) fn decode_charset(content: &[u8], charset: &str) -> Option<String> {
    let content_type = ParsedContentType { charset: charset.into(), ..Default::default() };
    match Body::new(content, &content_type, &None) {
        Body::SevenBit(it) => it.get_as_string().ok(),
        _ => None,
    }
}

/// Returns the unfolded value of the header `name`. Encoded words stay encoded, since they have no
/// syntactic meaning in a MIME header (RFC 2047, section 5).
fn read_header(headers: &[MailHeader], name: &str, default_value: &str) -> Option<String> {
    let mut values = (headers.iter())
        .filter(|header| header.get_key_raw().trim_ascii().eq_ignore_ascii_case(name.as_bytes()))
        .map(MailHeader::get_value_raw);
    let value = values.next().unwrap_or(default_value.as_bytes());
    (value.len() <= MAX_DECODED_HEADER_BYTES && values.all(|other| other == value))
        .then(|| String::from_utf8_lossy(value).replace(['\r', '\n'], ""))
}

fn parse_type(value: &str) -> Option<ParsedContentType> {
    let (value, is_complete) = remove_comments(value);
    let mut content_type = parse_content_type(&value);
    let (main_type, subtype) = content_type.mimetype.split_once('/')?;
    let tokens = [main_type.trim(), subtype.trim()];
    let is_token_byte = |it: u8| it.is_ascii_alphanumeric() || b"!#$&+-.^_".contains(&it);
    if !tokens.iter().all(|token| !token.is_empty() && token.bytes().all(is_token_byte)) {
        return None;
    }
    // The parameters of other types are not read, and their file names are often malformed.
    let needs_parameters = matches!(tokens[0], "text" | "multipart");
    content_type.mimetype = tokens.join("/");
    let compact_value = value.replace(char::is_whitespace, "").to_ascii_lowercase();
    let is_repeated = |name: &&str| compact_value.matches(name).count() > 1;
    let is_ambiguous = !is_complete || [";boundary=", ";charset="].iter().any(is_repeated);
    (!(needs_parameters && is_ambiguous)).then_some(content_type)
}

/// Returns `value` with a space in place of each comment (RFC 5322, section 3.2.2), and whether every
/// comment and quoted string is closed.
fn remove_comments(value: &str) -> (String, bool) {
    let (mut text, mut depth, mut is_quoted, mut is_escaped) = (String::new(), 0, false, false);
    for character in value.chars() {
        let was_in_comment = depth > 0;
        match character {
            _ if is_escaped => is_escaped = false,
            '\\' => is_escaped = is_quoted || was_in_comment,
            '"' if !was_in_comment => is_quoted = !is_quoted,
            '(' if !is_quoted => depth += 1,
            ')' if was_in_comment => depth -= 1,
            _ => {}
        }
        if depth == 0 {
            text.push(if was_in_comment { ' ' } else { character });
        }
    }
    (text, depth == 0 && !is_quoted)
}
