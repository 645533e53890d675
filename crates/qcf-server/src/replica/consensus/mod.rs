//! Proposing, voting on and finalizing blocks, with the engine that orders them.

pub(super) mod agreement;
pub(super) mod assembler;
pub(super) mod block_builder;
pub(super) mod candidate;
pub(super) mod chain;
pub(super) mod engine_supervisor;
pub(super) mod finalizer;
pub(super) mod proof_cache;
pub(super) mod timeout_scaler;
pub(super) mod voter;
