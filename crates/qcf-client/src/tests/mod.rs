//! Tests against simulated servers that sign real checkpoints.
//!
//! They run in tokio's virtual time, so a duration counts round trips and is the same on any
//! machine.

mod fetch;
mod inbox;
mod outbox;
mod overload;
mod privacy;
mod replies;
mod simulation;
mod submit;
mod user;
