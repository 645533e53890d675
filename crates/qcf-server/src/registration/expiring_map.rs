//! The map in which a server holds recent messages and tokens, bounded in size and in time.

use std::{hash::Hash, time::Duration};

use hashlink::LinkedHashMap;
use tokio::time::Instant;

/// How long a message waits for its client, which may be a phone that shows its mail app meanwhile.
const RETENTION: Duration = Duration::from_secs(900);
/// 40 s of messages at 100 registrations a second: 12 MB at the usual size.
const MAX_ENTRY_COUNT: usize = 4096;
const MAX_TOTAL_BYTES: usize = 128 << 20;

/// Holds the latest entries within `CAPACITY` and [`MAX_TOTAL_BYTES`], in order of insertion.
pub(super) struct ExpiringMap<K, V, const CAPACITY: usize = MAX_ENTRY_COUNT> {
    entries: LinkedHashMap<K, Entry<V>>,
    total_bytes: usize,
}

struct Entry<V> {
    insertion_time: Instant,
    heap_bytes: usize,
    value: V,
}

impl<K, V, const CAPACITY: usize> Default for ExpiringMap<K, V, CAPACITY> {
    fn default() -> Self {
        Self { entries: LinkedHashMap::new(), total_bytes: 0 }
    }
}

impl<K: Eq + Hash, V, const CAPACITY: usize> ExpiringMap<K, V, CAPACITY> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.entries.get(key).map(|entry| &entry.value)
    }

    /// `heap_bytes` is the size of the memory that `value` owns.
    pub fn insert(&mut self, key: K, value: V, heap_bytes: usize) {
        self.remove(&key);
        self.entries.insert(key, Entry { insertion_time: Instant::now(), heap_bytes, value });
        self.total_bytes += heap_bytes;
        while self.entries.len() > CAPACITY || self.total_bytes > MAX_TOTAL_BYTES {
            self.remove_oldest();
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let entry = self.entries.remove(key)?;
        self.total_bytes -= entry.heap_bytes;
        Some(entry.value)
    }

    pub fn remove_expired(&mut self) {
        while self
            .entries
            .front()
            .is_some_and(|(_, entry)| entry.insertion_time.elapsed() >= RETENTION)
        {
            self.remove_oldest();
        }
    }

    fn remove_oldest(&mut self) {
        self.total_bytes -= self.entries.pop_front().map_or(0, |(_, entry)| entry.heap_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn map_is_bounded_in_size_and_time() {
        let mut map = ExpiringMap::<_, _>::default();
        map.insert(0, (), 0);
        (0..2 * MAX_ENTRY_COUNT).for_each(|_| map.insert(1, (), 0));
        assert!(map.get(&0).is_some(), "one key displaced another");

        (2..=MAX_ENTRY_COUNT).for_each(|key| map.insert(key, (), 0));
        assert_eq!((map.get(&0), map.entries.len()), (None, MAX_ENTRY_COUNT));

        tokio::time::advance(RETENTION / 2).await;
        map.insert(2, (), 0);
        tokio::time::advance(RETENTION / 2).await;
        map.remove_expired();
        assert_eq!(map.entries.keys().collect::<Vec<_>>(), [&2]);

        [3, 4, 4, 5].into_iter().for_each(|key| map.insert(key, (), MAX_TOTAL_BYTES / 2));
        assert_eq!(map.entries.keys().collect::<Vec<_>>(), [&4, &5]);
    }
}
