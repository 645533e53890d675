//! Which delays limit which operations.
//!
//! The path's queueing delay limits every operation. The servers' wait for blocks limits only
//! sends, so that reads continue without a quorum. Each is the median over the servers, which the
//! faulty third cannot raise.

use std::{convert::Infallible, time::Duration};

use qcf_channel::Reservation;
use qcf_protocol::oblivious::{RequestClass, RequestKind};
use tokio::time::{sleep, timeout};

use crate::{
    admission::{Admission, MAX_DELAY_RATIO, Permit, ROUTE_DELAY_RATIO, UPDATE_INTERVAL},
    roster::Upstreams,
    surge::SurgeDetector,
};

/// Above the bursts of a healthy path: a stream of the largest size takes two more round trips.
const TARGET_PATH_DELAY: Duration = Duration::from_millis(200);
/// The first requests in each update interval that no delay can refuse: 10 and 100 a second.
const MIN_OPERATIONS_PER_UPDATE: usize = 1;
const MIN_SENDS_PER_UPDATE: usize = 10;
/// With fewer requests in progress this relay causes no delay, and an idle one saves the probes.
const MIN_PROBED_REQUEST_COUNT: usize = 8;
/// A read that has waited this long for admission is refused.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(30);
/// A read that has waited this long for the servers goes on, and its client finds them unreachable.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(6);

pub struct CongestionControl {
    path: Admission,
    sends: Admission,
    surge: SurgeDetector,
}

impl CongestionControl {
    pub fn new() -> Self {
        Self {
            path: Admission::new(MIN_OPERATIONS_PER_UPDATE),
            sends: Admission::new(MIN_SENDS_PER_UPDATE),
            surge: SurgeDetector::new(),
        }
    }

    /// Returns the permits to hold while the request is in progress, or `None` to refuse it.
    pub fn admit_request(
        &self,
        class: RequestClass,
        reservation: &Reservation,
    ) -> Option<(Permit<'_>, Option<Permit<'_>>)> {
        if class.is_first && is_backlogged(reservation) {
            return None;
        }
        if class.is_first && class.kind == RequestKind::Stream {
            self.surge.record_read();
        }
        let send_permit = if class.kind == RequestKind::Send {
            Some(self.sends.admit_request(class)?)
        } else {
            None
        };
        Some((self.path.admit_request(class)?, send_permit))
    }

    /// Waits in the queue of reads, and returns whether the read may go on.
    pub async fn wait_in_queue(
        &self,
        upstreams: &Upstreams,
        reservation: &Reservation,
        is_overdue: bool,
    ) -> bool {
        if is_backlogged(reservation) {
            return false;
        }
        let is_outage = || upstreams.borrow().is_awaiting_servers();
        self.path.set_outage(is_outage());
        let is_lasting_outage = async {
            sleep(OUTAGE_TIMEOUT).await;
            is_outage()
        };
        tokio::select! {
            result = timeout(QUEUE_TIMEOUT, self.path.enqueue_read(is_overdue)) => result == Ok(Ok(())),
            true = is_lasting_outage => true,
        }
    }

    pub fn get_queue_length(&self) -> usize {
        self.path.get_queue_length()
    }

    /// Returns whether new operations of `kind` are being limited.
    pub fn is_congested(&self, kind: RequestKind) -> bool {
        self.path.is_limiting() || (kind == RequestKind::Send && self.sends.is_limiting())
    }

    /// Returns whether reads for which nobody waits should come back later.
    pub fn is_deferring_syncs(&self) -> bool {
        self.path.is_limiting() || self.surge.is_surge()
    }

    pub fn get_request_count(&self) -> usize {
        self.path.get_request_count()
    }

    /// Probes the servers while the relay is in use, and adjusts the limits.
    pub async fn monitor_delays(&self, upstreams: &Upstreams) -> Infallible {
        loop {
            sleep(UPDATE_INTERVAL).await;
            let (mut path_ratios, mut send_ratios) = (Vec::new(), Vec::new());
            let is_probed = self.path.get_request_count() >= MIN_PROBED_REQUEST_COUNT;
            if self.path.is_at_min_rate() || (self.path.is_limiting() && !is_probed) {
                for session in upstreams.borrow().list_server_sessions() {
                    session.reset_delay_base();
                }
            }
            if is_probed {
                for session in upstreams.borrow().list_server_sessions() {
                    path_ratios
                        .push(self.get_path_ratio(session.get_delay(), session.get_steady_delay()));
                    send_ratios.push(session.get_send_backlog().get_ratio());
                    session.request_probe();
                }
            }
            update_admission("operations", &self.path, path_ratios);
            self.path.set_outage(upstreams.borrow().is_awaiting_servers());
            update_admission("sends", &self.sends, send_ratios);
        }
    }

    /// A steady delay above the target may be a longer route. So may one that holds the limit just under
    /// the target, as a real overload does too. The limit then falls at its fastest, until the queue
    /// drains or the minimum rate shows that there is none.
    fn get_path_ratio(&self, delay: Duration, steady_delay: Option<Duration>) -> f64 {
        let max_steady_ratio = if self.path.is_route_check_due() { ROUTE_DELAY_RATIO } else { 1.0 };
        match steady_delay {
            Some(delay) if delay > TARGET_PATH_DELAY.mul_f64(max_steady_ratio) => MAX_DELAY_RATIO,
            _ => delay.div_duration_f64(TARGET_PATH_DELAY),
        }
    }
}

