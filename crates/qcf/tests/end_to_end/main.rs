//! Tests of the `qcf` binary and of clusters of real processes. They share one executable, because
//! each would otherwise link the whole workspace.

pub mod harness;

#[cfg(feature = "interop-tests")]
mod bindings;
mod changes;
mod client;
#[cfg(feature = "interop-tests")]
mod clock;
mod cluster;
mod codenames;
mod command_line;
mod completeness;
mod evidence;
#[cfg(all(feature = "interop-tests", target_os = "linux"))]
mod failing_lock;
#[cfg(all(feature = "interop-tests", target_os = "linux"))]
mod failing_read;
#[cfg(all(feature = "interop-tests", target_os = "linux"))]
mod failing_sync;
mod fixtures;
mod founding;
#[cfg(target_os = "linux")]
mod inbox;
mod links;
#[cfg(target_os = "linux")]
mod listing;
mod mixing_keys;
#[cfg(feature = "interop-tests")]
mod news_app;
mod notes;
mod operations;
mod outage;
#[cfg(target_os = "linux")]
mod prompts;
mod queue;
mod registration;
mod resources;
mod revocation;
mod sending;
mod storage;
#[cfg(target_os = "linux")]
mod terminal;
#[cfg(feature = "interop-tests")]
mod tor;
mod transport;
mod ui;
#[cfg(feature = "interop-tests")]
mod verifier;
