//! Compares this server's wall clock with those of its peers, to name a wrong clock as the cause
//! of its missing votes or refused blocks. Nothing but the log and the status depends on it.

use std::collections::BTreeMap;

use qcf_consensus::PeerKey;
use qcf_protocol::constants::MAX_CLOCK_LEAD_MS;

use super::{epoch::Epoch, time::Time};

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

    pub fn compare_clocks(&mut self, fault_limit: usize, time: &Time) -> ClockReport {
        let own_sample = i128::from(time.wall_ms) - i128::from(time.now_ms);
        let mut offsets: Vec<_> = self.samples.values().map(|sample| own_sample - sample).collect();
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
}
