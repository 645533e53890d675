//! Turns the rising sends of a `ramp` trace into an overload and a recovery once they get slow.

use parking_lot::Mutex;

use crate::{replay::clock::convert_ms_to_us, trace::Ramp};

/// Decides how often to run each send of the trace. Until a step passes the latency limit, once.
pub struct RampGovernor {
    ramp: Ramp,
    /// This shard's sends in each step.
    step_counts: Vec<u64>,
    /// This shard's part of the recovery rate.
    recovery_rate: f64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// For each step, the sends that were saved within the limit.
    timely_counts: Vec<u64>,
    next_step: usize,
    /// The start and the rate of the overload.
    overload: Option<(i64, f64)>,
    /// The fraction of a send that is carried to the next one.
    remainder: f64,
}

impl RampGovernor {
    /// `share` is this shard's fraction of the trace's sends.
    pub fn new(ramp: Ramp, send_times_us: impl Iterator<Item = i64>, share: f64) -> Self {
        let mut step_counts = Vec::new();
        for step in send_times_us.map(|time_us| get_step(&ramp, time_us)) {
            step_counts.resize(step_counts.len().max(step + 1), 0);
            step_counts[step] += 1;
        }
        let state = State { timely_counts: vec![0; step_counts.len()], ..State::default() };
        Self { ramp, step_counts, recovery_rate: ramp.recovery_rate * share, state: state.into() }
    }

    pub fn record_receipt(&self, scheduled_us: i64, submit_us: i64, end_us: i64) {
        if end_us - submit_us <= convert_ms_to_us(self.ramp.p99_limit_ms)
            && end_us - scheduled_us <= self.get_send_limit_us()
        {
            self.state.lock().timely_counts[get_step(&self.ramp, scheduled_us)] += 1;
        }
    }

    /// Returns how many times to run the send at `time_us`. Calls come in order of time.
    pub fn count_repeats(&self, time_us: i64) -> usize {
        let mut state = self.state.lock();
        let settled_step = get_step(&self.ramp, time_us - self.get_send_limit_us());
        while state.overload.is_none() && state.next_step < settled_step {
            let step = state.next_step;
            if state.timely_counts[step] * 100 < self.step_counts[step] * 99 {
                state.overload = Some((time_us, 2.0 * self.get_rate(step)));
            }
            state.next_step += 1;
        }
        let Some((start_us, overload_rate)) = state.overload else { return 1 };
        let is_overload = time_us - start_us < self.ramp.overload_s as i64 * 1_000_000;
        let rate = if is_overload { overload_rate } else { self.recovery_rate };
        let repeats = state.remainder + rate / self.get_rate(get_step(&self.ramp, time_us));
        state.remainder = repeats.fract();
        repeats as usize
    }

    fn get_rate(&self, step: usize) -> f64 {
        self.step_counts[step] as f64 / self.ramp.step_s as f64
    }

    fn get_send_limit_us(&self) -> i64 {
        convert_ms_to_us(self.ramp.get_send_limit_ms())
    }
}

fn get_step(ramp: &Ramp, time_us: i64) -> usize {
    (time_us.max(0) as u64 / (ramp.step_s * 1_000_000)) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_step_leads_to_twice_its_rate_and_then_to_the_recovery_rate() {
        let ramp = Ramp { step_s: 2, p99_limit_ms: 500, overload_s: 2, recovery_rate: 100.0 };
        let rates = [100, 100, 200, 200, 250, 250, 250, 250, 500, 500, 1000, 1000];
        let times = (0..).zip(rates).flat_map(|(second, rate): (i64, i64)| {
            (0..rate).map(move |index| second * 1_000_000 + index * 1_000_000 / rate)
        });
        let governor = RampGovernor::new(ramp, times.clone(), 1.0);
        let mut counts = [0; 12];
        for time_us in times {
            counts[time_us as usize / 1_000_000] += governor.count_repeats(time_us);
            let latency_us = if time_us < 2_000_000 { 400_000 } else { 600_000 };
            governor.record_receipt(time_us, time_us, time_us + latency_us);
        }
        let expected = [100, 100, 200, 200, 250, 250, 250, 400, 400, 100, 100, 100];
        assert!(
            counts.iter().zip(expected).all(|(count, rate)| count.abs_diff(rate) <= 1),
            "{counts:?}"
        );
    }
}
