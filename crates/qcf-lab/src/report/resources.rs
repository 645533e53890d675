//! The resource use of one server or relay, from its samples.

use serde::Serialize;

use crate::{
    history::{FaultEntry, SampleEntry, StatusSample},
    statistics::compute_ratio,
};

/// Rates cover the time in which the process ran and, for peer traffic, answered.
#[derive(Debug, Default, Serialize)]
pub struct Resources {
    pub index: usize,
    pub cpu_cores: f64,
    pub max_memory_bytes: u64,
    /// Read from storage after time 0, not from the page cache.
    pub disk_read_bytes: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk_bytes: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_timeout_factor: Option<u32>,
    #[serde(flatten)]
    pub agreement: Option<AgreementCost>,
}

/// One `restart` of the trace.
#[derive(Debug, Serialize)]
pub struct Restart {
    pub server: usize,
    pub at_ms: i64,
    /// Until the server voted again. `None` if it was stopped again or the trace ended first.
    pub recovery_ms: Option<i64>,
}

#[derive(Debug, Serialize)]
pub struct AgreementCost {
    pub blocks_per_s: f64,
    pub cpu_ms_per_block: f64,
    pub peer_messages_per_block: f64,
    pub peer_bytes_per_block: f64,
    pub peer_bytes_per_s: f64,
    /// Votes and certificates only.
    pub agreement_messages_per_block: f64,
    pub agreement_bytes_per_block: f64,
    pub agreement_bytes_per_s: f64,
}

/// `samples` are those of one process index, in order of time.
pub fn summarize_samples(index: usize, samples: &[SampleEntry]) -> Resources {
    // Counters restart with the process.
    let intervals =
        Vec::from_iter(samples.array_windows().filter(|[first, second]| first.pid == second.pid));
    let sum = |get_counter: fn(&SampleEntry) -> u64| sum_increments(&intervals, get_counter);
    Resources {
        index,
        cpu_cores: compute_ratio(sum(|sample| sample.cpu_ms) * 1000, sum(get_time_us)),
        max_memory_bytes: samples.iter().map(|sample| sample.memory_bytes).max().unwrap_or(0),
        disk_read_bytes: sum(|sample| sample.disk_read_bytes),
        disk_bytes: None,
        max_timeout_factor: samples.iter().filter_map(get_timeout_factor).max(),
        agreement: compute_agreement_cost(intervals),
    }
}

/// Returns `None` unless the process committed a block while it was active.
fn compute_agreement_cost(mut intervals: Vec<&[SampleEntry; 2]>) -> Option<AgreementCost> {
    intervals.retain(|[first, second]| {
        first.status.as_ref().is_some_and(|status| status.is_active) && second.status.is_some()
    });
    let sum_status = |get_counter: fn(&StatusSample) -> u64| {
        sum_increments(&intervals, |sample| sample.status.as_ref().map_or(0, get_counter))
    };
    let (block_count, duration_us) =
        (sum_status(|status| status.height), sum_increments(&intervals, get_time_us));
    let divide_by_blocks = |count| compute_ratio(count, block_count);
    let divide_by_seconds = |count: u64| compute_ratio(count * 1_000_000, duration_us);
    let peer_bytes = sum_status(|status| status.peer_bytes_sent);
    let agreement_bytes = sum_status(|status| status.agreement_bytes_sent);
    (block_count > 0).then(|| AgreementCost {
        blocks_per_s: divide_by_seconds(block_count),
        cpu_ms_per_block: divide_by_blocks(sum_increments(&intervals, |sample| sample.cpu_ms)),
        peer_messages_per_block: divide_by_blocks(sum_status(|status| status.peer_messages_sent)),
        peer_bytes_per_block: divide_by_blocks(peer_bytes),
        peer_bytes_per_s: divide_by_seconds(peer_bytes),
        agreement_messages_per_block: divide_by_blocks(sum_status(|status| {
            status.agreement_messages_sent
        })),
        agreement_bytes_per_block: divide_by_blocks(agreement_bytes),
        agreement_bytes_per_s: divide_by_seconds(agreement_bytes),
    })
}

fn sum_increments(
    intervals: &[&[SampleEntry; 2]],
    get_counter: impl Fn(&SampleEntry) -> u64,
) -> u64 {
    intervals
        .iter()
        .map(|[first, second]| get_counter(second).saturating_sub(get_counter(first)))
        .sum()
}

fn get_time_us(sample: &SampleEntry) -> u64 {
    sample.at_us.max(0) as u64
}

pub fn get_timeout_factor(sample: &SampleEntry) -> Option<u32> {
    sample.status.as_ref().map(|status| status.timeout_factor)
}

/// `samples` are those of the server that `restart` started, in order of time.
pub fn measure_restart(restart: &FaultEntry, samples: &[SampleEntry]) -> Restart {
    let later = &samples[samples.partition_point(|sample| sample.at_us < restart.applied_us)..];
    let mut process = later.iter().take_while(|sample| sample.pid == later[0].pid);
    let active =
        process.find(|sample| sample.status.as_ref().is_some_and(|status| status.is_active));
    Restart {
        server: restart.server,
        at_ms: restart.applied_us / 1000,
        recovery_ms: active.map(|sample| (sample.at_us - restart.applied_us) / 1000),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{history::ProcessKind, trace::Action};

    #[test]
    fn counters_that_restart_with_the_process_are_not_subtracted() {
        let rows = [(1, 500, 10, true), (1, 700, 14, true), (2, 0, 0, false), (2, 400, 14, true)];
        let samples: Vec<_> = (0..)
            .zip(rows)
            .map(|(second, (pid, cpu_ms, height, is_active))| SampleEntry {
                process: ProcessKind::Server,
                index: 3,
                at_us: second * 1_000_000,
                pid,
                cpu_ms,
                memory_bytes: cpu_ms,
                disk_read_bytes: cpu_ms,
                disk_bytes: None,
                audit_cache_bytes: None,
                status: Some(StatusSample {
                    is_active,
                    height,
                    peer_messages_sent: height * 39,
                    ..StatusSample::default()
                }),
            })
            .collect();
        let resources = summarize_samples(3, &samples);
        assert_eq!((resources.cpu_cores, resources.max_memory_bytes), (0.3, 700));
        assert_eq!(resources.disk_read_bytes, 600);
        let restart = FaultEntry {
            server: 3,
            scheduled_us: 0,
            applied_us: 1_500_000,
            action: Action::Restart,
            mode: None,
            is_leader: false,
        };
        assert_eq!(measure_restart(&restart, &samples).recovery_ms, Some(1500));
        assert_eq!(measure_restart(&restart, &samples[..3]).recovery_ms, None);
        let agreement = resources.agreement.unwrap();
        assert_eq!((agreement.blocks_per_s, agreement.peer_messages_per_block), (4.0, 39.0));
    }
}
