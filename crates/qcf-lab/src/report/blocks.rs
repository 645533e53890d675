//! The servers' own gaps. Those between acceptances include the clients' search for a server.

use std::ops::Range;

use serde::Serialize;

/// Times are from time 0. A block counts when the first server commits it.
#[derive(Debug, PartialEq, Serialize)]
pub struct BlockGaps {
    /// Without the gaps that contain an outage.
    pub longest_gap_ms: i64,
    pub longest_gap_start_ms: i64,
    /// From the end of each outage that a block followed to that block.
    pub recovery_ms: Vec<i64>,
}

impl BlockGaps {
    /// `commits_us` is in order of height. Only gaps that end within `load_us` count, since an idle
    /// leader waits.
    pub fn new(commits_us: &[i64], outages_us: &[Range<i64>], load_us: Range<i64>) -> Self {
        let gaps = commits_us.array_windows().map(|&[start, end]| start..end);
        let is_in_service = |gap: &Range<i64>| {
            load_us.contains(&gap.end)
                && outages_us.iter().all(|outage| gap.end < outage.start || outage.end < gap.start)
        };
        let gap = gaps
            .filter(is_in_service)
            .map(|gap| gap.start.max(load_us.start)..gap.end)
            .max_by_key(|gap| gap.end - gap.start)
            .unwrap_or_default();
        let measure_recovery = |outage: &Range<i64>| {
            Some((commits_us.iter().find(|time_us| **time_us > outage.end)? - outage.end) / 1000)
        };
        Self {
            longest_gap_ms: (gap.end - gap.start) / 1000,
            longest_gap_start_ms: gap.start / 1000,
            recovery_ms: outages_us.iter().filter_map(measure_recovery).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outages_and_idle_times_are_no_gaps() {
        let commits_us = [-9000, 100, 700, 900, 6200, 6400, 20_000].map(|time_ms| time_ms * 1000);
        let outage_us = 1_000_000..5_000_000;
        let expected =
            BlockGaps { longest_gap_ms: 600, longest_gap_start_ms: 100, recovery_ms: vec![1200] };
        assert_eq!(BlockGaps::new(&commits_us, &[outage_us], 0..7_000_000), expected);
    }
}
