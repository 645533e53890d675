//! Remembers which records and envelopes have valid proofs, so that a server verifies each once.
//!
//! One payload reaches a server from its client, in the gossip of every other server that the client has
//! asked, and in a block. Those copies are verified on different threads, and often at the same time.

use std::sync::{Arc, OnceLock};

use hashlink::LruCache;
use parking_lot::Mutex;
use qcf_protocol::Digest;

/// About 2 MB, and 15 s of 500 sends and 300 registrations a second.
const CAPACITY: usize = 1 << 14;

pub struct ProofCache {
    results: Mutex<LruCache<Digest, Arc<OnceLock<bool>>>>,
}

impl Default for ProofCache {
    fn default() -> Self {
        Self { results: Mutex::new(LruCache::new(CAPACITY)) }
    }
}

impl ProofCache {
    /// Returns the result of `verify`, whose whole input `input_digest` covers. Concurrent calls with one
    /// digest wait for the first.
    pub fn find_or_verify(&self, input_digest: Digest, verify: impl FnOnce() -> bool) -> bool {
        let mut results = self.results.lock();
        let result = results.get(&input_digest).cloned().unwrap_or_default();
        results.insert(input_digest, result.clone());
        drop(results);
        *result.get_or_init(verify)
    }
}
