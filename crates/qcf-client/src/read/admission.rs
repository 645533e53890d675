//! Decides which downloads of one call may use the link, from how the others have ended.
//!
//! Each connection allows for a link of 32 kbit/s by itself. On a link that slow, the connections of
//! one call can make each other miss their timeouts. So few start once the link has shown itself slow,
//! and those that fail are repeated one at a time.

use std::{
    collections::BTreeSet,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use qcf_protocol::{Rejection, ServerIndex};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, sleep},
};

use super::download::Downloaded;
use crate::{
    Core,
    core::{Fault, Operation},
    transport::FirstRelay,
};

/// Further downloads of a call wait for one of these to end.
pub(super) const MAX_CONNECTION_COUNT: usize = 16;
/// A repeated download runs beside this many others at most, so that a flooded mailbox does not hold it up.
const MAX_CONNECTION_COUNT_BESIDE_REPEAT: usize = 2;
/// With less time spent on receiving, the link has made no download miss its timeout.
const MIN_SLOW_TRANSFER_TIME: Duration = Duration::from_secs(2);
/// The first may fail while the link still carries the responses to closed connections.
const MAX_FAILED_REPEAT_COUNT: usize = 2;
/// A connection that receives less than this, about 100 kbit/s, shows a slow link.
const SLOW_BYTES_PER_S: u32 = 12_000;
/// The time for the bytes that an operation does not count: its handshake, and a partial chunk.
const UNCOUNTED_TRANSFER_TIME: Duration = Duration::from_millis(150);
/// On a slow link, a download starts only while fewer than this many are running.
pub(crate) const MAX_SLOW_CONNECTION_COUNT: usize = 2;
/// An older download does not count as running, so that flooded mailboxes starve no other.
pub(super) const MAX_COUNTED_AGE: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Admission {
    connections: Semaphore,
    state: Mutex<State>,
    /// Lets downloads start in the order in which they were admitted.
    start_queue: tokio::sync::Mutex<()>,
    /// Has connected, and awaits the first download.
    first_operation: Mutex<Option<Operation>>,
}

#[derive(Default)]
struct State {
    /// The sum over the downloads that have ended.
    transfer_time: Duration,
    /// When a download last ended with a fresh checkpoint.
    last_fresh_time: Option<Instant>,
    /// Whether the latest download has ended without one, and so have all others since it started.
    is_in_outage: bool,
    /// The servers that have reported a missing quorum since the last fresh checkpoint.
    outage_witnesses: BTreeSet<ServerIndex>,
    failed_repeat_count: usize,
    is_link_slow: bool,
    /// That of the download that has ended last.
    first_relay: Option<FirstRelay>,
    /// Each with its start.
    operations: Vec<(Instant, Weak<Operation>)>,
}

impl State {
    fn has_free_link(&mut self) -> bool {
        self.is_link_slow |= self.has_slow_operation();
        let running = self.operations.iter().filter(|(start, operation)| {
            operation.strong_count() > 0 && start.elapsed() < MAX_COUNTED_AGE
        });
        !self.is_link_slow || running.count() < MAX_SLOW_CONNECTION_COUNT
    }

    fn has_slow_operation(&self) -> bool {
        self.operations.iter().filter_map(|(_, it)| it.upgrade()).any(|it| has_slow_link(&it))
    }
}

impl Admission {
    pub fn new() -> Self {
        Self {
            connections: Semaphore::new(MAX_CONNECTION_COUNT),
            state: Mutex::default(),
            start_queue: Default::default(),
            first_operation: Mutex::default(),
        }
    }

    pub fn set_first_operation(&self, operation: Option<Operation>) {
        *self.first_operation.lock() = operation;
    }

    /// Returns that of [`Self::set_first_operation`] once, and then new ones.
    pub fn take_operation(&self, core: &Core) -> Operation {
        self.first_operation.lock().take().unwrap_or_else(|| core.start_operation())
    }

