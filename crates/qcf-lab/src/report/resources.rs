//! The resource use of one server or relay, from its samples.

use serde::Serialize;

use crate::history::{FaultEntry, SampleEntry};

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
    let pairs = samples.array_windows().filter(|[first, second]| first.pid == second.pid);
    let (mut elapsed_us, mut cpu_ms, mut disk_read_bytes) = (0, 0, 0);
    let mut active_sums = [0u64; 7];
    for [first, second] in pairs {
        let interval_us = (second.at_us - first.at_us) as u64;
        let interval_cpu_ms = second.cpu_ms.saturating_sub(first.cpu_ms);
        elapsed_us += interval_us;
        cpu_ms += interval_cpu_ms;
        disk_read_bytes += second.disk_read_bytes.saturating_sub(first.disk_read_bytes);
        if let (Some(before), Some(after)) = (&first.status, &second.status)
            && before.is_active
        {
            let increments = [
                interval_us,
                interval_cpu_ms,
                after.height.saturating_sub(before.height),
                after.peer_messages_sent.saturating_sub(before.peer_messages_sent),
                after.peer_bytes_sent.saturating_sub(before.peer_bytes_sent),
                after.agreement_messages_sent.saturating_sub(before.agreement_messages_sent),
                after.agreement_bytes_sent.saturating_sub(before.agreement_bytes_sent),
            ];
            active_sums = std::array::from_fn(|index| active_sums[index] + increments[index]);
        }
    }
    let [active_us, active_cpu_ms, block_count, message_count, byte_count, vote_count, vote_bytes] =
        active_sums;
    Resources {
        index,
        cpu_cores: divide(cpu_ms * 1000, elapsed_us),
        max_memory_bytes: samples.iter().map(|sample| sample.memory_bytes).max().unwrap_or(0),
        disk_read_bytes,
        disk_bytes: None,
        max_timeout_factor: samples.iter().filter_map(get_timeout_factor).max(),
        agreement: (block_count > 0).then(|| AgreementCost {
            blocks_per_s: divide(block_count * 1_000_000, active_us),
            cpu_ms_per_block: divide(active_cpu_ms, block_count),
            peer_messages_per_block: divide(message_count, block_count),
            peer_bytes_per_block: divide(byte_count, block_count),
            peer_bytes_per_s: divide(byte_count * 1_000_000, active_us),
            agreement_messages_per_block: divide(vote_count, block_count),
            agreement_bytes_per_block: divide(vote_bytes, block_count),
            agreement_bytes_per_s: divide(vote_bytes * 1_000_000, active_us),
        }),
    }
}

pub fn get_timeout_factor(sample: &SampleEntry) -> Option<u32> {
    sample.status.as_ref().map(|status| status.timeout_factor)
}

/// Returns the quotient with three decimals, or 0 if `denominator` is 0.
pub fn divide(numerator: u64, denominator: u64) -> f64 {
    match denominator {
        0 => 0.0,
        _ => (numerator as f64 / denominator as f64 * 1000.0).round() / 1000.0,
    }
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
    use crate::history::{ProcessKind, StatusSample};
    use crate::trace::Action;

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
