//! Single delivery attempts over pooled SMTP connections.

use std::{io, time::Duration};

use parking_lot::Mutex;
use qcf_protocol::address::Address;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, timeout},
};

use super::{
    SendError, SmtpConfig, SmtpConfigError,
    connection::{Connection, Connector},
};

/// Connections that have not received their greeting. OpenSMTPD's listen backlog is 5, and a connection
/// beyond it can appear open and never be greeted.
const MAX_PENDING_CONNECTION_COUNT: usize = 4;

/// A pool of at most `max_connections` connections to one SMTP server, which open on demand.
pub struct SmtpClient {
    connector: Connector,
    max_mails_per_connection: usize,
    connection_slots: Semaphore,
    pending_connection_slots: Semaphore,
    idle_connections: Mutex<Vec<Connection>>,
}

impl SmtpClient {
    /// Checks `config` and reads the files that it names, but does not connect. The client
    /// introduces itself as `hello_domain`.
    pub fn new(config: &SmtpConfig, hello_domain: &str) -> Result<Self, SmtpConfigError> {
        config.validate()?;
        Ok(Self {
            connector: Connector::new(config, hello_domain)?,
            max_mails_per_connection: config.max_mails_per_connection,
            connection_slots: Semaphore::new(config.max_connections),
            pending_connection_slots: Semaphore::new(MAX_PENDING_CONNECTION_COUNT),
            idle_connections: Mutex::default(),
        })
    }

    /// Makes one attempt to send `message`, whose lines end in CRLF.
    pub async fn send(
        &self,
        sender: &Address,
        recipient: &Address,
        message: &[u8],
    ) -> Result<(), SendError> {
        self.send_with_slot_timeout(sender, recipient, message, Duration::MAX).await
    }

    /// Like [`Self::send`], but fails if other mails still hold the connections after `slot_timeout`.
    /// That does not cancel a handshake or a transaction, so that a backlog still drains.
    pub(super) async fn send_with_slot_timeout(
        &self,
        sender: &Address,
        recipient: &Address,
        message: &[u8],
        slot_timeout: Duration,
    ) -> Result<(), SendError> {
        let start = Instant::now();
        let _slot = acquire_slot(&self.connection_slots, slot_timeout).await?;
        let send_on = async |connection: Connection| {
            let connection = connection.send(sender, recipient, message).await?;
            if connection.mail_count < self.max_mails_per_connection {
                self.idle_connections.lock().push(connection);
            } else {
                connection.close().await;
            }
            Ok(())
        };
        let idle_connection = self.idle_connections.lock().pop();
        if let Some(connection) = idle_connection {
            match send_on(connection).await {
                // Servers close idle connections, with or without a 421 reply.
                Err(SendError::Connection(_) | SendError::Deferred(421)) => {}
                result => return result,
            }
        }
        let slot_timeout = slot_timeout.saturating_sub(start.elapsed());
        let pending_slot = acquire_slot(&self.pending_connection_slots, slot_timeout).await?;
        send_on(self.connector.connect(|| drop(pending_slot)).await?).await
    }
}

async fn acquire_slot(
    slots: &Semaphore,
    slot_timeout: Duration,
) -> Result<SemaphorePermit<'_>, SendError> {
    let slot = timeout(slot_timeout, slots.acquire()).await.ok().and_then(Result::ok);
    slot.ok_or(SendError::Connection(io::ErrorKind::TimedOut))
}
