//! The decisions of one fetch, without I/O, keys or a clock: when to ask for the next range, and
//! when a stream is too slow.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use qcf_protocol::{
    Network, ServerIndex, VerifiedHead, VerifyError,
    read::{CHUNK_RECORD_COUNT, RangeRequest},
};

use super::{
    assembler::Assembler,
    plan::{FetchEvent, FetchPlan, Fetched},
    verifier::{StreamItem, StreamVerifier, Verified},
};
use crate::core::{MailboxHeads, RoundTrips};

/// A server sends its ranges without a pause. A stream is late once the link has been idle for this
/// long since its last chunk.
const STALL_DELAY: RoundTrips = RoundTrips(3);
/// A stream is also late once the link has been idle for this long since its first chunk. That
/// allows for the slow start of a new connection between the relay and the server.
const TRICKLE_DELAY: RoundTrips = RoundTrips(7);
/// After this many late streams, congestion is likelier than faulty servers, and both delays double.
const EARLY_REPLACEMENT_COUNT: usize = 4;
/// The next range is requested once the expected records would take no longer than this, at the
/// recent rate. A request takes about half of it, so the link stays busy.
const REQUEST_LEAD: RoundTrips = RoundTrips(6);
/// A block holds the nonce 2.5 to 4 round trips after the server sent its first chunk.
const FRESH_DELAY: RoundTrips = RoundTrips(5);
/// The fresh checkpoint may have waited behind the stream's records.
const FRESH_DELAY_AFTER_RECORDS: RoundTrips = RoundTrips(1);

/// Numbers the streams of a session in the order of their requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(u64);

/// The time, with the estimates that scale each delay.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    pub elapsed_time: Duration,
    /// The part of `elapsed_time` in which the link carried nothing. A slow link does not add to it,
    /// and a slow server does.
    pub idle_time: Duration,
    pub round_trip: Duration,
    /// What the measured link adds to a delay.
    pub link_margin: Duration,
}

/// What the session asks of its caller.
pub enum Action {
    Report(FetchEvent),
    /// Get the range from some server, and pass its stream to [`ReadSession::add_stream`].
    Request(StreamId, RangeCall),
    /// Cancel the request or the stream.
    Close(StreamId),
    /// Use another relay: streams of more servers than may be faulty have failed through this one,
    /// which may be steering the fetch to a server of its choice.
    ExcludeRelay,
}

pub struct RangeCall {
    pub head: VerifiedHead,
    pub range: RangeRequest,
    /// A server that has completed a stream of this fetch, and has no other.
    pub preferred_server: Option<ServerIndex>,
    /// The servers that have, or have had, a stream of this fetch.
    pub used_servers: BTreeSet<ServerIndex>,
}

/// A stream whose first records have verified, or that owes none.
pub struct StreamOpening {
    pub server: ServerIndex,
    pub verifier: StreamVerifier,
    /// The verified position for [`FetchPlan::start_time_ms`].
    pub start: Option<u64>,
    pub outputs: Vec<Verified>,
}

pub struct ReadSession {
    assembler: Assembler,
    requests: BTreeMap<StreamId, RangeRequest>,
    streams: BTreeMap<StreamId, Stream>,
    last_id: StreamId,
    closed_ids: Vec<StreamId>,
    has_opened_mailbox: bool,
    idle_servers: Vec<ServerIndex>,
    used_servers: BTreeSet<ServerIndex>,
    /// The elapsed time at each useful chunk within the last [`REQUEST_LEAD`].
    chunk_times: VecDeque<Duration>,
    late_count: usize,
    /// The servers whose streams have failed or been late through the current relay.
    failed_servers: BTreeSet<ServerIndex>,
    fault_limit: usize,
}

struct Stream {
    server: ServerIndex,
    verifier: StreamVerifier,
    first_chunk: Clock,
    last_chunk: Clock,
    /// The latest request when this stream opened, and what it owed then.
    last_id_at_opening: StreamId,
    owed_count_at_opening: u64,
    /// A late stream's ranges are requested again. It stays open until that request is answered.
    is_late: bool,
}

impl StreamId {
    /// The stream that starts the fetch, and that carries its nonce.
    pub const MAILBOX: Self = Self(0);
}

impl Clock {
    fn get_delay(&self, round_trips: RoundTrips) -> Duration {
        round_trips.0 * self.round_trip + self.link_margin
    }
}

