//! The data directory: committing blocks to it, and repairing it.

pub(super) mod committer;
pub(super) mod disk;
pub(super) mod repair;
