//! The qcf server process.

pub mod admin;
pub mod config;
pub mod cover;
pub mod daemon;
mod hedged_rng;
mod hooks;
mod ledger;
mod process;
pub mod registration;
pub mod replica;
pub mod resources;
mod service;
mod transition_fetcher;

#[cfg(feature = "fault-injection")]
pub use hooks::{Hooks, MixingFault, NoHooks};
#[cfg(feature = "fault-injection")]
pub use ledger::{Executed, Executor, InitialLogs, Ledger, MixingState, execute_block, hash_group};
pub use process::run;
#[cfg(feature = "fault-injection")]
pub use process::run_with_hooks;
pub use qcf_channel::gateway::Handler;
pub use replica::{ReplicaHandle, State, Status, Tip};
pub use service::Service;
