//! Contact discovery for anonymity networks: the `qcf` command line and the local cluster launcher.

pub mod admin_client;
pub mod cli;
pub mod cluster;
pub mod commands;
pub mod logging;
pub mod operator;
pub mod outcome;
pub mod progress;
pub mod runtime;
pub mod terminal;
mod ui;
