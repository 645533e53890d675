//! The chunk framing of draft-ietf-ohai-chunked-ohttp, which requests and responses share.

use super::SealError;

pub const TAG_SIZE: usize = 16;
/// The draft's limit for a chunk's plaintext.
const MAX_PLAINTEXT_SIZE: usize = 1 << 14;
const FINAL_ASSOCIATED_DATA: &[u8] = b"final";
/// Marks a variable-length integer as four bytes long, so that its size never varies.
const FOUR_BYTE_INTEGER: u32 = 0x8000_0000;

/// The plaintext of consecutive chunks.
pub struct OpenedChunks {
    pub plaintext: Vec<u8>,
    /// Whether the last of them ends the message.
    pub is_final: bool,
}

pub const fn get_max_sealed_size(plaintext_size: usize) -> usize {
    plaintext_size + plaintext_size.div_ceil(MAX_PLAINTEXT_SIZE) * (size_of::<u32>() + TAG_SIZE)
}

/// Appends `plaintext` to `output` as chunks, the last of which ends the message if `is_final`.
/// `seal` takes the associated data and one chunk, encrypts that in place, and returns the tag.
pub fn seal_chunks(
    output: &mut Vec<u8>,
    plaintext: &[u8],
    is_final: bool,
    mut seal: impl FnMut(&[u8], &mut [u8]) -> Option<[u8; TAG_SIZE]>,
) -> Result<(), SealError> {
    let mut chunks = plaintext.chunks(MAX_PLAINTEXT_SIZE);
    output.reserve_exact(get_max_sealed_size(plaintext.len()));
    while let Some(chunk) = chunks.next() {
        let associated_data = if is_final && chunks.len() == 0 {
            output.push(0);
            FINAL_ASSOCIATED_DATA
        } else {
            output.extend(encode_length(chunk.len() + TAG_SIZE));
            &[]
        };
        let start = output.len();
        output.extend_from_slice(chunk);
        let tag = seal(associated_data, &mut output[start..]).ok_or(SealError::Encryption)?;
        output.extend(tag);
    }
    Ok(())
}

/// Opens `sealed`, which must consist of whole chunks. `open` takes the associated data, one
/// ciphertext and its tag, and decrypts in place.
pub fn open_chunks(
    mut sealed: &[u8],
    mut open: impl FnMut(&[u8], &mut [u8], &[u8; TAG_SIZE]) -> Option<()>,
) -> Result<OpenedChunks, SealError> {
    let mut opened = OpenedChunks { plaintext: Vec::with_capacity(sealed.len()), is_final: false };
    while !sealed.is_empty() {
        let length = read_length(&mut sealed).ok_or(SealError::Truncated)?;
        opened.is_final = length == 0;
        let (length, associated_data) =
            if opened.is_final { (sealed.len(), FINAL_ASSOCIATED_DATA) } else { (length, &[][..]) };
        let chunk = sealed.split_off(..length).and_then(<[u8]>::split_last_chunk);
        let (ciphertext, tag) = chunk.ok_or(SealError::Truncated)?;
        let start = opened.plaintext.len();
        opened.plaintext.extend_from_slice(ciphertext);
        open(associated_data, &mut opened.plaintext[start..], tag)
            .filter(|()| opened.is_final || !ciphertext.is_empty())
            .ok_or(SealError::Decryption)?;
    }
    Ok(opened)
}

/// Encodes a variable-length integer (RFC 9000, section 16) below 2^30.
pub fn encode_length(length: usize) -> [u8; 4] {
    (FOUR_BYTE_INTEGER | length as u32).to_be_bytes()
}

fn read_length(bytes: &mut &[u8]) -> Option<usize> {
    let first = *bytes.split_off_first()?;
    let rest = bytes.split_off(..(1usize << (first >> 6)) - 1)?;
    let append_byte = |value: u64, &byte: &u8| value << 8 | u64::from(byte);
    rest.iter().fold(u64::from(first & 0x3f), append_byte).try_into().ok()
}
