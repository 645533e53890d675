//! Compares this server's wall clock with those of its peers, to name a wrong clock as the cause
//! of its missing votes or refused blocks. Only the log, the status and readiness depend on it.

use std::collections::BTreeMap;

use qcf_consensus::PeerKey;
use qcf_protocol::constants::MAX_CLOCK_LEAD_MS;

use crate::replica::{membership::epoch::Epoch, time::Time};

/// A response that took longer gives no sample. A sample's error is half of its response time.
const MAX_RESPONSE_TIME_MS: u64 = MAX_CLOCK_LEAD_MS;

#[derive(Default)]
pub struct ClockMonitor {
    /// Each peer's wall clock minus this server's monotonic clock. A step of this server's wall
    /// clock therefore shows at once, without new samples.
    samples: BTreeMap<PeerKey, i128>,
    is_wrong: bool,
}

/// How this server's wall clock compares with those of its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockReport {
    /// How far it is ahead of (or, if negative, behind) the clocks of more than f peers, and so of
    /// an honest one.
    pub offset_ms: i64,
    /// Whether the offset exceeds what voters tolerate.
    pub is_wrong: bool,
    /// Whether `is_wrong` differs from the report before.
    pub has_changed: bool,
}

impl ClockMonitor {
    /// `peer` responded with `peer_wall_ms` to a query that was sent at `sent_ms`.
    pub fn record_sample(&mut self, peer: PeerKey, peer_wall_ms: u64, sent_ms: u64, time: &Time) {
        if time.now_ms.saturating_sub(sent_ms) <= MAX_RESPONSE_TIME_MS {
            let local_ms = sent_ms.midpoint(time.now_ms);
            self.samples.insert(peer, i128::from(peer_wall_ms) - i128::from(local_ms));
        }
    }

    pub fn enter_epoch(&mut self, epoch: &Epoch) {
        self.samples.retain(|peer, _| epoch.find_index(peer).is_some());
    }

    /// Returns whether the verdict rests on too few samples, or says that the clock is wrong, which
    /// new samples may correct.
    pub fn needs_samples(&self, fault_limit: usize) -> bool {
        self.is_wrong || self.samples.len() < 2 * fault_limit
    }

    /// Returns the number of peers whose clocks are known to be within what voters tolerate. A server
    /// that has just started has none.
    pub fn count_agreeing_peers(&self, time: &Time) -> usize {
        let is_agreeing = |offset: &i128| offset.abs() <= MAX_CLOCK_LEAD_MS.into();
        self.list_offsets(time).filter(is_agreeing).count()
    }

    pub fn compare_clocks(&mut self, fault_limit: usize, time: &Time) -> ClockReport {
        let mut offsets: Vec<_> = self.list_offsets(time).collect();
        offsets.sort_unstable();
        let lag = offsets.get(fault_limit).map_or(0, |&offset| offset.min(0));
        let lead = offsets.iter().nth_back(fault_limit).map_or(0, |&offset| offset.max(0));
        let offset = if lead > -lag { lead } else { lag };
        let is_wrong = offset.abs() > MAX_CLOCK_LEAD_MS.into();
        ClockReport {
            offset_ms: offset.clamp(i64::MIN.into(), i64::MAX.into()) as i64,
            is_wrong,
            has_changed: std::mem::replace(&mut self.is_wrong, is_wrong) != is_wrong,
        }
    }

    fn list_offsets(&self, time: &Time) -> impl Iterator<Item = i128> {
        let own_sample = i128::from(time.wall_ms) - i128::from(time.now_ms);
        self.samples.values().map(move |sample| own_sample - sample)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::testing::Fixture;

    const FAULT_LIMIT: usize = 2;

    /// Peer `index + 1` has a clock that is `offsets_ms[index]` ahead of the fixture's.
    fn create_monitor(fixture: &Fixture, offsets_ms: [i64; 6]) -> ClockMonitor {
        let (mut monitor, time) = (ClockMonitor::default(), &fixture.time);
        for (index, offset_ms) in (1..).zip(offsets_ms) {
            let peer_wall_ms = (time.wall_ms - 50).saturating_add_signed(offset_ms);
            monitor.record_sample(fixture.get_key(index), peer_wall_ms, time.now_ms - 100, time);
        }
        monitor
    }

    #[test]
    fn a_step_of_the_wall_clock_shows_at_once_and_so_does_its_correction() {
        let mut fixture = Fixture::new(7);
        let mut monitor = create_monitor(&fixture, [0; 6]);
        assert!(!monitor.needs_samples(FAULT_LIMIT));
        fixture.time.wall_ms -= 60_000;
        let expected = ClockReport { offset_ms: -60_000, is_wrong: true, has_changed: true };
        assert_eq!(monitor.compare_clocks(FAULT_LIMIT, &fixture.time), expected);
        assert!(!monitor.compare_clocks(FAULT_LIMIT, &fixture.time).has_changed);
        fixture.time.wall_ms += 60_000;
        let expected = ClockReport { offset_ms: 0, is_wrong: false, has_changed: true };
        assert_eq!(monitor.compare_clocks(FAULT_LIMIT, &fixture.time), expected);
    }

    #[test]
    fn faulty_peers_neither_raise_nor_hide_the_warning() {
        const DAY_MS: i64 = 86_400_000;
        let fixture = Fixture::new(7);
        let get_offset_ms = |offsets_ms| {
            create_monitor(&fixture, offsets_ms)
                .compare_clocks(FAULT_LIMIT, &fixture.time)
                .offset_ms
        };
        assert_eq!(get_offset_ms([i64::MAX, i64::MAX, 0, 0, 0, 0]), 0);
        assert_eq!(get_offset_ms([i64::MIN, i64::MIN, 0, 0, 0, 0]), 0);
        assert_eq!(get_offset_ms([0, i64::MAX, -DAY_MS, -DAY_MS, -DAY_MS, -DAY_MS]), DAY_MS);
    }

    #[test]
    fn a_response_that_was_delayed_gives_no_sample() {
        let (fixture, mut monitor) = (Fixture::new(4), ClockMonitor::default());
        let time = &fixture.time;
        for index in 1..4 {
            monitor.record_sample(
                fixture.get_key(index),
                time.wall_ms - 20_000,
                time.now_ms - 20_000,
                time,
            );
        }
        assert!(!monitor.compare_clocks(1, time).is_wrong);
        assert!(monitor.needs_samples(1));
    }
}
