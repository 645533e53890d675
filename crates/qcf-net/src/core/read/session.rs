//! The decisions of one fetch, without I/O, keys or a clock: which server is asked for what and when,
//! which call is canceled, and when the fetch ends.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use qcf_protocol::{
    Schedule, ServerIndex,
    read::{CHUNK_RECORD_COUNT, MAX_STREAM_RECORD_COUNT, RangeRequest},
};
use rand::rngs::StdRng;
use tokio::time::Instant;

use super::{
    assembler::Assembler,
    deadlines::{DeadlineEvent, Deadlines},
    opener::StreamOpening,
    plan::{FetchEvent, FetchPlan, Fetched},
    requests::{Call, CallId, Purpose, Requests},
    stream::Stream,
    verifier::{StreamItem, Verified},
};
use crate::core::{Conditions, Fault, RoundTrips, Stopwatch};

/// After this many late streams, congestion is likelier than faulty servers, and the limits on idle
/// time double.
const EARLY_REPLACEMENT_COUNT: usize = 4;
/// The next range is requested once the expected records would take no longer than this, at the
/// recent rate. A request takes about half of it, so the link stays busy.
const REQUEST_LEAD: RoundTrips = RoundTrips(6);
/// A slow link adds the records of this many link margins, of two round trips each, and one stream at
/// most. While TCP recovers lost packets, the verified records are that far behind those on the link.
const RECOVERY_MARGIN_COUNT: u32 = 4;
/// The streams of a request for a fresh checkpoint run side by side, unless one owes more records than
/// this, as after an old first checkpoint. The others would then fill the link with copies of them.
const MAX_DUPLICATE_RECORD_COUNT: u64 = 2 * CHUNK_RECORD_COUNT;

/// What the session asks of its caller.
#[derive(Debug)]
pub enum Action {
    Report(FetchEvent),
    /// Call the server, and pass each item to [`ReadSession::add_item`].
    Start(CallId, ServerIndex, Call),
    Cancel(CallId),
    RecordFault(ServerIndex, Fault),
    RecordCongestion,
    /// Use another relay: more servers than may be faulty have failed through this one, which may be
    /// steering the fetch to a server of its choice.
    ExcludeRelay,
    /// Call [`ReadSession::finish`].
    Finish {
        expired_timeout: Option<Duration>,
    },
}

pub struct ReadSession {
    assembler: Assembler,
    requests: Requests,
    streams: BTreeMap<CallId, Stream>,
    deadlines: Deadlines,
    budget_end: Instant,
    actions: VecDeque<Action>,
    has_opened_mailbox: bool,
    /// The time of each useful chunk within the last [`REQUEST_LEAD`].
    chunk_times: VecDeque<Instant>,
    late_count: usize,
    /// The servers whose records have failed or been late through the current relay.
    failed_servers: BTreeSet<ServerIndex>,
}

impl ReadSession {
    /// Timeouts run from `start`. `rng` chooses the servers and the delays.
    pub fn new(
        plan: FetchPlan,
        schedule: Schedule,
        start: Stopwatch,
        budget_end: Instant,
        rng: StdRng,
    ) -> Self {
        Self {
            assembler: Assembler::new(plan, schedule),
            requests: Requests::new(rng),
            streams: BTreeMap::new(),
            deadlines: Deadlines::new(start),
            budget_end,
            actions: VecDeque::new(),
            has_opened_mailbox: false,
            chunk_times: VecDeque::new(),
            late_count: 0,
            failed_servers: BTreeSet::new(),
        }
    }

    /// Call it at the start and after every input, until it returns `None`.
    pub fn take_action(&mut self, conditions: &Conditions) -> Option<Action> {
        if conditions.has_seen_outage {
            self.deadlines.record_outage(conditions);
        }
        if let Some(event) = self.assembler.take_event() {
            self.deadlines.record_progress(conditions);
            return Some(Action::Report(event));
        }
        if let Some(action) = self.actions.pop_front() {
            return Some(action);
        }
        let is_complete =
            self.assembler.has_fresh_checkpoint() && !self.assembler.has_missing_records();
        if is_complete || self.budget_end <= conditions.now {
            return Some(Action::Finish { expired_timeout: None });
        }
        if self.failed_servers.len() > conditions.fault_limit {
            self.failed_servers.clear();
            return Some(Action::ExcludeRelay);
        }
        // A request's calls start before the next one is added, so that the two get different servers.
        loop {
            if let Some(action) = self.requests.take_action(|| self.assembler.get_origin()) {
                return Some(action);
            }
            let purpose = self.find_due_range(conditions).or_else(|| self.find_due_checkpoint())?;
            self.requests.add_request(purpose, conditions);
        }
    }

