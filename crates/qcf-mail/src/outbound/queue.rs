//! The queue in front of the SMTP relay. It is held in memory only, so a restart loses it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use qcf_protocol::address::Address;
use serde::Serialize;
use tokio::{runtime::Handle, sync::Semaphore, time::Instant};
use zeroize::Zeroizing;

use super::{SendError, SmtpClient, SmtpConfig, SmtpConfigError};

/// The last attempt, which may start after `max_queue_time_ms`, waits this long for a connection.
const MIN_SLOT_TIMEOUT: Duration = Duration::from_secs(60);

/// Counts of mails since the queue was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct QueueStatistics {
    /// Waiting or in flight now.
    pub pending: u64,
    #[serde(rename = "sent_total")]
    pub sent: u64,
    #[serde(rename = "retried_total")]
    pub retried: u64,
    /// Refused permanently by the relay.
    #[serde(rename = "refused_total")]
    pub refused: u64,
    /// Dropped after `max_queue_time_ms`.
    #[serde(rename = "expired_total")]
    pub expired: u64,
    /// Not queued because the queue was full.
    #[serde(rename = "overflowed_total")]
    pub overflowed: u64,
}

/// A bounded queue that retries temporary failures. Clones share the queue.
#[derive(Clone)]
pub struct MailQueue(Arc<QueueState>);

struct QueueState {
    config: SmtpConfig,
    client: SmtpClient,
    sender: Address,
    runtime: Handle,
    slots: Arc<Semaphore>,
    sent: AtomicU64,
    retried: AtomicU64,
    refused: AtomicU64,
    expired: AtomicU64,
    overflowed: AtomicU64,
}

impl MailQueue {
    /// Creates a queue that sends on the current tokio runtime, with `sender` as envelope sender.
    pub fn new(config: &SmtpConfig, sender: Address) -> Result<Self, SmtpConfigError> {
        Ok(Self(Arc::new(QueueState {
            client: SmtpClient::new(config, sender.get_domain())?,
            config: config.clone(),
            sender,
            runtime: Handle::current(),
            slots: Arc::new(Semaphore::new(config.queue_capacity)),
            sent: AtomicU64::default(),
            retried: AtomicU64::default(),
            refused: AtomicU64::default(),
            expired: AtomicU64::default(),
            overflowed: AtomicU64::default(),
        })))
    }

    pub fn get_sender(&self) -> &Address {
        &self.0.sender
    }

    /// Queues `message` without waiting. Returns false if the queue is full.
    pub fn enqueue(&self, recipient: Address, message: Vec<u8>) -> bool {
        let message = Zeroizing::new(message);
        let Ok(slot) = self.0.slots.clone().try_acquire_owned() else {
            self.0.overflowed.fetch_add(1, Relaxed);
            return false;
        };
        let state = self.0.clone();
        self.0.runtime.spawn(async move {
            state.deliver(&recipient, &message).await;
            drop(slot);
        });
        true
    }

    pub fn get_statistics(&self) -> QueueStatistics {
        let state = &self.0;
        QueueStatistics {
            pending: (state.config.queue_capacity - state.slots.available_permits()) as u64,
            sent: state.sent.load(Relaxed),
            retried: state.retried.load(Relaxed),
            refused: state.refused.load(Relaxed),
            expired: state.expired.load(Relaxed),
            overflowed: state.overflowed.load(Relaxed),
        }
    }
}

impl QueueState {
    /// Sends until the outcome is final, and counts it.
    async fn deliver(&self, recipient: &Address, message: &[u8]) {
        let queued_at = Instant::now();
        let max_queue_time = Duration::from_millis(self.config.max_queue_time_ms);
        let mut backoff = self.config.create_backoff();
        let send = || {
            let slot_timeout =
                max_queue_time.saturating_sub(queued_at.elapsed()).max(MIN_SLOT_TIMEOUT);
            // Boxed so that a mail that waits for its retry does not hold the SMTP state's memory.
            Box::pin(self.client.send_with_slot_timeout(
                &self.sender,
                recipient,
                message,
                slot_timeout,
            ))
        };
        while let Err(error) = send().await {
            if !error.is_temporary() {
                return count_failure(&self.refused, error, "a mail was refused and is dropped");
            }
            if queued_at.elapsed() >= max_queue_time {
                return count_failure(&self.expired, error, "a mail passed max_queue_time_ms");
            }
            count_failure(&self.retried, error, "sending mail failed and will be retried");
            let delay = backoff.draw_upper_half_delay(&mut rand::rng());
            tokio::time::sleep(delay).await;
        }
        self.sent.fetch_add(1, Relaxed);
    }
}

/// An outage would log one line per mail, so only failures 1, 2, 4, 8 and so on of a kind are
/// logged.
fn count_failure(counter: &AtomicU64, error: SendError, description: &str) {
    let count = counter.fetch_add(1, Relaxed) + 1;
    if count.is_power_of_two() {
        tracing::warn!(%error, count, "{description}");
    }
}
