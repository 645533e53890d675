//! Staggered dials of several relays, until one connects. This file decides, without I/O.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tokio::time::Instant;

use super::{
    Route, Stage,
    timers::{
        MAX_REDIAL_DELAY, PROXY_RELEASE_TIME, PROXY_RETRY_DELAY, RACE_TIMEOUT,
        REPLACEMENT_ROUND_TRIP_COUNT, REPLACEMENT_TIMEOUT, STAGGER_BACKOFF,
    },
};
use crate::transport::ErrorKind;

/// Counts the dials of one race, in the order of their starts.
pub type DialId = usize;

/// What a [`DialRace`] knows of the time and the link, at one instant.
#[derive(Clone, Copy)]
pub struct DialConditions {
    pub now: Instant,
    /// Zero until it is measured.
    pub round_trip: Duration,
    /// Whether a relay has said that it is overloaded, which shows that its circuit works.
    pub has_wait_notice: bool,
    /// The total from all relays, in every operation on the link.
    pub received_bytes: u64,
}

/// What a [`DialRace`] asks of its caller.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DialAction {
    /// If `needs_new_circuit`, the dial must not join the running one of that relay.
    Dial { id: DialId, relay_index: usize, needs_new_circuit: bool },
    /// A dial has failed by the fault of this relay.
    ExcludeRelay(usize),
    /// The race has ended without a connection.
    Fail(ErrorKind),
}

/// The caller ends the race at the first connection.
pub struct DialRace {
    route: Route,
    relay_count: usize,
    start: Instant,
    deadline: Instant,
    undialed_relays: VecDeque<usize>,
    /// The relays whose dial the proxy has not served, perhaps because it was busy with another.
    deferred_relays: VecDeque<usize>,
    running_dials: BTreeMap<DialId, Dial>,
    dial_count: usize,
    /// When the latest dial is late, or a deferred one is repeated.
    next_dial_time: Option<Instant>,
    /// The late dials of which the link may be the cause.
    late_count: usize,
    initial_received_bytes: u64,
    has_redialed: bool,
    /// A failure of the proxy is inconclusive for a dial that has started before this.
    proxy_release_time: Instant,
    /// The first error of each relay that has failed.
    relay_errors: Vec<(usize, ErrorKind)>,
    /// Present if the proxy has served no dial since this failure.
    proxy_error: Option<ErrorKind>,
    actions: VecDeque<DialAction>,
}

struct Dial {
    relay_index: usize,
    start: Instant,
    stage: Stage,
}

impl DialRace {
    /// Dials `candidates`, which are some of `relay_count` relays, in order. If `has_fallback`, the caller
    /// has a connection to return to.
    pub fn start(
        route: Route,
        candidates: &[usize],
        relay_count: usize,
        has_fallback: bool,
        conditions: DialConditions,
    ) -> Self {
        let DialConditions { now, round_trip, .. } = conditions;
        let timeout = match has_fallback {
            true => REPLACEMENT_TIMEOUT + REPLACEMENT_ROUND_TRIP_COUNT * round_trip,
            false => RACE_TIMEOUT,
        };
        let mut race = Self {
            route,
            relay_count,
            start: now,
            deadline: now + timeout,
            undialed_relays: candidates.iter().copied().collect(),
            deferred_relays: VecDeque::new(),
            running_dials: BTreeMap::new(),
            dial_count: 0,
            next_dial_time: None,
            late_count: 0,
            initial_received_bytes: conditions.received_bytes,
            has_redialed: false,
            proxy_release_time: now,
            relay_errors: Vec::new(),
            proxy_error: None,
            actions: VecDeque::new(),
        };
        race.replace_dial(conditions);
        race
    }

    pub fn pop_action(&mut self) -> Option<DialAction> {
        self.actions.pop_front()
    }

    /// Returns when [`Self::handle_timer`] is due.
    pub fn get_timer(&self) -> Instant {
        self.next_dial_time.map_or(self.deadline, |time| time.min(self.deadline))
    }

    /// Returns how long the race has waited for relays that did not connect, as far as a slow link does
    /// not explain it. `winner` is the dial that has just connected, if any.
    pub fn get_wait_time(&self, winner: Option<DialId>, now: Instant) -> Duration {
        match winner.and_then(|id| self.running_dials.get(&id)) {
            Some(dial) if now - dial.start < dial.start - self.start => dial.start - self.start,
            Some(_) => Duration::ZERO,
            None => (now - self.start).min(REPLACEMENT_TIMEOUT),
        }
    }

    pub fn handle_timer(&mut self, conditions: DialConditions) {
        if conditions.now >= self.deadline {
            let cause = format!("no connection within {:?}", self.deadline - self.start);
            let proxy_error = self.proxy_error.take().filter(|_| !self.is_proxy_serving());
            let error = proxy_error.unwrap_or(ErrorKind::RelayUnavailable(cause));
            return self.actions.push_back(DialAction::Fail(error));
        }
        if self.next_dial_time.take_if(|time| *time <= conditions.now).is_none() {
            return;
        }
        let Some(late_relay) = self.running_dials.values().next().map(|dial| dial.relay_index)
        else {
            let relay_index = self.deferred_relays.pop_front().expect("the timer is a repeat's");
            return self.start_dial(relay_index, false, conditions);
        };
        self.late_count += usize::from(self.may_link_be_slow(conditions));
        if let Some(relay_index) = self.undialed_relays.pop_front() {
            self.start_dial(relay_index, false, conditions);
        } else if self.route.has_circuits
            && self.running_dials.len() == 1
            && !conditions.has_wait_notice
            && conditions.now < self.start + MAX_REDIAL_DELAY
            && !std::mem::replace(&mut self.has_redialed, true)
        {
            self.start_dial(late_relay, true, conditions);
        }
    }

