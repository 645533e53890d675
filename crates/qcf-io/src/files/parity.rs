//! A trailer that locates one flipped bit, as a Hamming code does: the XOR of the offsets of the bytes
//! with an odd number of set bits, and the XOR of all bytes. It is no checksum.

pub(super) const PARITY_SIZE: usize = 5;

pub(super) fn append_parity(bytes: &mut Vec<u8>) {
    bytes.extend(compute_parity(bytes));
}

/// Returns `None` if the parity does not match.
pub(super) fn strip_parity(bytes: &[u8]) -> Option<&[u8]> {
    let (content, parity) = bytes.split_last_chunk()?;
    (compute_parity(content) == *parity).then_some(content)
}

/// Makes the parity match, and so corrects one flipped bit. A checksum must confirm the result.
pub(super) fn correct_bit(bytes: &mut [u8]) {
    let Some((content, parity)) = bytes.split_last_chunk_mut::<PARITY_SIZE>() else { return };
    let actual_parity = compute_parity(content);
    let [offset @ .., mask]: [u8; PARITY_SIZE] =
        std::array::from_fn(|index| parity[index] ^ actual_parity[index]);
    // Offsets start at 1, so 0 means that the bit is in the parity's last byte.
    let index = (u32::from_le_bytes(offset) as usize).checked_sub(1);
    if let Some(byte) = index.and_then(|index| content.get_mut(index)) {
        *byte ^= mask;
    }
    *parity = compute_parity(content);
}

fn compute_parity(content: &[u8]) -> [u8; PARITY_SIZE] {
    let (mut offset_parity, mut byte_parity) = (0u32, 0);
    for (&byte, offset) in content.iter().zip(1..) {
        offset_parity ^= offset * (byte.count_ones() % 2);
        byte_parity ^= byte;
    }
    let mut parity = [byte_parity; PARITY_SIZE];
    parity[..4].copy_from_slice(&offset_parity.to_le_bytes());
    parity
}
