//! A seeded simulation of real replicas and clients. The replicas run on the
//! deterministic runtime, with the hardware, the network, the clocks and the power under the test's
//! control. `docs/development/testing.md` describes the model.
//!
//! Only tests may depend on this crate: it installs a global allocator.
#![cfg(feature = "simulation")]

pub mod block_fuzzer;
pub mod byzantine;
mod client_runtime;
pub mod clients;
pub mod cluster;
pub mod connection;
pub mod context;
pub mod disk;
pub mod exit;
pub mod heap;
pub mod history;
pub mod interceptor;
pub mod keys;
pub mod limits;
pub mod machine;
pub mod network;
pub mod operators;
pub mod senders;
pub mod task;
pub mod transport;
mod uplink;
pub mod user;
pub mod vote_storage;
