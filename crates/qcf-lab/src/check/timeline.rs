//! When the faults of a history left a quorum, and when they cannot have.
//!
//! The two questions have different answers while a server lies or recovers, and around the time
//! of a fault. An operation that overlaps such a time may have any outcome.

use std::{collections::BTreeMap, ops::Range};

use qcf_protocol::roster::{get_fault_limit, get_quorum};

use crate::{
    history::{CrashEntry, FaultEntry},
    trace::Action,
};

/// Service resumes within this long after a quorum is back.
pub const RESUME_TIMEOUT_US: i64 = 5_000_000;
/// Covers the skew between hosts, and the time that a fault takes to reach its server.
pub const SKEW_MARGIN_US: i64 = 1_000_000;

#[derive(Default)]
pub struct Timeline {
    /// More than f servers were faulty in some way.
    excess_faults: Vec<Range<i64>>,
    /// No quorum of running servers could reach each other.
    outages: Vec<Range<i64>>,
    /// No honest server could answer a read, or more than f lied.
    read_outages: Vec<Range<i64>>,
}

#[derive(Clone, Default)]
struct ServerState {
    is_stopped: bool,
    is_paused: bool,
    is_byzantine: bool,
    /// Set from a restart until the process answers.
    is_starting: bool,
    /// Set from a wipe or rollback until the server is active again.
    has_lost_disk: bool,
    /// The scheduled time of its isolation, which it shares with the servers that it reaches.
    group: Option<i64>,
}

enum Event {
    /// With its scheduled time.
    Fault(Action, i64),
    /// The server answered a sample.
    Status { is_active: bool },
}

impl Timeline {
    /// `activity` lists each sample that a server answered: the server, the time and whether it was
    /// active.
    pub fn new<'a>(
        server_count: usize,
        faults: impl Iterator<Item = &'a FaultEntry>,
        crashes: impl Iterator<Item = &'a CrashEntry>,
        activity: &[(usize, i64, bool)],
    ) -> Self {
        let faults = faults.map(|entry| {
            (entry.applied_us, entry.server, Event::Fault(entry.action, entry.scheduled_us))
        });
        let crashes = crashes
            .map(|entry| (entry.at_us, entry.server, Event::Fault(Action::Kill, entry.at_us)));
        let activity = activity
            .iter()
            .map(|&(server, at_us, is_active)| (at_us, server, Event::Status { is_active }));
        let mut events: Vec<_> = faults.chain(crashes).chain(activity).collect();
        events.sort_by_key(|(at_us, ..)| *at_us);

        let (mut timeline, mut servers) =
            (Self::default(), vec![ServerState::default(); server_count]);
        for (at_us, server, event) in events {
            let Some(state) = servers.get_mut(server) else { continue };
            state.apply_event(event);
            let faulty_count = servers.iter().filter(|state| state.is_faulty()).count();
            let has_excess = faulty_count > get_fault_limit(server_count);
            update_intervals(&mut timeline.excess_faults, at_us, has_excess);
            let has_quorum = count_largest_group(&servers) >= get_quorum(server_count);
            update_intervals(&mut timeline.outages, at_us, !has_quorum);
            let liar_count = servers.iter().filter(|state| state.is_byzantine).count();
            let is_readable = servers.iter().any(ServerState::can_answer)
                && liar_count <= get_fault_limit(server_count);
            update_intervals(&mut timeline.read_outages, at_us, !is_readable);
        }
        timeline
    }

    /// Returns whether f servers at most were faulty during `times`, and long enough before them.
    pub fn has_quorum(&self, times: Range<i64>) -> bool {
        is_outside_intervals(&self.excess_faults, times)
    }

    /// Returns whether an honest server could answer reads during `times`, and long enough before.
    pub fn has_readable_server(&self, times: Range<i64>) -> bool {
        is_outside_intervals(&self.read_outages, times)
    }

    /// Returns each time in which f servers at most were faulty, and had been for long enough.
    pub fn list_service_windows(&self) -> impl Iterator<Item = Range<i64>> {
        list_windows_between(&self.excess_faults)
    }

    /// An outage that never ended has the end `i64::MAX`.
    pub fn list_outages(&self) -> &[Range<i64>] {
        &self.outages
    }

    /// Returns whether no block can have been finalized at any time during `times`.
    pub fn lacks_quorum(&self, times: Range<i64>) -> bool {
        self.outages.iter().any(|outage| {
            outage.start.saturating_add(SKEW_MARGIN_US) <= times.start
                && times.end <= outage.end.saturating_sub(SKEW_MARGIN_US)
        })
    }
}

impl ServerState {
    fn apply_event(&mut self, event: Event) {
        match event {
            Event::Fault(action, scheduled_us) => self.apply_fault(action, scheduled_us),
            Event::Status { .. } if self.is_stopped => {}
            Event::Status { is_active } => {
                self.is_starting = false;
                self.has_lost_disk &= !is_active;
            }
        }
    }

    fn apply_fault(&mut self, action: Action, scheduled_us: i64) {
        match action {
            Action::Kill => (self.is_stopped, self.is_paused) = (true, false),
            Action::Restart => (self.is_stopped, self.is_starting) = (false, true),
            Action::Pause => self.is_paused = true,
            Action::Resume => self.is_paused = false,
            Action::Isolate => self.group = Some(scheduled_us),
            Action::Heal => self.group = None,
            Action::Wipe | Action::Rollback => self.has_lost_disk = true,
            Action::Byzantine => self.is_byzantine = true,
        }
    }

    fn is_running(&self) -> bool {
        !self.is_stopped && !self.is_paused
    }

    fn can_answer(&self) -> bool {
        self.is_running() && !self.is_starting && !self.is_byzantine && !self.has_lost_disk
    }

    fn is_faulty(&self) -> bool {
        !self.can_answer() || self.group.is_some()
    }
}

/// Returns the times outside `intervals`, less the margin before each and the recovery after it.
fn list_windows_between(intervals: &[Range<i64>]) -> impl Iterator<Item = Range<i64>> {
    let starts_us = intervals.iter().map(|times| times.end.saturating_add(RESUME_TIMEOUT_US));
    let ends_us = intervals.iter().map(|times| times.start.saturating_sub(SKEW_MARGIN_US));
    let bounds = [i64::MIN].into_iter().chain(starts_us).zip(ends_us.chain([i64::MAX]));
    bounds.map(|(start_us, end_us)| start_us..end_us).filter(|window| !window.is_empty())
}

fn is_outside_intervals(intervals: &[Range<i64>], times: Range<i64>) -> bool {
    list_windows_between(intervals)
        .any(|window| window.start <= times.start && times.end < window.end)
}

fn count_largest_group(servers: &[ServerState]) -> usize {
    let mut counts = BTreeMap::<_, usize>::new();
    for state in servers.iter().filter(|state| state.is_running()) {
        *counts.entry(state.group).or_default() += 1;
    }
    counts.into_values().max().unwrap_or(0)
}

/// Starts or ends the last interval at `at_us`. An interval that has not ended lasts forever.
fn update_intervals(intervals: &mut Vec<Range<i64>>, at_us: i64, is_inside: bool) {
    match intervals.last_mut().filter(|last| last.end == i64::MAX) {
        Some(last) if !is_inside => last.end = at_us,
        None if is_inside => intervals.push(at_us..i64::MAX),
        _ => {}
    }
}