    /// Returns `None` if the download has had to wait for others, and would only wait for the same
    /// timeout as they did. `is_deferred` says that it has waited for one already.
    pub async fn admit_download(&self, is_deferred: bool) -> Option<SemaphorePermit<'_>> {
        let has_waited = is_deferred || self.connections.available_permits() == 0;
        let permit = self.connections.acquire().await.ok();
        permit.filter(|_| !(has_waited && self.state.lock().is_in_outage))
    }

    /// Returns `None` unless the other downloads can have caused the failure of this one.
    pub async fn admit_repeat(&self) -> Option<SemaphorePermit<'_>> {
        let count = MAX_CONNECTION_COUNT - MAX_CONNECTION_COUNT_BESIDE_REPEAT;
        let permit = self.connections.acquire_many(count as u32).await.ok();
        let state = self.state.lock();
        permit.filter(|_| {
            state.transfer_time >= MIN_SLOW_TRANSFER_TIME
                && state.failed_repeat_count < MAX_FAILED_REPEAT_COUNT
        })
    }

    /// Returns the operation of an admitted download once the link has room for it, or `None` if a
    /// download that it waited for has found an outage and `is_repeat` is false.
    pub async fn start_operation(&self, core: &Core, is_repeat: bool) -> Option<Arc<Operation>> {
        let start = Instant::now();
        let _turn = self.start_queue.lock().await;
        while !self.state.lock().has_free_link() {
            sleep(POLL_INTERVAL).await;
        }
        if !is_repeat && start.elapsed() >= POLL_INTERVAL && self.state.lock().is_in_outage {
            return None;
        }
        let operation = Arc::new(self.take_operation(core));
        self.state.lock().operations.push((Instant::now(), Arc::downgrade(&operation)));
        Some(operation)
    }

    /// Returns whether a download has shown a slow link, or a running one shows it now.
    pub fn is_link_slow(&self) -> bool {
        let state = self.state.lock();
        state.is_link_slow || state.has_slow_operation()
    }

    /// Returns the first relay of the running download, or else of the one that has ended last.
    pub fn get_first_relay(&self) -> Option<FirstRelay> {
        let state = self.state.lock();
        let running = state.operations.iter().find_map(|(_, it)| it.upgrade()?.get_first_relay());
        running.or(state.first_relay)
    }

    /// Returns whether an honest server has reported a missing quorum, so that the link is not why
    /// the downloads get no fresh checkpoint.
    pub fn is_outage_confirmed(&self, core: &Core) -> bool {
        let fault_limit = core.get_network().get_config().roster.get_fault_limit();
        self.state.lock().outage_witnesses.len() > fault_limit
    }

    pub fn has_fresh_checkpoint(&self) -> bool {
        self.state.lock().last_fresh_time.is_some()
    }

    /// Must precede the release of the download's permit.
    pub fn record_download(&self, downloaded: &Downloaded, start: Instant, is_repeat: bool) {
        self.record_checkpoint(downloaded.has_fresh_checkpoint, start);
        let mut state = self.state.lock();
        state.transfer_time += downloaded.transfer_time;
        if state.is_in_outage {
            let faults = downloaded.traffic.faults.iter();
            let reports =
                faults.filter(|(_, it)| matches!(it, Fault::Rejected(Rejection::NoQuorum)));
            state.outage_witnesses.extend(reports.map(|(server, _)| *server));
        }
        state.first_relay = downloaded.first_relay;
        state.is_link_slow |= is_slow(downloaded.transfer_time, downloaded.traffic.bytes_received);
        state.failed_repeat_count += usize::from(is_repeat && downloaded.is_interrupted());
    }

    /// Records the end of a request for a fresh checkpoint that began at `start`.
    pub fn record_checkpoint(&self, is_fresh: bool, start: Instant) {
        let mut state = self.state.lock();
        if is_fresh {
            state.last_fresh_time = Some(Instant::now());
            state.outage_witnesses.clear();
        }
        state.is_in_outage = !is_fresh && state.last_fresh_time <= Some(start);
    }
}

pub(crate) fn has_slow_link(operation: &Operation) -> bool {
    is_slow(operation.get_transfer_time(), operation.get_traffic().bytes_received)
}

fn is_slow(transfer_time: Duration, byte_count: u64) -> bool {
    transfer_time > UNCOUNTED_TRANSFER_TIME + Duration::from_secs(byte_count) / SLOW_BYTES_PER_S
}
