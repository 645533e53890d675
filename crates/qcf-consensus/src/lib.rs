//! The wiring of the consensus engine and the peer network for qcf.
//!
//! Commonware Simplex orders block digests. This crate gives it qcf's vote format, leader schedule
//! and message routing, and hides its types behind [`Engine`] and [`PeerSender`].

mod adapters;
mod blocklist;
mod cast_votes;
mod certificates;
mod context;
mod engine;
mod failure_detector;
mod finalize_bound;
mod held_votes;
mod inbox;
mod late_leaders;
pub mod leaders;
pub mod p2p;
mod peers;
mod router;
mod scheme;
mod tuning;
pub mod vote_journal;
pub mod votes;

pub use context::ProcessContext;
pub use engine::{BlockReply, Engine, EngineConfig, EngineEvent, JournalState, Runtime, Slot};
pub use peers::{
    BLOCK_DURATION, Channel, Inbound, MAX_ENGINE_MESSAGE_SIZE, MAX_PEER_MESSAGE_SIZE,
    MESSAGE_BURST_COUNT, MIN_PACED_SIZE, PeerKey, PeerSender,
};
pub use tuning::{Dissemination, Timeouts, Tuning, VoteRouting};
