//! The map in which an intake server holds recent messages, bounded in size and in time.

use std::{hash::Hash, time::Duration};

use hashlink::LinkedHashMap;
use tokio::time::Instant;

/// How long a message waits for its client, which may be a phone that shows its mail app meanwhile.
const RETENTION: Duration = Duration::from_secs(900);
/// 40 s of messages at 100 registrations a second: 12 MB at the usual size, and 131 MB at most.
const MAX_ENTRY_COUNT: usize = 4096;

/// Holds the [`MAX_ENTRY_COUNT`] latest entries, in order of insertion.
pub(super) struct ExpiringMap<K, V>(LinkedHashMap<K, (Instant, V)>);

impl<K, V> Default for ExpiringMap<K, V> {
    fn default() -> Self {
        Self(LinkedHashMap::new())
    }
}

impl<K: Eq + Hash, V> ExpiringMap<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.0.get(key).map(|(_, value)| value)
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.0.insert(key, (Instant::now(), value));
        if self.0.len() > MAX_ENTRY_COUNT {
            self.0.pop_front();
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.0.remove(key).map(|(_, value)| value)
    }

    pub fn remove_expired(&mut self) {
        while self.0.front().is_some_and(|(_, (time, _))| time.elapsed() >= RETENTION) {
            self.0.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn map_is_bounded_in_size_and_time() {
        let mut map = ExpiringMap::default();
        map.insert(0, ());
        (0..2 * MAX_ENTRY_COUNT).for_each(|_| map.insert(1, ()));
        assert!(map.get(&0).is_some(), "one key displaced another");

        (2..=MAX_ENTRY_COUNT).for_each(|key| map.insert(key, ()));
        assert_eq!((map.get(&0), map.0.len()), (None, MAX_ENTRY_COUNT));

        tokio::time::advance(RETENTION / 2).await;
        map.insert(2, ());
        tokio::time::advance(RETENTION / 2).await;
        map.remove_expired();
        assert_eq!(map.0.keys().collect::<Vec<_>>(), [&2]);
    }
}
