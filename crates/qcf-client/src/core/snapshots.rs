//! The two races of a fetch: for any head, under which pages can start, and for a fresh one.

use std::time::Duration;

use qcf_protocol::{MailboxSelector, ServerIndex};
use tokio::time::{Instant, sleep_until};

use super::{
    Operation, Snapshot,
    picker::ServerPicker,
    race::{COMMIT_DELAY_ROUND_TRIPS, READ_DELAY_ROUND_TRIPS, Race},
};

pub(super) struct SnapshotRaces<'a> {
    operation: &'a Operation,
    /// Each head comes with the latency of its call.
    head_race: Race<'a, (Snapshot, Duration)>,
    fresh_race: Race<'a, Snapshot>,
    start: Instant,
    /// When the fetch settles for a stale checkpoint.
    deadline: Instant,
    has_head: bool,
    has_widened: bool,
}

pub(super) struct Arrival {
    pub server: ServerIndex,
    pub snapshot: Snapshot,
    /// The latency of the call, if this is the first head.
    pub first_latency: Option<Duration>,
}

impl<'a> SnapshotRaces<'a> {
    /// Both races start with the same single server: few servers learn of the fetch, and a storm of
    /// fetches costs half the small calls. A silent server shows within the hedging delay of the
    /// head.
    pub fn new(operation: &'a Operation, selector: &'a MailboxSelector) -> Self {
        let request_head = move |server| async move {
            let call_start = Instant::now();
            Ok((operation.request_head(server, selector).await?, call_start.elapsed()))
        };
        let request_fresh = move |server| operation.request_fresh(server, Some(selector));
        let (picker, start) = (ServerPicker::new(operation), Instant::now());
        let head_picker = picker.copy_order(operation);
        Self {
            operation,
            head_race: Race::new(operation, head_picker, 1, READ_DELAY_ROUND_TRIPS, request_head),
            fresh_race: Race::new(operation, picker, 1, COMMIT_DELAY_ROUND_TRIPS, request_fresh)
                .into_follower(),
            start,
            deadline: start + operation.get_timing().timeout,
            has_head: false,
            has_widened: false,
        }
    }

    /// Returns the next verified snapshot, or `None` at the deadline if `may_time_out`. Cancelling
    /// it loses nothing.
    pub async fn wait_for_snapshot(&mut self, may_time_out: bool) -> Option<Arrival> {
        loop {
            let widening_time = self.deadline - self.operation.get_timing().timeout / 4;
            tokio::select! {
                biased;
                (server, snapshot) = self.fresh_race.wait_for_answer() => {
                    return Some(Arrival { server, snapshot, first_latency: None });
                }
                () = sleep_until(self.deadline), if may_time_out => return None,
                () = sleep_until(widening_time), if !self.has_widened => self.approach_deadline(),
                (server, (snapshot, latency)) = self.head_race.wait_for_answer() => {
                    let first_latency = (!self.has_head).then_some(latency);
                    self.record_head(server);
                    return Some(Arrival { server, snapshot, first_latency });
                }
            }
        }
    }

    /// Returns the time from the start to the deadline.
    pub fn get_timeout(&self) -> Duration {
        self.deadline - self.start
    }

    fn record_head(&mut self, server: ServerIndex) {
        if !std::mem::replace(&mut self.has_head, true) {
            // This server is alive, which is not known of the others that have the request.
            self.fresh_race.add_server(server);
            if self.operation.is_congested() {
                let timeout = self.operation.get_timing().timeout;
                self.deadline = self.deadline.max(Instant::now() + timeout / 2);
            }
        }
        if !self.has_widened {
            self.head_race.suspend();
        }
    }

    fn approach_deadline(&mut self) {
        let timeout = self.operation.get_timing().timeout;
        if self.has_head || !self.operation.is_congested() {
            // The fetch is about to be stale. One of f + 1 heads is from an honest server.
            let fault_limit = self.operation.get_network().get_config().roster.get_fault_limit();
            self.head_race.start_wave(fault_limit + 1);
        } else if self.get_timeout() < timeout * 3 / 2 {
            // The wait so far was for admission, and says nothing about a quorum.
            self.deadline += timeout / 4;
            return;
        }
        self.has_widened = true;
    }
}
