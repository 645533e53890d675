//! The connections that a full listener may close to make room for a new one.

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use parking_lot::Mutex;
use tokio::{
    task::{self, Id},
    time::{Instant, sleep},
};

use crate::budget::Account;

/// The tasks of idle connections, longest idle first.
#[derive(Default)]
pub struct IdleConnections(Mutex<BTreeSet<(Instant, Id)>>);

struct Entry<'a> {
    connections: &'a IdleConnections,
    key: (Instant, Id),
}

impl IdleConnections {
    /// Lists the calling task after `delay`, once `account` has no request in progress, and until
    /// the future is dropped.
    pub async fn mark_idle(&self, delay: Duration, account: &Account) -> Infallible {
        sleep(delay).await;
        while account.is_in_use() {
            sleep(delay).await;
        }
        let entry = Entry { connections: self, key: (Instant::now(), task::id()) };
        self.0.lock().insert(entry.key);
        std::future::pending().await
    }

    pub fn pop_oldest(&self) -> Option<Id> {
        self.0.lock().pop_first().map(|(_, id)| id)
    }
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        self.connections.0.lock().remove(&self.key);
    }
}
