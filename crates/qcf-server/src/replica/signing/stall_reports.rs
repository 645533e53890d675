//! Tells from the peers' status that the network is stalled, before this server has itself waited
//! for `STALL_DURATION`. After a power loss everywhere, every server would otherwise wait that long
//! for blocks that nobody can sign.

use std::collections::BTreeMap;

use qcf_protocol::ServerIndex;

use crate::replica::time::{RoundTrips, Time};

/// A connection takes 2.5 round trips, the next query 0.5 and its response 1. Reports count only
/// after that and some slack, so that the fastest quorum does not overtake a peer that would show a
/// later checkpoint or a forgotten vote.
const RESPONSE_WAIT: RoundTrips = RoundTrips(4.5);

pub struct StallReports {
    /// When every reachable peer has had the time to respond.
    earliest_ms: u64,
    /// The `stalled_height` in each peer's latest status of this epoch.
    heights: BTreeMap<ServerIndex, Option<u64>>,
}

impl StallReports {
    pub fn new(time: &Time) -> Self {
        Self { earliest_ms: time.add(RESPONSE_WAIT), heights: BTreeMap::new() }
    }

    pub fn enter_epoch(&mut self) {
        self.heights.clear();
    }

    pub fn record_report(&mut self, peer: ServerIndex, stalled_height: Option<u64>) {
        self.heights.insert(peer, stalled_height);
    }

    /// Returns whether `peer` has not responded, or had not yet committed `committed_height`.
    pub fn lacks_report(&self, peer: ServerIndex, committed_height: u64) -> bool {
        let is_outdated = |height| height < committed_height;
        self.heights.get(&peer).is_none_or(|height| height.is_some_and(is_outdated))
    }

    /// Returns whether a quorum, counting this server, is stalled at `committed_height`. More than f
    /// of them are honest, so the others cannot finalize a block.
    pub fn is_quorum_stalled(&self, quorum: usize, committed_height: u64, time: &Time) -> bool {
        let reports = self.heights.values().filter(|&&height| height == Some(committed_height));
        time.now_ms >= self.earliest_ms && reports.count() + 1 >= quorum
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::testing::Fixture;

    #[test]
    fn a_stall_takes_the_latest_reports_of_a_quorum_at_the_committed_height_after_the_wait() {
        let mut fixture = Fixture::new(4);
        let mut reports = StallReports::new(&fixture.time);
        reports.record_report(1, Some(5));
        assert!(reports.lacks_report(2, 5));
        reports.record_report(2, Some(5));
        fixture.advance_time(449);
        assert!(!reports.is_quorum_stalled(3, 5, &fixture.time));
        fixture.advance_time(1);
        for height in [Some(5), None, Some(4), Some(6), Some(5)] {
            reports.record_report(2, height);
            assert_eq!(reports.is_quorum_stalled(3, 5, &fixture.time), height == Some(5));
            assert_eq!(reports.lacks_report(2, 5), height == Some(4));
        }
        assert!(!reports.is_quorum_stalled(3, 6, &fixture.time));
        reports.enter_epoch();
        assert!(!reports.is_quorum_stalled(3, 5, &fixture.time));
    }
}
