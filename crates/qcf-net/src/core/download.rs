//! Downloads pages from several servers at once, and returns them verified and in order.
//!
//! A late page may mean a slow server or a slow link, and only the first justifies a second
//! request. So a page is requested again when another server has delivered a page that was
//! requested no earlier. While nothing arrives at all, a single page is requested again, at growing
//! intervals.

use std::{collections::VecDeque, ops::Range, time::Duration};

use futures::{
    FutureExt, StreamExt,
    future::{AbortHandle, Aborted, BoxFuture, abortable},
    stream::FuturesUnordered,
};
use qcf_protocol::{
    Request, Response, ServerIndex, VerifiedHead, VerifiedPage, constants::PAGE_RECORD_COUNT,
    mailbox::split_into_pages,
};
use tokio::time::{Instant, sleep_until};

use super::{
    Fault, Operation, RoundTrips, Stopwatch, TimeoutError,
    hedge::{READ_DELAY, SILENCE_TIMEOUT},
    sources::Sources,
};

/// The pages in flight: 0.7 MB at first and 2.7 MB at most, which is 215 Mbit/s at a 100 ms round
/// trip.
const INITIAL_WINDOW: usize = 8;
const MIN_WINDOW: usize = 2;
const MAX_WINDOW: usize = 32;
/// The window shrinks while pages take longer than this: they are queueing on the link.
const TARGET_LATENCY: RoundTrips = RoundTrips(10);
/// Until a page has verified, one page in this many is requested, but one at least. A forged
/// page costs its bytes before it can be checked.
const UNPROVEN_PAGE_DIVISOR: u64 = 10;
/// Bounds the pages that wait in memory for an earlier one.
const MAX_SLOT_COUNT: usize = 128;
/// Extends the stall delay for each page in flight: the time of a page at 67 Mbit/s.
const PAGE_TRANSFER_TIME: Duration = Duration::from_millis(10);
/// Later probes are 2 stall delays apart, which passes over 13 servers within the timeout.
const EARLY_PROBE_COUNT: u32 = 4;

pub(super) struct Download<'a> {
    operation: &'a Operation,
    sources: Sources<'a>,
    /// The ranges that have no slot yet.
    queue: VecDeque<(VerifiedHead, Range<u64>)>,
    /// The pages that are in flight or wait for an earlier one, by ascending id.
    slots: VecDeque<Slot>,
    next_slot_id: usize,
    calls: FuturesUnordered<BoxFuture<'a, Completion>>,
    window: usize,
    last_progress: Stopwatch,
    /// The lowest latency of a page so far. It measures the link, and no slow server can raise it.
    best_latency: Option<Duration>,
    /// Stands in for `best_latency` until the first page arrives.
    expected_latency: Duration,
    /// The second requests since the last delivery that had no evidence of a slow server.
    probe_count: u32,
    /// The probes among them that went through the current relay.
    relay_probe_count: usize,
}

struct Slot {
    id: usize,
    head: VerifiedHead,
    positions: Range<u64>,
    attempts: Vec<Attempt>,
    page: Option<VerifiedPage>,
}

struct Attempt {
    server: ServerIndex,
    start: Instant,
    /// When this attempt counts as late, once there is evidence to tell.
    deadline: Option<Instant>,
    is_late: bool,
    abort_handle: AbortHandle,
}

struct Completion {
    slot_id: usize,
    server: ServerIndex,
    start: Instant,
    result: Result<Result<VerifiedPage, Fault>, Aborted>,
}

impl Drop for Attempt {
    fn drop(&mut self) {
        self.abort_handle.abort();
    }
}

impl Slot {
    fn needs_attempt(&self) -> bool {
        self.page.is_none() && self.attempts.iter().all(|attempt| attempt.is_late)
    }
}

impl<'a> Download<'a> {
    pub fn new(operation: &'a Operation) -> Self {
        Self {
            operation,
            sources: Sources::new(operation),
            queue: VecDeque::new(),
            slots: VecDeque::new(),
            next_slot_id: 0,
            calls: FuturesUnordered::new(),
            window: INITIAL_WINDOW,
            last_progress: operation.start_stopwatch(),
            best_latency: None,
            expected_latency: Duration::ZERO,
            probe_count: 0,
            relay_probe_count: 0,
        }
    }

    /// Names a server that has just given a verified answer.
    pub fn add_source(&mut self, server: ServerIndex) {
        self.sources.add(server);
    }

    /// Passes on the latency of the first answer, so that congestion is not taken for a stall.
    pub fn expect_latency(&mut self, latency: Duration) {
        self.expected_latency = latency.min(self.get_target_latency());
    }

