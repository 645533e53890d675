//! The mix: delays the records of a slot, adds cover and releases them together, so that the time
//! of a send does not show its mailbox. `docs/mixes.md` describes the protocol.
//!
//! [`Entry`] and [`Exit`] hold every rule and every file. They have no socket and take the time
//! from their caller. [`Mix`] runs them as a process.

mod config;
mod counts;
mod cover;
mod entry;
mod error;
mod exit;
mod files;
mod service;
mod space;
mod table;
#[cfg(test)]
mod tests;
mod time;

pub use config::MixConfig;
pub use counts::read_counts;
pub use cover::create_cover;
pub use entry::{AnswerDownload, Batch, Entry};
pub use error::{Error, Result};
pub use exit::{CompleteBatch, Exit, Release};
pub use service::{Mix, Submitter};
pub use time::AgreedTime;