    pub fn add_item(
        &mut self,
        id: CallId,
        item: Result<StreamItem, Fault>,
        conditions: &Conditions,
    ) {
        let server = self.streams.get(&id).map(|stream| stream.server);
        let Some(server) = server.or_else(|| self.requests.get_server(id)) else {
            return;
        };
        if !self.assembler.has_missing_records() {
            self.deadlines.record_progress(conditions);
        }
        if let Err(fault) = item.and_then(|item| self.verify_item(id, item, conditions)) {
            let stream = self.streams.remove(&id).filter(|stream| stream.verifier.owes_records());
            self.failed_servers.extend(stream.map(|stream| stream.server));
            self.requests.finish_attempt(id, Some(&fault), conditions);
            self.actions.extend([Action::Cancel(id), Action::RecordFault(server, fault)]);
        }
        self.cancel_unneeded_calls(conditions);
    }

    /// Returns when to call [`Self::handle_timeout`].
    pub fn get_wake_time(&self, conditions: &Conditions) -> Instant {
        let deadline =
            self.deadlines.get_wake_time(&self.assembler, conditions).min(self.budget_end);
        let factor = self.get_idle_factor();
        let stream_deadlines =
            self.streams.values().filter_map(|it| it.get_deadline(factor, conditions));
        // A deadline may have passed before it applied, and a late timer would count as congestion.
        let deadline = stream_deadlines.fold(deadline, Instant::min).max(conditions.now);
        self.requests.get_wake_time(conditions).map_or(deadline, |time| time.min(deadline))
    }

    /// Call it only when no item is waiting to be added.
    pub fn handle_timeout(&mut self, conditions: &Conditions) {
        let factor = self.get_idle_factor();
        for stream in self.streams.values_mut() {
            if stream.get_deadline(factor, conditions).is_some_and(|time| time <= conditions.now) {
                stream.is_late = true;
                // Without a quorum, no server has a fresh checkpoint.
                if stream.verifier.owes_records() {
                    self.late_count += 1;
                    self.failed_servers.insert(stream.server);
                }
            }
        }
        self.requests.handle_timeout(conditions);
        match self.deadlines.handle_timeout(&self.assembler, self.has_opened_mailbox, conditions) {
            Some(DeadlineEvent::Approached) => {
                self.requests.add_request(Purpose::LatestHeads, conditions)
            }
            Some(DeadlineEvent::Expired(timeout)) => {
                self.actions.push_back(Action::Finish { expired_timeout: Some(timeout) })
            }
            None => {}
        }
    }

    /// Returns `None` if no server has shown a checkpoint.
    pub fn finish(self) -> Option<Fetched> {
        self.assembler.finish()
    }

    fn get_idle_factor(&self) -> u32 {
        if self.late_count < EARLY_REPLACEMENT_COUNT { 1 } else { 2 }
    }

    fn verify_item(
        &mut self,
        id: CallId,
        item: StreamItem,
        conditions: &Conditions,
    ) -> Result<(), Fault> {
        if let Some(stream) = self.streams.get_mut(&id) {
            let output = stream.add_item(item, conditions)?;
            self.add_outputs(id, output, conditions);
            return Ok(());
        }
        match (self.requests.find_attempt(id), item) {
            (Some((Purpose::LatestHeads, _)), StreamItem::Heads { heads, .. }) => {
                self.assembler.add_heads(heads);
                self.cancel_call(id, conditions);
            }
            (Some((purpose, attempt)), item) => {
                let Some(opening) = attempt.opener.add_item(item)? else { return Ok(()) };
                let (server, owed_count) = (attempt.server, opening.verifier.count_owed_records());
                let is_for_records = !matches!(purpose, Purpose::FreshCheckpoint);
                self.add_stream(id, server, opening, conditions);
                if is_for_records
                    || (owed_count > MAX_DUPLICATE_RECORD_COUNT
                        && self.owes_missing_records(&self.streams[&id]))
                {
                    self.finish_request(id, conditions);
                }
            }
            (None, _) => {}
        }
        Ok(())
    }

    fn add_stream(
        &mut self,
        id: CallId,
        server: ServerIndex,
        StreamOpening { verifier, start, outputs }: StreamOpening,
        conditions: &Conditions,
    ) {
        let stream = Stream::new(server, verifier, self.requests.get_last_id(), conditions);
        self.streams.insert(id, stream);
        if let Some(start) = start {
            self.assembler.set_start(start);
        }
        self.add_outputs(id, outputs, conditions);
    }

    /// Ends the request that stream `id` has answered, and the late streams that it replaces.
    fn finish_request(&mut self, id: CallId, conditions: &Conditions) {
        let Some((purpose, call_ids)) = self.requests.finish_request(id) else { return };
        self.cancel_attempts(call_ids);
        match purpose {
            Purpose::FirstStream => {
                self.has_opened_mailbox = true;
                self.deadlines.record_first_stream(conditions);
            }
            Purpose::Range(_, request) => {
                let overlaps = |range: &RangeRequest| {
                    range.log == request.log
                        && range.start < request.end
                        && request.start < range.end
                };
                let is_replaced = |_, stream: &Stream| {
                    stream.is_late && stream.verifier.list_owed_ranges().any(overlaps)
                };
                self.list_streams(is_replaced)
                    .into_iter()
                    .for_each(|id| self.cancel_call(id, conditions));
            }
            Purpose::FreshCheckpoint | Purpose::LatestHeads => {}
        }
    }