    /// Adds `positions`, which end at or before the length of `head`.
    pub fn enqueue(&mut self, head: &VerifiedHead, positions: Range<u64>) {
        if self.is_idle() {
            self.last_progress = self.operation.start_stopwatch();
        }
        if !positions.is_empty() {
            self.queue.push_back((head.clone(), positions));
        }
    }

    /// Gives up the pages of the periods before `period` that have not been returned, and returns
    /// their number of records.
    pub fn cancel_periods_before(&mut self, period: u32) -> u64 {
        let mut cancelled_count = 0;
        let mut is_retained = |head: &VerifiedHead, positions: &Range<u64>| {
            let is_retained = head.get_log().period >= period;
            cancelled_count += if is_retained { 0 } else { positions.end - positions.start };
            is_retained
        };
        self.queue.retain(|(head, positions)| is_retained(head, positions));
        self.slots.retain(|slot| is_retained(&slot.head, &slot.positions));
        if cancelled_count > 0 {
            self.record_progress();
        }
        cancelled_count
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.slots.is_empty()
    }

    /// Returns the next page in the order of [`Self::enqueue`]. Cancelling it loses nothing.
    pub async fn wait_for_page(&mut self) -> Result<VerifiedPage, TimeoutError> {
        loop {
            if let Some(page) = self.slots.front_mut().and_then(|slot| slot.page.take()) {
                self.slots.pop_front();
                return Ok(page);
            }
            self.mark_late_attempts();
            self.start_attempts();
            let wake_time = self.get_wake_time().min(self.get_timeout_time());
            tokio::select! {
                biased;
                Some(completion) = self.calls.next() => self.handle_completion(completion),
                () = sleep_until(wake_time) => {
                    if self.get_timeout_time() <= Instant::now() {
                        return Err(self.operation.describe_timeout("a page"));
                    }
                }
            }
        }
    }

    fn mark_late_attempts(&mut self) {
        let now = Instant::now();
        let mut needs_probe = now >= self.get_stall_time();
        if needs_probe {
            self.probe_count += 1;
            if self.is_relay_saturated() {
                self.operation.get_context().exclude_relay();
                self.relay_probe_count = 0;
            } else {
                self.relay_probe_count += 1;
            }
        }
        for attempt in self
            .slots
            .iter_mut()
            .flat_map(|slot| &mut slot.attempts)
            .filter(|attempt| !attempt.is_late)
        {
            if std::mem::take(&mut needs_probe)
                || attempt.deadline.is_some_and(|deadline| deadline <= now)
            {
                attempt.is_late = true;
                self.sources.remove(attempt.server);
            }
        }
    }

    fn start_attempts(&mut self) {
        for index in 0..self.slots.len() {
            if self.slots[index].needs_attempt() {
                let asked: Vec<_> =
                    self.slots[index].attempts.iter().map(|attempt| attempt.server).collect();
                if let Some(server) = self.sources.choose_for_retry(&asked) {
                    self.start_attempt(index, server);
                }
            }
        }
        let window = self.get_window();
        while self.count_missing_pages() < window && self.slots.len() < MAX_SLOT_COUNT {
            let Some((head, range)) = self.queue.front_mut() else { break };
            let Some(positions) = split_into_pages(range.clone()).next() else { break };
            let Some(server) = self.sources.choose_for_new_page() else { break };
            range.start = positions.end;
            self.next_slot_id += 1;
            self.slots.push_back(Slot {
                id: self.next_slot_id,
                head: head.clone(),
                positions,
                attempts: Vec::new(),
                page: None,
            });
            if range.is_empty() {
                self.queue.pop_front();
            }
            self.start_attempt(self.slots.len() - 1, server);
        }
    }

    fn start_attempt(&mut self, slot_index: usize, server: ServerIndex) {
        let slot = &mut self.slots[slot_index];
        let (slot_id, start) = (slot.id, Instant::now());
        let (call, abort_handle) = abortable(request_page(
            self.operation,
            server,
            slot.head.clone(),
            slot.positions.clone(),
        ));
        slot.attempts.push(Attempt { server, start, deadline: None, is_late: false, abort_handle });
        self.sources.record_start(server);
        self.calls
            .push(call.map(move |result| Completion { slot_id, server, start, result }).boxed());
    }

    fn handle_completion(&mut self, Completion { slot_id, server, start, result }: Completion) {
        self.sources.record_end(server);
        let slot = self.slots.iter_mut().find(|slot| slot.id == slot_id);
        let (Some(slot), Ok(result)) = (slot, result) else { return };
        match result {
            Ok(page) => {
                slot.page = Some(page);
                slot.attempts.clear();
                self.record_delivery(server, start);
            }
            Err(fault) => {
                slot.attempts.retain(|attempt| attempt.server != server);
                self.sources.remove(server);
                if fault.is_relay_overload() {
                    self.sources.back_off();
                }
                self.operation.record_fault(server, fault);
            }
        }
    }