impl ReadSession {
    /// The caller opens [`StreamId::MAILBOX`] at once.
    pub fn new(plan: FetchPlan, network: &Network) -> Self {
        Self {
            assembler: Assembler::new(plan, *network.get_schedule()),
            requests: BTreeMap::new(),
            streams: BTreeMap::new(),
            last_id: StreamId::MAILBOX,
            closed_ids: Vec::new(),
            has_opened_mailbox: false,
            idle_servers: Vec::new(),
            used_servers: BTreeSet::new(),
            chunk_times: VecDeque::new(),
            late_count: 0,
            failed_servers: BTreeSet::new(),
            fault_limit: network.get_config().roster.get_fault_limit(),
        }
    }

    /// Call it after every input, until it returns `None`.
    pub fn take_action(&mut self, clock: Clock) -> Option<Action> {
        if self.failed_servers.len() > self.fault_limit {
            self.failed_servers.clear();
            return Some(Action::ExcludeRelay);
        }
        (self.assembler.take_event().map(Action::Report))
            .or_else(|| self.closed_ids.pop().map(Action::Close))
            .or_else(|| self.request_range(clock))
    }

    pub fn add_stream(&mut self, id: StreamId, opening: StreamOpening, clock: Clock) {
        let StreamOpening { server, verifier, start, outputs } = opening;
        if let Some(request) = self.requests.remove(&id) {
            let overlaps = |range: &RangeRequest| {
                range.log == request.log && range.start < request.end && request.start < range.end
            };
            let replaced = self.streams.extract_if(.., |_, stream| {
                stream.is_late && stream.verifier.list_owed_ranges().any(overlaps)
            });
            self.closed_ids.extend(replaced.map(|(id, _)| id));
        }
        self.has_opened_mailbox |= id == StreamId::MAILBOX;
        self.used_servers.insert(server);
        let stream = Stream {
            server,
            first_chunk: clock,
            last_chunk: clock,
            last_id_at_opening: self.last_id,
            owed_count_at_opening: verifier.count_owed_records(),
            is_late: false,
            verifier,
        };
        self.streams.insert(id, stream);
        if let Some(start) = start {
            self.assembler.set_start(start);
        }
        self.add_outputs(id, outputs, clock);
    }

    /// After an error, call [`Self::close_stream`].
    pub fn add_item(
        &mut self,
        id: StreamId,
        item: StreamItem,
        clock: Clock,
    ) -> Result<(), VerifyError> {
        let Some(stream) = self.streams.get_mut(&id) else { return Ok(()) };
        if !stream.verifier.owes_records() {
            // The wait for the block was no trickle.
            stream.first_chunk = clock;
        }
        stream.last_chunk = clock;
        let output = stream.verifier.verify_item(item)?;
        self.add_outputs(id, output, clock);
        Ok(())
    }

    /// Adds heads that came outside a stream.
    pub fn add_heads(&mut self, heads: MailboxHeads) {
        self.assembler.add_heads(heads);
        self.close_unneeded_streams();
    }

    /// What the stream still owed is requested from another server.
    pub fn close_stream(&mut self, id: StreamId) {
        self.failed_servers.extend(self.streams.remove(&id).map(|stream| stream.server));
        self.closed_ids.push(id);
    }

    /// Returns the time after which [`Self::handle_timeout`] or [`Self::needs_fresh_checkpoint`] may
    /// have a new result.
    pub fn get_timeout(&self, clock: Clock) -> Option<Duration> {
        let timeouts =
            self.streams.values().filter_map(|stream| stream.get_time_left(clock, self.late_count));
        timeouts.chain(self.get_fresh_time_left(clock).filter(|time| !time.is_zero())).min()
    }

    /// Call it only when no chunk is waiting to be added.
    pub fn handle_timeout(&mut self, clock: Clock) {
        for stream in self.streams.values_mut() {
            if stream.get_time_left(clock, self.late_count) == Some(Duration::ZERO) {
                stream.is_late = true;
                self.late_count += 1;
                self.failed_servers.insert(stream.server);
            }
        }
    }

    /// Returns whether other servers should be asked for a fresh checkpoint.
    pub fn needs_fresh_checkpoint(&self, clock: Clock) -> bool {
        self.get_fresh_time_left(clock) == Some(Duration::ZERO)
    }

    pub fn has_fresh_checkpoint(&self) -> bool {
        self.assembler.has_fresh_checkpoint()
    }

    pub fn has_missing_records(&self) -> bool {
        self.assembler.has_missing_records()
    }

    /// Returns `None` if no server has shown a checkpoint.
    pub fn finish(self) -> Option<Fetched> {
        self.assembler.finish()
    }