    pub fn record_stage(&mut self, id: DialId, stage: Stage, now: Instant) {
        let Some(dial) = self.running_dials.get_mut(&id) else { return };
        dial.stage = stage;
        if let Some(delay) = self.route.handshake_delay
            && stage == Stage::Handshake
            && id + 1 == self.dial_count
        {
            let delay = delay + (now - dial.start);
            self.schedule_dial(now, delay);
        }
    }

    pub fn record_failure(&mut self, id: DialId, error: ErrorKind, conditions: DialConditions) {
        let Some(Dial { relay_index, start, .. }) = self.running_dials.remove(&id) else { return };
        match error {
            ErrorKind::ProxyUnavailable(_) | ErrorKind::ProxyClosedRequest(_)
                if self.may_proxy_have_been_busy(id, start) =>
            {
                if !self.deferred_relays.contains(&relay_index) {
                    self.deferred_relays.push_back(relay_index);
                }
                self.proxy_error = Some(error);
            }
            ErrorKind::ProxyUnavailable(_)
            | ErrorKind::ProxyRefusedCredentials(_)
            | ErrorKind::DialRefused(_) => {
                return self.actions.push_back(DialAction::Fail(error));
            }
            _ => {
                // A request that the proxy has closed does not occupy it.
                if !matches!(error, ErrorKind::ProxyClosedRequest(_)) {
                    self.proxy_release_time = conditions.now + PROXY_RELEASE_TIME;
                }
                self.proxy_error = None;
                if self.relay_errors.iter().all(|(index, _)| *index != relay_index) {
                    self.relay_errors.push((relay_index, error));
                    self.actions.push_back(DialAction::ExcludeRelay(relay_index));
                }
            }
        }
        self.replace_dial(conditions);
    }

    /// Returns false if the delay of the latest dial has allowed for its round trip, and nothing else loads
    /// the link.
    fn may_link_be_slow(&self, conditions: DialConditions) -> bool {
        let latest_dial = self.running_dials.values().next_back();
        self.route.handshake_delay.is_none()
            || latest_dial.is_none_or(|dial| dial.stage != Stage::Handshake)
            || conditions.received_bytes != self.initial_received_bytes
    }

    /// Returns whether another dial may have occupied the proxy during the dial `id`.
    fn may_proxy_have_been_busy(&self, id: DialId, start: Instant) -> bool {
        start < self.proxy_release_time
            || self.running_dials.range(..id).next().is_some()
            || self.is_proxy_serving()
    }

    fn is_proxy_serving(&self) -> bool {
        self.running_dials.values().any(|dial| dial.stage >= Stage::Tunnel)
    }

    /// Continues at the start and after a failure. Deferred dials wait for all others, and go one at a time.
    fn replace_dial(&mut self, conditions: DialConditions) {
        if let Some(relay_index) = self.undialed_relays.pop_front() {
            self.start_dial(relay_index, false, conditions);
        } else if !self.running_dials.is_empty() {
            self.schedule_dial(conditions.now, self.route.dial_delay);
        } else if !self.deferred_relays.is_empty() {
            self.next_dial_time = Some(conditions.now + PROXY_RETRY_DELAY);
        } else {
            let error = self.select_relay_error();
            self.actions.push_back(DialAction::Fail(error));
        }
    }

    fn start_dial(
        &mut self,
        relay_index: usize,
        needs_new_circuit: bool,
        conditions: DialConditions,
    ) {
        let (id, start) = (self.dial_count, conditions.now);
        self.dial_count += 1;
        self.running_dials.insert(id, Dial { relay_index, start, stage: Stage::default() });
        self.actions.push_back(DialAction::Dial { id, relay_index, needs_new_circuit });
        self.schedule_dial(start, self.route.dial_delay + 2 * conditions.round_trip);
    }

    fn schedule_dial(&mut self, now: Instant, delay: Duration) {
        let backoff = STAGGER_BACKOFF[self.late_count.min(STAGGER_BACKOFF.len() - 1)];
        self.next_dial_time = Some(now + delay + backoff);
    }

    /// Returns the most informative error. A minority of the relays cannot end an operation's retries by
    /// claiming another version.
    fn select_relay_error(&self) -> ErrorKind {
        let is_mismatch = |error: &&ErrorKind| error.is_relay_mismatch();
        let errors = self.relay_errors.iter().map(|(_, error)| error);
        let is_majority = 2 * errors.clone().filter(is_mismatch).count() > self.relay_count;
        match errors.max_by_key(is_mismatch) {
            Some(error) if is_mismatch(&error) && !is_majority => {
                ErrorKind::RelayUnavailable(error.to_string())
            }
            Some(error) => error.clone(),
            None => ErrorKind::RelayUnavailable("the network file lists no relay".into()),
        }
    }
}
