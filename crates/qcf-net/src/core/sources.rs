//! Which server gets the next page of one download.

use std::{collections::BTreeMap, time::Duration};

use qcf_protocol::ServerIndex;
use tokio::time::Instant;

use super::{Operation, RoundTrips, picker::ServerPicker};

/// The pages in flight at a server that has shown a verified head, and at one that has delivered a
/// page.
const INITIAL_CAPACITY: usize = 2;
const FULL_CAPACITY: usize = 8;
/// A download tries further servers until it has this many sources.
const TARGET_SOURCE_COUNT: usize = 8;

/// The servers that have answered in this download. A silent server is never among them, so most
/// pages need no hedging.
pub(super) struct Sources<'a> {
    operation: &'a Operation,
    /// The latency of each source's last page.
    latencies: BTreeMap<ServerIndex, Option<Duration>>,
    /// The calls in flight at each server, source or not.
    loads: BTreeMap<ServerIndex, usize>,
    picker: ServerPicker,
    next_retry: Instant,
}

impl<'a> Sources<'a> {
    pub fn new(operation: &'a Operation) -> Self {
        let picker = ServerPicker::new(operation);
        Self {
            operation,
            latencies: BTreeMap::new(),
            loads: BTreeMap::new(),
            picker,
            next_retry: Instant::now(),
        }
    }

    pub fn add(&mut self, server: ServerIndex) {
        self.picker.skip_server(server);
        self.latencies.entry(server).or_default();
    }

    pub fn remove(&mut self, server: ServerIndex) {
        self.latencies.remove(&server);
    }

    pub fn record_start(&mut self, server: ServerIndex) {
        *self.loads.entry(server).or_default() += 1;
    }

    pub fn record_end(&mut self, server: ServerIndex) {
        self.loads.entry(server).and_modify(|load| *load -= 1);
    }

    pub fn record_delivery(&mut self, server: ServerIndex, latency: Duration) {
        self.latencies.insert(server, Some(latency));
    }

    /// Tries no further server until a jittered delay has passed.
    pub fn back_off(&mut self) {
        if self.next_retry <= Instant::now() {
            self.next_retry = Instant::now() + self.picker.draw_backoff_delay();
        }
    }

    /// Returns when [`Self::choose_for_retry`] may next return a server that it returned before.
    pub fn get_next_retry(&self) -> Instant {
        self.next_retry
    }

    /// Chooses the server for a page that has not been asked for yet. `None` means later.
    pub fn choose_for_new_page(&mut self) -> Option<ServerIndex> {
        if self.latencies.is_empty() {
            return self.choose_for_retry(&[]);
        }
        // While every source is slow, the link may be slow or the sources may be lying.
        let slow_latency = self.operation.get_hedge_delay(RoundTrips(2));
        let is_slow = self.get_best_latency().is_some_and(|best| best > slow_latency);
        let has_capacity = |server: &ServerIndex| {
            self.get_load(*server)
                < if self.latencies[server].is_some() { FULL_CAPACITY } else { INITIAL_CAPACITY }
        };
        match self.choose_source(&[]).filter(has_capacity) {
            Some(source) if is_slow && !self.is_exploring() => self.explore().or(Some(source)),
            Some(source) => Some(source),
            None => self.get_best_latency().and_then(|_| self.explore()),
        }
    }

    /// Chooses the server for a page that failed or is late at the `excluded` servers. `None` means
    /// later.
    pub fn choose_for_retry(&mut self, excluded: &[ServerIndex]) -> Option<ServerIndex> {
        if let Some(source) = self.choose_source(excluded) {
            return Some(source);
        }
        if Instant::now() < self.next_retry {
            return None;
        }
        let server = self.picker.draw(self.operation, |server| !excluded.contains(&server));
        self.next_retry = Instant::now() + self.picker.draw_retry_delay().unwrap_or_default();
        server
    }

    /// Returns the least loaded of the sources that are not much slower than the fastest.
    fn choose_source(&self, excluded: &[ServerIndex]) -> Option<ServerIndex> {
        let limit = self
            .get_best_latency()
            .map(|best| 2 * best + self.operation.estimate_server_round_trip());
        let candidates = self
            .latencies
            .iter()
            .filter(|(server, latency)| !excluded.contains(server) && **latency <= limit);
        // A source that has delivered is preferred to one that has only shown a head.
        let get_rank = |server, latency: &Option<Duration>| {
            self.get_load(server)
                + if latency.is_some() { 0 } else { FULL_CAPACITY - INITIAL_CAPACITY }
        };
        candidates
            .min_by_key(|(server, latency)| get_rank(**server, latency))
            .map(|(server, _)| *server)
    }

    /// Returns a server that has not been tried. If it is silent, that costs one late page and no
    /// bytes.
    fn explore(&mut self) -> Option<ServerIndex> {
        let busy_count = self
            .loads
            .iter()
            .filter(|(server, load)| **load > 0 && !self.latencies.contains_key(server));
        if self.latencies.len() + busy_count.count() >= TARGET_SOURCE_COUNT {
            return None;
        }
        self.picker.draw_untried(|server| {
            !self.loads.contains_key(&server) && !self.latencies.contains_key(&server)
        })
    }

    fn is_exploring(&self) -> bool {
        self.loads.iter().any(|(server, load)| *load > 0 && !self.latencies.contains_key(server))
    }

    fn get_best_latency(&self) -> Option<Duration> {
        self.latencies.values().flatten().min().copied()
    }

    fn get_load(&self, server: ServerIndex) -> usize {
        self.loads.get(&server).copied().unwrap_or_default()
    }
}
