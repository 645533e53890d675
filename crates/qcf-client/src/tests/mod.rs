//! Tests against simulated servers that sign real checkpoints.
//!
//! They run in tokio's virtual time, so a duration counts round trips and is the same on any
//! machine.

mod budget;
mod codenames;
mod commit_timing;
mod completeness;
mod damage;
mod deletion;
mod desks;
mod devices;
mod fetch;
mod inbox;
mod kills;
mod links;
mod listing;
mod note_parts;
mod outbox;
mod overload;
mod page_queue;
mod pair;
mod pipeline;
mod privacy;
mod queue;
mod replacement;
mod replies;
mod restore;
mod revocations;
mod schedule;
mod sending;
mod shared_link;
mod simulated_mixing;
mod simulated_stream;
pub(crate) mod simulation;
mod starts;
mod submit;
mod suspension;
mod sync_uploads;
mod temporary_proxy;
mod thread_order;
mod threads;
mod triage;
pub(crate) mod user;
