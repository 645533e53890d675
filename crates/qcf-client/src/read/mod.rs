//! Reading a profile's mailboxes.
//!
//! A read runs one way: `plan` fixes its targets in one transaction, a `session` starts each
//! `download` at a time from `schedule`, verified pages wait in the `page_queue`, `decryption` turns
//! them into messages, and `coverage` labels the result. No step waits for a later one, so nothing on
//! the wire depends on what decrypts.

mod coverage;
mod decryption;
mod download;
mod fetch;
mod keyring;
mod page_queue;
mod plan;
mod report;
mod schedule;
mod session;
mod subscription;
mod watch;

pub use self::{
    coverage::{Completeness, KeyStatus, MailboxState, MailboxStatus},
    fetch::{FetchOptions, FetchProgress},
    keyring::{Content, Decryptor, Keyring},
    report::{FetchReport, MailboxRead},
    subscription::Mailbox,
    watch::WatchEvent,
};
pub(crate) use self::{
    page_queue::{QueueCounts, QueuedPage},
    subscription::{AgreedTime, Subscription},
};