    fn add_outputs(
        &mut self,
        id: CallId,
        outputs: impl IntoIterator<Item = Verified>,
        conditions: &Conditions,
    ) {
        for output in outputs {
            match output {
                Verified::Heads(heads) => self.assembler.add_heads(heads),
                Verified::Page(page) => {
                    let is_useful = self.assembler.add_page(page);
                    self.chunk_times.extend(is_useful.then_some(conditions.now));
                    let Stream { ref verifier, owed_count_at_opening: count, .. } =
                        self.streams[&id];
                    if !verifier.owes_records() {
                        self.streams
                            .values_mut()
                            .for_each(|other| other.mark_if_superseded(id, count));
                    }
                }
            }
        }
    }

    fn cancel_unneeded_calls(&mut self, conditions: &Conditions) {
        let needs_checkpoint = !self.assembler.has_fresh_checkpoint();
        let call_ids = self.requests.retain_requests(|purpose| match purpose {
            Purpose::Range(_, range) => self.assembler.is_missing_any(range),
            _ => needs_checkpoint,
        });
        self.cancel_attempts(call_ids);
        // Unless it was requested for that alone, a fresh checkpoint is not worth unneeded records.
        let is_unneeded = |id, stream: &Stream| {
            let is_awaited = needs_checkpoint
                && stream.verifier.owes_fresh_checkpoint()
                && (!stream.verifier.owes_records() || self.requests.get_server(id).is_some());
            !is_awaited && !self.owes_missing_records(stream)
        };
        for id in self.list_streams(is_unneeded) {
            self.cancel_call(id, conditions);
        }
    }

    fn owes_missing_records(&self, stream: &Stream) -> bool {
        stream.verifier.list_owed_ranges().any(|range| self.assembler.is_missing_any(range))
    }

    fn list_streams(&self, is_selected: impl Fn(CallId, &Stream) -> bool) -> Vec<CallId> {
        self.streams.keys().copied().filter(|id| is_selected(*id, &self.streams[id])).collect()
    }

    /// Cancels those of `call_ids` whose streams have not opened.
    fn cancel_attempts(&mut self, call_ids: Vec<CallId>) {
        let unopened = call_ids.into_iter().filter(|id| !self.streams.contains_key(id));
        self.actions.extend(unopened.map(Action::Cancel));
    }

    fn cancel_call(&mut self, id: CallId, conditions: &Conditions) {
        if let Some(stream) = self.streams.remove(&id).filter(Stream::has_delivered_in_time) {
            self.requests.add_idle_server(stream.server);
        }
        self.requests.finish_attempt(id, None, conditions);
        self.actions.push_back(Action::Cancel(id));
    }

    fn find_due_range(&mut self, conditions: &Conditions) -> Option<Purpose> {
        let lead = conditions.get_hedge_delay(REQUEST_LEAD);
        self.chunk_times
            .drain(..self.chunk_times.partition_point(|time| *time + lead < conditions.now));
        let streams = self.streams.values().filter(|stream| !stream.is_late);
        let owed = streams.flat_map(|stream| stream.verifier.list_owed_ranges());
        let requested = self.requests.list_purposes().filter_map(|purpose| match purpose {
            Purpose::Range(_, range) => Some(range),
            _ => None,
        });
        let expected: Vec<_> = owed.chain(requested).copied().collect();
        let expected_count: u64 = expected.iter().map(|range| range.end - range.start).sum();
        let recent_count = self.chunk_times.len() as u64 * CHUNK_RECORD_COUNT;
        let recovery_time = RECOVERY_MARGIN_COUNT * conditions.get_link_margin();
        let recovery_count = (recent_count as f64 * recovery_time.div_duration_f64(lead)) as u64;
        if expected_count > recent_count + recovery_count.min(MAX_STREAM_RECORD_COUNT) {
            return None;
        }
        let (head, range) = self.assembler.find_missing_range(&expected)?;
        Some(Purpose::Range(Box::new(head.clone()), range))
    }

    /// Returns `None` while a request or a stream that is not late may bring a fresh checkpoint.
    fn find_due_checkpoint(&self) -> Option<Purpose> {
        let is_requested = (self.requests.list_purposes())
            .any(|purpose| matches!(purpose, Purpose::FirstStream | Purpose::FreshCheckpoint));
        let is_owed =
            self.streams.values().any(|it| !it.is_late && it.verifier.owes_fresh_checkpoint());
        let purpose =
            if self.has_opened_mailbox { Purpose::FreshCheckpoint } else { Purpose::FirstStream };
        (!is_requested && !is_owed && !self.assembler.has_fresh_checkpoint()).then_some(purpose)
    }
}
