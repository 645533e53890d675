//! The four encodings of one record's text: UTF-8 or a window of its alphabet, each with or without
//! Brotli (RFC 7932). See journal/decisions/note-compression.md.

use brotli::enc::BrotliEncoderParams;
use zeroize::Zeroizing;

use super::alphabet;

/// The most bytes of UTF-8 that one record expands to.
pub const MAX_PART_TEXT_SIZE: usize = 1280;

const WINDOW_FLAG: u8 = 1;
const BROTLI_FLAG: u8 = 2;
pub(super) const ENCODING_MASK: u8 = WINDOW_FLAG | BROTLI_FLAG;

/// A stream declares this size with a first bit of zero. It bounds the decoder's memory and work.
const BROTLI_WINDOW_BITS: i32 = 16;

#[derive(Clone)]
pub(super) struct CompressedText {
    pub encoding: u8,
    pub payload: Zeroizing<Vec<u8>>,
}

impl CompressedText {
    /// Returns the shortest encoding of `text`, if that has at most `max_size` bytes.
    pub fn new(text: &str, max_size: usize) -> Option<Self> {
        if text.len() > MAX_PART_TEXT_SIZE {
            return None;
        }
        let inputs = [(0, Some(text.into())), (WINDOW_FLAG, alphabet::encode_text(text))];
        let list_candidates = |(encoding, bytes): (u8, Option<Vec<u8>>)| {
            let payload = Zeroizing::new(bytes?);
            let compressed = Self { encoding: encoding | BROTLI_FLAG, payload: compress(&payload) };
            Some([Self { encoding, payload }, compressed])
        };
        let candidates = inputs.into_iter().filter_map(list_candidates).flatten();
        candidates.min_by_key(|it| it.payload.len()).filter(|it| it.payload.len() <= max_size)
    }

    /// Encodes as much of `text` as fits in `max_size` bytes, followed by `mark` unless that is all of
    /// it. Returns the rest of `text` too. `mark` alone must fit.
    pub fn from_prefix<'a>(text: &'a str, mark: &str, max_size: usize) -> (Self, &'a str) {
        if let Some(compressed) = Self::new(text, max_size) {
            return (compressed, "");
        }
        let offsets = text.char_indices().map(|(offset, _)| offset);
        let ends = Vec::from_iter(offsets.take_while(|offset| *offset <= MAX_PART_TEXT_SIZE));
        let mut best = (Self { encoding: 0, payload: Zeroizing::new(mark.into()) }, text);
        // The size only tends to grow with the prefix, so the result is always one that was measured.
        let (mut low, mut high) = (0, ends.len());
        while high - low > 1 {
            let middle = low.midpoint(high);
            let (prefix, rest) = text.split_at(ends[middle]);
            match Self::new(&Zeroizing::new([prefix, mark].concat()), max_size) {
                Some(compressed) => (low, best) = (middle, (compressed, rest)),
                None => high = middle,
            }
        }
        best
    }
}

/// Returns `None` if `payload` is malformed, or expands to more than [`MAX_PART_TEXT_SIZE`].
pub(super) fn decompress_text(encoding: u8, payload: &[u8]) -> Option<String> {
    // A window's bytes are at most twice those of UTF-8, and its index.
    let mut buffer = Zeroizing::new([0; 2 * MAX_PART_TEXT_SIZE + 1]);
    let mut bytes = payload;
    if encoding & BROTLI_FLAG != 0 {
        let mut stream = Some(payload).filter(|it| it.first().is_some_and(|it| it & 1 == 0))?;
        let mut output = &mut buffer[..];
        brotli::BrotliDecompress(&mut stream, &mut output).ok()?;
        let free_size = output.len();
        bytes = &buffer[..buffer.len() - free_size];
    }
    let text = match encoding & WINDOW_FLAG {
        0 => str::from_utf8(bytes).ok()?.to_owned(),
        _ => alphabet::decode_text(bytes)?,
    };
    (text.len() <= MAX_PART_TEXT_SIZE).then_some(text)
}

fn compress(mut bytes: &[u8]) -> Zeroizing<Vec<u8>> {
    let parameters =
        BrotliEncoderParams { quality: 11, lgwin: BROTLI_WINDOW_BITS, ..Default::default() };
    let mut output = Zeroizing::new(Vec::with_capacity(2 * MAX_PART_TEXT_SIZE));
    brotli::BrotliCompress(&mut bytes, &mut *output, &parameters)
        .expect("reading a slice and writing a Vec cannot fail");
    output
}