    fn add_outputs(
        &mut self,
        id: StreamId,
        outputs: impl IntoIterator<Item = Verified>,
        clock: Clock,
    ) {
        for output in outputs {
            match output {
                Verified::Heads(heads) => self.assembler.add_heads(heads),
                Verified::Page(page) => {
                    let is_useful = self.assembler.add_page(page);
                    self.chunk_times.extend(is_useful.then_some(clock.elapsed_time));
                    self.mark_overtaken_streams(id);
                }
            }
        }
        self.close_unneeded_streams();
    }

    /// While other streams keep the link busy, a stalled one has no idle time. It is late once a
    /// stream that was requested after it opened, and that owed as much, has ended.
    fn mark_overtaken_streams(&mut self, id: StreamId) {
        let Stream { verifier, owed_count_at_opening, .. } = &self.streams[&id];
        if verifier.owes_records() {
            return;
        }
        let delivered_count = *owed_count_at_opening;
        for other in self.streams.values_mut().filter(|other| other.verifier.owes_records()) {
            other.is_late |=
                other.last_id_at_opening < id && other.owed_count_at_opening <= delivered_count;
        }
    }

    fn close_unneeded_streams(&mut self) {
        let assembler = &self.assembler;
        let requests = self.requests.extract_if(.., |_, range| !assembler.is_missing_any(range));
        self.closed_ids.extend(requests.map(|(id, _)| id));
        let is_needed = |verifier: &StreamVerifier| match verifier.owes_records() {
            true => verifier.list_owed_ranges().any(|range| assembler.is_missing_any(range)),
            false => verifier.owes_fresh_checkpoint() && !assembler.has_fresh_checkpoint(),
        };
        for (id, stream) in self.streams.extract_if(.., |_, stream| !is_needed(&stream.verifier)) {
            self.closed_ids.push(id);
            if !stream.is_late && !stream.verifier.owes_records() {
                self.idle_servers.push(stream.server);
            }
        }
    }

    fn request_range(&mut self, clock: Clock) -> Option<Action> {
        let lead_start = clock.elapsed_time.saturating_sub(clock.get_delay(REQUEST_LEAD));
        self.chunk_times.drain(..self.chunk_times.partition_point(|time| *time < lead_start));
        let streams = self.streams.values().filter(|stream| !stream.is_late);
        let owed = streams.flat_map(|stream| stream.verifier.list_owed_ranges());
        let expected: Vec<_> = owed.chain(self.requests.values()).copied().collect();
        let expected_count: u64 = expected.iter().map(|range| range.end - range.start).sum();
        if expected_count > self.chunk_times.len() as u64 * CHUNK_RECORD_COUNT {
            return None;
        }
        let (head, range) = self.assembler.find_missing_range(&expected)?;
        self.last_id.0 += 1;
        self.requests.insert(self.last_id, range);
        let (preferred_server, used_servers) = (self.idle_servers.pop(), self.used_servers.clone());
        Some(Action::Request(
            self.last_id,
            RangeCall { head: head.clone(), range, preferred_server, used_servers },
        ))
    }

    /// Returns `None` while no fresh checkpoint is due.
    fn get_fresh_time_left(&self, clock: Clock) -> Option<Duration> {
        if !self.has_opened_mailbox || self.has_fresh_checkpoint() {
            return None;
        }
        let Some(stream) = self.streams.get(&StreamId::MAILBOX).filter(|stream| !stream.is_late)
        else {
            return Some(Duration::ZERO);
        };
        let due_time = Duration::max(
            stream.first_chunk.elapsed_time + clock.get_delay(FRESH_DELAY),
            stream.last_chunk.elapsed_time + clock.get_delay(FRESH_DELAY_AFTER_RECORDS),
        );
        (!stream.verifier.owes_records()).then(|| due_time.saturating_sub(clock.elapsed_time))
    }
}

impl Stream {
    /// Returns the idle time after which this stream is late, unless it is or owes no records.
    fn get_time_left(&self, clock: Clock, late_count: usize) -> Option<Duration> {
        let factor = if late_count < EARLY_REPLACEMENT_COUNT { 1 } else { 2 };
        let deadline = Duration::min(
            self.last_chunk.idle_time + factor * clock.get_delay(STALL_DELAY),
            self.first_chunk.idle_time + factor * clock.get_delay(TRICKLE_DELAY),
        );
        (self.verifier.owes_records() && !self.is_late)
            .then(|| deadline.saturating_sub(clock.idle_time))
    }
}
