//! Reading a profile's mailboxes.
//!
//! A read runs one way. `plan` fixes its targets in one transaction. A `session` starts each
//! `download` at a time from `schedule`, and sends their updates to the `pipeline`, which runs the
//! `decryption` of each page and each `commit`. A page that is committed before it is decrypted waits
//! in the `page_queue`. `coverage` labels the result. No step waits for a later one, so nothing on the
//! wire depends on what decrypts.

mod admission;
mod agreed_time;
mod budget;
mod commit;
mod commit_pacer;
mod commit_planner;
mod coverage;
mod decryption;
mod deferral;
mod desk;
mod download;
mod fetch;
mod keyring;
mod open_downloads;
mod page_queue;
mod pending_downloads;
mod pipeline;
mod plan;
mod poll_admission;
mod preview;
mod random_mailbox;
mod random_start;
mod report;
mod reporting;
mod revocation_gate;
mod schedule;
mod session;
mod start;
mod subscription;
mod sync;
mod watch;

pub(crate) use self::{
    admission::{MAX_SLOW_CONNECTION_COUNT, has_slow_link},
    agreed_time::AgreedTime,
    page_queue::{QueueCounts, QueuedPage},
    random_start::LastExpiry,
    subscription::Subscription,
};
pub use self::{
    coverage::{Completeness, KeyStatus, MailboxState, MailboxStatus},
    fetch::{FetchOptions, FetchProgress},
    keyring::{Content, Decryptor, Keyring, PartPosition, RequestGenerations},
    report::{FetchReport, MailboxRead},
    subscription::Mailbox,
    watch::WatchEvent,
};
