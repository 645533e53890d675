//! A watch channel that wakes its receivers in a fixed order.
//!
//! `tokio::sync::watch` puts each waiting receiver on a random one of eight lists, with a generator that has no
//! seed. Code that the simulation runs uses this channel, or a seed would not replay.

use std::sync::Arc;

use tokio::sync::{Notify, watch};

/// The fields drop in this order, so a woken receiver sees that the last sender is gone.
#[derive(Default)]
pub struct Sender<T> {
    value: watch::Sender<T>,
    notifier: Notifier,
}

/// It never waits on `value`.
#[derive(Clone)]
pub struct Receiver<T> {
    value: watch::Receiver<T>,
    change: Arc<Notify>,
}

/// Every sender has been dropped.
#[derive(Debug, PartialEq, Eq)]
pub struct Closed;

#[derive(Clone, Default)]
struct Notifier(Arc<Notify>);

pub fn channel<T>(value: T) -> (Sender<T>, Receiver<T>) {
    let sender = Sender::new(value);
    let receiver = sender.subscribe();
    (sender, receiver)
}

/// The methods have the meaning of those of [`watch::Sender`].
impl<T> Sender<T> {
    pub fn new(value: T) -> Self {
        Self { value: watch::Sender::new(value), notifier: Notifier::default() }
    }

    pub fn subscribe(&self) -> Receiver<T> {
        Receiver { value: self.value.subscribe(), change: self.notifier.0.clone() }
    }

    pub fn send_replace(&self, value: T) -> T {
        let previous = self.value.send_replace(value);
        self.notifier.0.notify_waiters();
        previous
    }

    #[cfg(test)]
    pub fn send_modify(&self, modify: impl FnOnce(&mut T)) {
        self.value.send_modify(modify);
        self.notifier.0.notify_waiters();
    }

    pub fn send_if_modified(&self, modify: impl FnOnce(&mut T) -> bool) {
        if self.value.send_if_modified(modify) {
            self.notifier.0.notify_waiters();
        }
    }
}

/// The methods have the meaning of those of [`watch::Receiver`].
impl<T> Receiver<T> {
    pub fn borrow(&self) -> watch::Ref<'_, T> {
        self.value.borrow()
    }

    pub fn borrow_and_update(&mut self) -> watch::Ref<'_, T> {
        self.value.borrow_and_update()
    }

    pub async fn changed(&mut self) -> Result<(), Closed> {
        loop {
            // It gets every notification from its creation on.
            let change = self.change.notified();
            let is_closed = self.value.has_changed().is_err();
            if self.value.borrow_and_update().has_changed() {
                return Ok(());
            }
            if is_closed {
                return Err(Closed);
            }
            change.await;
        }
    }

    /// Returns a copy of the first value for which `is_ready` holds.
    pub async fn wait_for(&mut self, mut is_ready: impl FnMut(&T) -> bool) -> Result<T, Closed>
    where
        T: Clone,
    {
        loop {
            let value = self.borrow_and_update().clone();
            if is_ready(&value) {
                return Ok(value);
            }
            drop(value);
            self.changed().await?;
        }
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Self { value: self.value.clone(), notifier: self.notifier.clone() }
    }
}

impl Drop for Notifier {
    fn drop(&mut self) {
        self.0.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

    use super::*;

    #[test]
    fn receivers_wake_in_the_order_in_which_they_began_to_wait() {
        let (sender, receiver) = channel(false);
        let wait = |index| {
            let mut receiver = receiver.clone();
            async move { receiver.wait_for(|is_set| *is_set).await.map(|_| index) }
        };
        let mut waits = FuturesUnordered::from_iter((0..20).map(wait));
        assert!(waits.next().now_or_never().is_none());
        sender.send_replace(true);
        let indexes = Vec::from_iter(std::iter::from_fn(|| waits.next().now_or_never().flatten()));
        assert_eq!(indexes, Vec::from_iter((0..20).map(Ok)));
    }

    #[tokio::test]
    async fn receiver_gets_the_last_change_before_the_channel_is_closed() {
        let (sender, mut receiver) = channel(0);
        let task =
            tokio::spawn(async move { [receiver.changed().await, receiver.changed().await] });
        drop(sender.clone());
        tokio::task::yield_now().await;
        assert!(!task.is_finished());
        sender.send_replace(1);
        drop(sender);
        assert_eq!(task.await.unwrap(), [Ok(()), Err(Closed)]);
    }
}