/// The probes miss the backlog of a connection that many operations share. The last of the memory is
/// left to the streams that have been admitted.
fn is_backlogged(reservation: &Reservation) -> bool {
    reservation.get_write_delay() > TARGET_PATH_DELAY || reservation.is_budget_low()
}

fn update_admission(subject: &str, admission: &Admission, delay_ratios: Vec<f64>) {
    let was_limiting = admission.is_limiting();
    admission.update_limit(select_median(delay_ratios));
    match (was_limiting, admission.is_limiting()) {
        (false, true) => tracing::warn!("overloaded: limiting new {subject}"),
        (true, false) => tracing::info!("no longer limiting new {subject}"),
        _ => {}
    }
}

/// Returns the lower median, or zero if `ratios` is empty.
fn select_median(mut ratios: Vec<f64>) -> f64 {
    ratios.sort_unstable_by(f64::total_cmp);
    ratios.get(ratios.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::delay::DelayEstimate;

    /// Offers 200 operations a second for a minute, on a route that has become `added_ms` longer and
    /// has 8 ms of jitter. Returns the number of refusals in the last third.
    async fn count_late_refusals(added_ms: u64) -> usize {
        let (control, mut estimate) = (CongestionControl::new(), DelayEstimate::default());
        let class = RequestClass { is_first: true, kind: RequestKind::Send };
        let (mut permits, mut refusal_count) = (VecDeque::new(), 0);
        for index in 0..300 {
            let round_trip_ms = 20 + if index == 0 { 0 } else { added_ms + index % 5 * 2 };
            estimate.start_probe();
            tokio::time::advance(Duration::from_millis(round_trip_ms)).await;
            estimate.finish_probe();
            for _ in 0..2 {
                let admitted =
                    Vec::from_iter((0..20).filter_map(|_| control.path.admit_request(class)));
                refusal_count += if index < 200 { 0 } else { 20 - admitted.len() };
                permits.push_front(admitted);
                permits.truncate(2);
                if control.path.is_at_min_rate() {
                    estimate.reset_base();
                }
                let ratio =
                    control.get_path_ratio(estimate.get_delay(), estimate.get_steady_delay());
                control.path.update_limit(ratio);
            }
        }
        refusal_count
    }

    #[tokio::test(start_paused = true)]
    async fn route_that_grows_beyond_the_target_causes_no_lasting_refusals() {
        assert_eq!(count_late_refusals(260).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn route_that_grows_by_just_under_the_target_causes_no_lasting_refusals() {
        for added_ms in 180..=200 {
            assert_eq!(count_late_refusals(added_ms).await, 0, "{added_ms} ms were added");
        }
    }

    /// Relays offer twice the capacity of a queue that they share, in steps of 10 ms for two minutes.
    #[tokio::test(start_paused = true)]
    async fn shared_queue_at_the_target_is_not_taken_for_a_longer_route() {
        const CAPACITY: usize = 20;
        const STEP_COUNT: usize = 12_000;
        const ROUND_TRIP_STEPS: usize = 10;
        const WARM_UP_STEPS: usize = 2000;
        let class = RequestClass { is_first: true, kind: RequestKind::Send };
        for relay_count in [1, 3, 10] {
            let controls = Vec::from_iter((0..relay_count).map(|_| CongestionControl::new()));
            // Each relay's estimate, and the step at which its probe returns.
            let mut probes =
                Vec::from_iter((0..relay_count).map(|_| (DelayEstimate::default(), None)));
            let (mut queue, mut responses) = (VecDeque::new(), VecDeque::new());
            let (mut served_count, mut max_delay_steps) = (0, 0);
            for step in 0..STEP_COUNT {
                let delay_steps = queue.len() / CAPACITY;
                for (index, (estimate, probe_end)) in probes.iter_mut().enumerate() {
                    let control = &controls[index];
                    if probe_end.take_if(|end| *end == step).is_some() {
                        estimate.finish_probe();
                    }
                    if step % 10 != index {
                        continue;
                    }
                    if control.path.is_at_min_rate() {
                        estimate.reset_base();
                    }
                    let ratio =
                        control.get_path_ratio(estimate.get_delay(), estimate.get_steady_delay());
                    control.path.update_limit(ratio);
                    if probe_end.is_none() {
                        estimate.start_probe();
                        *probe_end = Some(step + ROUND_TRIP_STEPS + delay_steps);
                    }
                }
                let offers = controls.iter().cycle().skip(step % relay_count).take(2 * CAPACITY);
                queue.extend(offers.filter_map(|control| control.path.admit_request(class)));
                responses.push_front(Vec::from_iter(queue.drain(..CAPACITY.min(queue.len()))));
                responses.truncate(ROUND_TRIP_STEPS);
                if step >= WARM_UP_STEPS {
                    served_count += responses[0].len();
                    max_delay_steps = max_delay_steps.max(delay_steps);
                }
                tokio::time::advance(Duration::from_millis(10)).await;
            }
            let utilization =
                served_count as f64 / ((STEP_COUNT - WARM_UP_STEPS) * CAPACITY) as f64;
            let summary = format!("{relay_count} relays: {utilization}, {max_delay_steps} steps");
            assert!(utilization > 0.98 && max_delay_steps < 50, "{summary}");
        }
    }

    #[test]
    fn third_of_the_servers_can_neither_raise_nor_lower_the_median() {
        for lie in [0.0, 25.0] {
            assert_eq!(select_median([vec![lie; 13], vec![0.5; 27]].concat()), 0.5);
        }
    }
}
