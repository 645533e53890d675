//! What keeps this server from signing twice in one view.

pub(super) mod fence;
pub(super) mod journal_probe;
pub(super) mod stall_reports;
pub(super) mod vote_loss;
