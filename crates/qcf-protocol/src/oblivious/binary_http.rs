//! The one Binary HTTP (RFC 9292) encoding of each sealed plaintext. Any freedom of encoding could
//! identify a client.

use super::chunks::encode_length;
use crate::{FormatError, codec};

/// Known length: `POST https:///`, with no header fields.
pub const REQUEST_PREFIX: &[u8] = b"\x00\x04POST\x05https\x00\x01/\x00";
/// Known length: status 200, with no header fields.
pub const RESPONSE_PREFIX: &[u8] = b"\x01\x40\xc8\x00";
/// The same with indeterminate length.
pub const STREAM_PREFIX: &[u8] = b"\x03\x40\xc8\x00";
/// Ends content of indeterminate length.
pub const STREAM_SUFFIX: &[u8] = b"\x00";

/// Returns `prefix`, the length of `content`, and `content`. The empty trailer section is truncated.
pub fn frame_content(prefix: &[u8], content: &[u8]) -> Vec<u8> {
    [prefix, &encode_length(content.len()), content].concat()
}

/// Accepts only what [`frame_content`] writes.
pub fn extract_content<'a>(prefix: &[u8], message: &'a [u8]) -> Result<&'a [u8], FormatError> {
    match message.strip_prefix(prefix).and_then(<[u8]>::split_first_chunk) {
        Some((length, content)) if *length == encode_length(content.len()) => Ok(content),
        _ => Err(codec::to_malformed("unexpected Binary HTTP framing")),
    }
}
