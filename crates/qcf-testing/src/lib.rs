//! A seeded simulation of real replicas: consensus engine, ledger, store and recovery on the
//! deterministic runtime, with the hardware, the network, the clocks and the power under the test's
//! control. `docs/simulation.md` describes the model.
//!
//! Only tests may depend on this crate: it installs a global allocator.

pub mod byzantine;
pub mod clients;
pub mod cluster;
pub mod connection;
pub mod context;
pub mod disk;
pub mod exit;
pub mod heap;
pub mod history;
pub mod keys;
pub mod limits;
pub mod machine;
pub mod network;
pub mod operators;
pub mod task;
pub mod vote_storage;
