//! The recovery from an outage in which some servers lost their disks.

use serde::Serialize;

use super::{outages::Outage, resources::Restart};
use crate::{history::FaultEntry, trace::Action};

/// Durations run from `quorum_return_ms`, and are `None` if the trace ended first.
#[derive(Debug, PartialEq, Serialize)]
pub struct Eviction {
    pub wiped_server_count: usize,
    pub quorum_return_ms: i64,
    /// Until the first acceptance.
    pub first_write_ms: Option<i64>,
    /// Until every server that restarted after the outage's start voted again.
    pub all_voting_ms: Option<i64>,
}

/// Describes the first outage that ended, and during which a server was wiped.
pub fn summarize_eviction(
    outages: &[Outage],
    faults: &[FaultEntry],
    restarts: &[Restart],
) -> Option<Eviction> {
    outages.iter().find_map(|outage| {
        let end_ms = outage.end_ms?;
        let is_wipe = |fault: &&FaultEntry| {
            fault.action == Action::Wipe
                && (outage.start_ms..=end_ms).contains(&(fault.applied_us / 1000))
        };
        let wiped_server_count = faults.iter().filter(is_wipe).count();
        let all_voting_ms = (restarts.iter().filter(|restart| restart.at_ms >= outage.start_ms))
            .try_fold(0, |longest_ms: i64, restart| {
                Some(longest_ms.max(restart.at_ms + restart.recovery_ms? - end_ms))
            });
        (wiped_server_count > 0).then_some(Eviction {
            wiped_server_count,
            quorum_return_ms: end_ms,
            first_write_ms: outage.recovery_ms,
            all_voting_ms,
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_vote_once_the_slowest_restart_does() {
        let outages = [Outage { start_ms: 1000, end_ms: Some(5000), recovery_ms: Some(700) }];
        let wipes = [FaultEntry {
            server: 0,
            scheduled_us: 0,
            applied_us: 2_000_000,
            action: Action::Wipe,
            mode: None,
            is_leader: false,
        }];
        let summarize = |faults, recovery_ms| {
            let restarts = [(5100, recovery_ms), (5000, Some(400))]
                .map(|(at_ms, recovery_ms)| Restart { server: 0, at_ms, recovery_ms });
            summarize_eviction(&outages, faults, &restarts)
                .map(|eviction| (eviction.first_write_ms, eviction.all_voting_ms))
        };
        assert_eq!(summarize(&wipes, Some(9000)), Some((Some(700), Some(9100))));
        assert_eq!(summarize(&wipes, None), Some((Some(700), None)));
        assert_eq!(summarize(&[], Some(9000)), None);
    }
}
