//! The `[mail.smtp]` section of the server's configuration file.

use std::{net::SocketAddr, path::PathBuf, time::Duration};

use qcf_io::retry::Backoff;
use serde::{Deserialize, Serialize};

use super::SmtpConfigError;
use crate::TlsMode;

const MAX_COUNT: usize = 1 << 24;

/// The operator's SMTP relay, and the queue in front of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SmtpConfig {
    pub host: String,
    pub port: u16,
    pub tls: TlsMode,
    /// PEM certificates to trust instead of the system's.
    pub ca_file: Option<PathBuf>,
    pub username: Option<String>,
    /// A file whose first line is the password of `username`.
    pub password_file: Option<PathBuf>,
    /// The default carries 120 mails a second to a relay 100 ms away that supports no extension,
    /// and 480 with PIPELINING and CHUNKING. Postfix allows a client 50 connections.
    pub max_connections: usize,
    /// After this many mails, a connection is replaced. Exim holds every mail after the tenth of a
    /// connection until its next queue run.
    pub max_mails_per_connection: usize,
    /// Mails that may be waiting or in flight. The default holds ten minutes of greylisting at 100
    /// registrations a second.
    pub queue_capacity: usize,
    /// The delay before the first retry. It doubles with each failure, up to `max_retry_delay_ms`.
    pub first_retry_delay_ms: u64,
    pub max_retry_delay_ms: u64,
    /// A mail is dropped when an attempt fails this long after it was queued. An attempt also
    /// fails if it has no connection by then, and has waited 60 s for one.
    pub max_queue_time_ms: u64,
}

impl Default for SmtpConfig {
    fn default() -> Self {
        Self {
            host: "localhost".to_owned(),
            port: 587,
            tls: TlsMode::Starttls,
            ca_file: None,
            username: None,
            password_file: None,
            max_connections: 48,
            max_mails_per_connection: 10,
            queue_capacity: 65_536,
            first_retry_delay_ms: 1_000,
            max_retry_delay_ms: 120_000,
            max_queue_time_ms: 3_600_000,
        }
    }
}

impl SmtpConfig {
    /// Returns the configuration for an unencrypted server without authentication: the mail sink.
    pub fn for_plaintext(address: SocketAddr) -> Self {
        let (host, port) = (address.ip().to_string(), address.port());
        Self {
            host,
            port,
            tls: TlsMode::None,
            max_mails_per_connection: MAX_COUNT,
            ..Self::default()
        }
    }

    pub(super) fn validate(&self) -> Result<(), SmtpConfigError> {
        let sizes = [self.max_connections, self.max_mails_per_connection, self.queue_capacity];
        if sizes.iter().any(|size| !(1..=MAX_COUNT).contains(size)) {
            return Err(SmtpConfigError::Invalid(
                "max_connections, max_mails_per_connection and queue_capacity must be from 1 to 16777216",
            ));
        }
        Ok(())
    }

    pub(super) fn create_backoff(&self) -> Backoff {
        Backoff::new(
            Duration::from_millis(self.first_retry_delay_ms),
            Duration::from_millis(self.max_retry_delay_ms),
        )
    }
}
