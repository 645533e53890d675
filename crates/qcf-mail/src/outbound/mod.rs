//! Sending through an SMTP relay.

mod client;
mod config;
mod connection;
mod error;
mod queue;

pub use self::{
    client::SmtpClient,
    config::SmtpConfig,
    error::{SendError, SmtpConfigError},
    queue::{MailQueue, QueueStatistics},
};
