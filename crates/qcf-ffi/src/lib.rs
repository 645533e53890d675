//! The qcf client library for Kotlin, Swift and Python, through UniFFI.
//!
//! This crate only converts types and moves calls to a tokio runtime; all logic is in `qcf-client`.
//! Its doc comments become those of the generated sources. `docs/users/bindings.md` is the guide.

mod client;
mod codename;
mod completeness;
mod convert;
mod devices;
mod drafts;
mod error;
mod fetch;
mod message;
mod queue;
mod receipt;
mod register;
mod secret_undo;
mod send;
mod tasks;
mod thread;

uniffi::setup_scaffolding!("qcf");
