//! The qcf server process.

pub mod admin;
pub mod config;
pub mod cover;
pub mod gateway;
mod hooks;
mod ledger;
mod process;
pub mod registration;
pub mod replica;
mod service;

pub use gateway::Handler;
pub use hooks::{Hooks, NoHooks};
pub use process::run;
pub use replica::{ReplicaHandle, State, Status, Tip};
pub use service::Service;
