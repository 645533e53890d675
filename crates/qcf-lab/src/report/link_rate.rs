//! The rate at which the relays send to simulated fetches, and what deferrals take off its peak.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::history::FetchEntry;

const WINDOW_US: i64 = 10_000_000;
/// A relay's TLS handshake, with a self-signed certificate.
const HANDSHAKE_BYTES: u64 = 2000;
/// The entry of one server in a relay's greeting.
const GATEWAY_KEY_BYTES: u64 = 105;

/// docs/development/lab-formats.md describes each field.
#[derive(Debug, PartialEq, Serialize)]
pub struct LinkRate {
    pub deferred_fetch_count: u64,
    pub peak_fetch_mbit_s: f64,
    pub undeferred_peak_fetch_mbit_s: f64,
}

/// The windows of the fetches, by their index.
#[derive(Default)]
pub struct FetchWindows(BTreeMap<i64, Window>);

#[derive(Default)]
struct Window {
    /// Of the fetches that were served in the window.
    served_bytes: u64,
    /// Of the fetches that first connected in it.
    offered_bytes: u64,
    deferred_count: u64,
}

impl FetchWindows {
    pub fn add_fetch(&mut self, fetch: &FetchEntry) {
        self.add_bytes(fetch.call.scheduled_us, fetch.deferred_us, fetch.bytes_received);
    }

    pub fn summarize(&self, server_count: usize) -> LinkRate {
        let deferral_bytes = HANDSHAKE_BYTES + server_count as u64 * GATEWAY_KEY_BYTES;
        let find_peak_mbit_s = |count_bytes: &dyn Fn(&Window) -> u64| {
            (8 * self.0.values().map(count_bytes).max().unwrap_or(0)) as f64 / WINDOW_US as f64
        };
        LinkRate {
            deferred_fetch_count: self.0.values().map(|window| window.deferred_count).sum(),
            peak_fetch_mbit_s: find_peak_mbit_s(&|it| {
                it.served_bytes + it.deferred_count * deferral_bytes
            }),
            undeferred_peak_fetch_mbit_s: find_peak_mbit_s(&|it| it.offered_bytes),
        }
    }

    fn add_bytes(&mut self, served_us: i64, deferred_us: Option<i64>, byte_count: u64) {
        let byte_count = HANDSHAKE_BYTES + byte_count;
        self.0.entry(served_us / WINDOW_US).or_default().served_bytes += byte_count;
        let first = self.0.entry(deferred_us.unwrap_or(served_us) / WINDOW_US).or_default();
        first.offered_bytes += byte_count;
        first.deferred_count += u64::from(deferred_us.is_some());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deferred_fetch_counts_its_handshake_at_once_and_its_bytes_later() {
        let mut windows = FetchWindows::default();
        windows.add_bytes(0, None, 98_000);
        windows.add_bytes(15 * WINDOW_US, Some(1), 98_000);
        let expected = LinkRate {
            deferred_fetch_count: 1,
            peak_fetch_mbit_s: 0.08496,
            undeferred_peak_fetch_mbit_s: 0.16,
        };
        assert_eq!(windows.summarize(40), expected);
    }
}
