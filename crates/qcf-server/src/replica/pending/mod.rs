//! What waits for a block, from its submission by a client to its dissemination.

mod envelopes;
pub(super) mod gossip;
pub(super) mod large_gossip;
pub(super) mod mempool;
pub(super) mod nonces;
pub(super) mod pending_pool;
pub(super) mod revocations;
mod submit;
mod upload;
pub(super) mod upload_batch;
