//! A seeded simulation of the real replica: consensus engine, ledger, store and recovery on the
//! deterministic runtime, with the network, the clocks and the power under the test's control.

mod clients;
mod cluster;
mod context;
mod disk;
mod faulty_leader;
mod history;
mod liveness;
mod network;
mod random_faults;
mod restore;
mod transfer;