    fn record_delivery(&mut self, server: ServerIndex, start: Instant) {
        let (now, round_trip) = (Instant::now(), self.operation.estimate_server_round_trip());
        let latency = now - start;
        self.sources.record_delivery(server, latency);
        self.record_progress();
        self.best_latency = Some(self.best_latency.map_or(latency, |best| best.min(latency)));
        let next_page_time = now + self.get_page_interval().max(2 * round_trip);
        self.window = match latency > self.get_target_latency() {
            true => (self.window - 1).max(MIN_WINDOW),
            false => (self.window + 1).min(MAX_WINDOW),
        };
        for attempt in self.slots.iter_mut().flat_map(|slot| &mut slot.attempts) {
            if attempt.server == server {
                // This server's pages are arriving one after another.
                attempt.deadline = attempt.deadline.map(|deadline| deadline.max(next_page_time));
            } else if attempt.start <= start + round_trip / 2 {
                attempt.deadline = Some(attempt.start + 2 * latency + 2 * round_trip);
            }
        }
    }

    fn record_progress(&mut self) {
        self.last_progress = self.operation.start_stopwatch();
        (self.probe_count, self.relay_probe_count) = (0, 0);
    }

    fn get_window(&self) -> usize {
        // A silent server wastes no bytes, so after a stall several servers are tried at once.
        if self.best_latency.is_some() || self.probe_count > 0 {
            return self.window;
        }
        let queued_count: u64 = self.queue.iter().map(|(_, range)| range.end - range.start).sum();
        let page_count = self.slots.len() as u64 + queued_count.div_ceil(PAGE_RECORD_COUNT);
        self.window.min((page_count / UNPROVEN_PAGE_DIVISOR).max(1) as usize)
    }

    fn get_target_latency(&self) -> Duration {
        self.operation.get_delay(TARGET_LATENCY)
    }

    fn get_timeout_time(&self) -> Instant {
        self.operation.get_expiry(self.last_progress, self.operation.get_timeout())
    }

    fn get_stall_time(&self) -> Instant {
        let delay = self.operation.get_hedge_delay(READ_DELAY)
            + PAGE_TRANSFER_TIME * self.count_missing_pages() as u32;
        // After the first probes, the latency of earlier pages no longer explains the silence.
        let early_count = (self.probe_count + 1).min(EARLY_PROBE_COUNT);
        let late_count = self.probe_count + 1 - early_count;
        let mut duration =
            delay.max(self.get_page_interval()) * early_count + 2 * delay * late_count;
        if self.is_relay_saturated() {
            duration = duration.max(self.operation.get_hedge_delay(SILENCE_TIMEOUT));
        }
        self.operation.get_expiry(self.last_progress, duration)
    }

    /// Returns whether more than f servers have been silent through the current relay, while another
    /// relay exists.
    fn is_relay_saturated(&self) -> bool {
        self.relay_probe_count >= self.operation.get_fault_limit()
            && self.operation.get_context().get_relay_generation().is_some()
    }

    /// Returns the longest gap between two pages that the link explains, with two duplicates in it.
    fn get_page_interval(&self) -> Duration {
        let latency = self.best_latency.unwrap_or(self.expected_latency);
        3 * latency.saturating_sub(self.operation.get_excess()) + self.operation.get_link_margin()
    }

    fn get_wake_time(&self) -> Instant {
        let attempts =
            self.slots.iter().flat_map(|slot| &slot.attempts).filter(|attempt| !attempt.is_late);
        let retry_time = Some(self.sources.get_next_retry()).filter(|time| *time > Instant::now());
        attempts
            .filter_map(|attempt| attempt.deadline)
            .chain(retry_time)
            .fold(self.get_stall_time(), Instant::min)
    }

    fn count_missing_pages(&self) -> usize {
        self.slots.iter().filter(|slot| slot.page.is_none()).count()
    }
}

async fn request_page(
    operation: &Operation,
    server: ServerIndex,
    head: VerifiedHead,
    positions: Range<u64>,
) -> Result<VerifiedPage, Fault> {
    match operation
        .call(server, &Request::Page(head.create_page_request(positions.clone())))
        .await?
    {
        Response::Page(page) => Ok(head.verify_page(positions, page)?),
        _ => Err(Fault::UNEXPECTED_RESPONSE),
    }
}
