//! Contact discovery for anonymity networks: the `qcf` command line and the local cluster launcher.

// A partial build leaves some shared helpers unused. The full build reports those that no command uses.
#![cfg_attr(not(feature = "local-cluster"), allow(dead_code))]

#[cfg(feature = "operator")]
pub mod admin_client;
pub mod cli;
#[cfg(feature = "local-cluster")]
pub mod cluster;
pub mod commands;
mod describe;
mod describe_send;
#[cfg(feature = "operator")]
pub mod logging;
#[cfg(feature = "operator")]
mod operator;
pub mod outcome;
mod output;
pub mod paths;
pub mod progress;
mod prompt;
pub mod runtime;
mod terminal;
mod ui;
