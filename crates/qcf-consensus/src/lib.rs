//! The wiring of the consensus engine and the peer network for qcf.
//!
//! Commonware Simplex orders block digests. This crate gives it qcf's vote format, leader schedule
//! and message routing, and hides its types behind [`Engine`] and [`PeerSender`].

mod adapters;
mod engine;
mod failure_detector;
pub mod leaders;
pub mod p2p;
mod peers;
mod router;
mod scheme;
mod tuning;
pub mod votes;

pub use engine::{BlockReply, Engine, EngineConfig, EngineEvent, Runtime, Slot};
pub use peers::{Channel, Inbound, MAX_PEER_MESSAGE_SIZE, PeerKey, PeerSender};
pub use tuning::{Dissemination, Timeouts, Tuning, VoteRouting};
