//! Checksummed frames: content followed by its little-endian CRC-32.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::error::{Error, Result};

pub const CHECKSUM_SIZE: usize = 4;
/// That of CRC-32, with the constant term in the highest bit.
const POLYNOMIAL: u32 = 0xedb8_8320;

/// Appends `content` and its checksum to `output`. `seed` binds the frame to its location, so that
/// an intact frame in the wrong location fails verification.
pub fn write_frame(output: &mut Vec<u8>, seed: u32, content: &[u8]) {
    output.extend_from_slice(content);
    output.extend_from_slice(&compute_checksum(seed, content).to_le_bytes());
}

/// Returns the content of `frame` if its checksum under `seed` is correct.
pub fn verify_frame(seed: u32, frame: &[u8]) -> Option<&[u8]> {
    let (content, checksum) = frame.split_last_chunk::<CHECKSUM_SIZE>()?;
    (compute_checksum(seed, content).to_le_bytes() == *checksum && !is_erased(frame))
        .then_some(content)
}

/// Returns whether `frame` is all zeros, which stands for unreadable or unknown content.
pub(crate) fn is_erased(frame: &[u8]) -> bool {
    frame.iter().all(|&byte| byte == 0)
}

/// Returns `frame` with one bit flipped, if that makes it intact. With more damage than one bit,
/// the result is a wrong frame with a probability of its bit count over 2^32.
pub fn correct_frame(seed: u32, frame: &[u8]) -> Option<Vec<u8>> {
    let (content, checksum) = frame.split_last_chunk::<CHECKSUM_SIZE>()?;
    let difference = compute_checksum(seed, content) ^ u32::from_le_bytes(*checksum);
    // A CRC is linear: the bit at distance d from the frame's end changes it by x^d mod POLYNOMIAL.
    let multiply_by_x = |value: &u32| Some((value >> 1) ^ ((value & 1) * POLYNOMIAL));
    let differences = std::iter::successors(Some(1 << 31), multiply_by_x);
    let distance = differences.take(8 * frame.len()).position(|value| value == difference)?;
    let mut corrected = frame.to_vec();
    corrected[frame.len() - 1 - distance / 8] ^= 0x80 >> (distance % 8);
    verify_frame(seed, &corrected).is_some().then_some(corrected)
}

pub(crate) fn compute_checksum(seed: u32, content: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(seed);
    hasher.update(content);
    hasher.finalize()
}

/// The magic number and version that start a file.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Format {
    pub magic: [u8; 4],
    pub version: u32,
}

impl Format {
    /// Returns one frame that holds this format and `value`.
    pub fn encode(&self, value: &impl BorshSerialize) -> Vec<u8> {
        let content = borsh::to_vec(&(self, value)).expect("writing to a vector cannot fail");
        let mut frame = Vec::with_capacity(content.len() + CHECKSUM_SIZE);
        write_frame(&mut frame, 0, &content);
        frame
    }

    /// Decodes the `content` of a file that must exist, which is `None` if it does not.
    pub fn decode_file<T: BorshDeserialize>(
        &self,
        path: &Path,
        content: Option<&[u8]>,
    ) -> Result<T> {
        self.decode(path, content.ok_or_else(|| Error::corrupt(path, "the file is missing"))?)
    }

    /// Decodes a `frame` from [`Self::encode`]. The checksum is verified first, so that a flipped
    /// bit in the version is corruption and not an unsupported format.
    pub fn decode<T: BorshDeserialize>(&self, path: &Path, frame: &[u8]) -> Result<T> {
        let mut content =
            verify_frame(0, frame).ok_or_else(|| Error::corrupt(path, "checksum mismatch"))?;
        match Self::deserialize(&mut content) {
            Ok(Self { magic, version }) if magic == self.magic && version != self.version => {
                Err(Error::UnsupportedVersion { path: path.to_owned(), version })
            }
            Ok(Self { magic, .. }) if magic == self.magic => {
                borsh::from_slice(content).map_err(|cause| Error::corrupt(path, cause.to_string()))
            }
            _ => Err(Error::corrupt(path, "wrong magic number")),
        }
    }
}
