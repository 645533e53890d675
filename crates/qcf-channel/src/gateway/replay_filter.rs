//! Recognizes a relay's copy of a sealed upload.
//!
//! Envelopes cost a server more than padding does, so a relay could otherwise tell them apart by the load that
//! thousands of copies cause. A client seals each of its attempts anew.

use std::collections::HashSet;

use parking_lot::Mutex;

/// Two generations take 9 MB. One holds 2.6 hours of a server's uploads with 2 million users, and a relay
/// that evicts an entry pays this many requests for one more copy.
const GENERATION_SIZE: usize = 1 << 18;
/// The header's 7 bytes precede the encapsulated key, which is random and which the decryption covers.
const KEY_OFFSET: usize = 7;

/// The start of a sealed request's encapsulated key.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct RequestId([u8; 8]);

/// The current generation, and the one before.
#[derive(Default)]
pub struct ReplayFilter(Mutex<[HashSet<RequestId>; 2]>);

impl RequestId {
    /// Returns `None` if `sealed` is too short to be a request.
    pub fn from_sealed(sealed: &[u8]) -> Option<Self> {
        sealed.get(KEY_OFFSET..)?.first_chunk().copied().map(Self)
    }
}

impl ReplayFilter {
    /// Returns whether `id` is new.
    pub fn insert_request(&self, id: RequestId) -> bool {
        let [current, previous] = &mut *self.0.lock();
        if current.len() == GENERATION_SIZE {
            std::mem::swap(current, previous);
            current.clear();
        }
        !previous.contains(&id) && current.insert(id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_is_remembered_for_one_generation_at_least_and_two_at_most() {
        let filter = ReplayFilter::default();
        let insert =
            |number: usize| filter.insert_request(RequestId((number as u64).to_le_bytes()));
        assert!((0..=GENERATION_SIZE).all(insert));
        assert!(!insert(0) && !insert(GENERATION_SIZE));
        assert!((GENERATION_SIZE + 1..=2 * GENERATION_SIZE).all(insert));
        assert!(insert(0) && !insert(GENERATION_SIZE));
    }
}
