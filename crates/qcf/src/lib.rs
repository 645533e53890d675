//! Contact discovery for anonymity networks: the `qcf` command line and the local cluster launcher.

pub mod admin_client;
pub mod cli;
pub mod cluster;
pub mod commands;
mod describe;
mod describe_send;
pub mod logging;
mod operator;
pub mod outcome;
pub mod progress;
pub mod runtime;
mod terminal;
mod ui;
