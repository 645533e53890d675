//! The agreed logs, as the reference server read them from its disk after the run.

use std::{
    collections::{HashMap, HashSet},
    convert::Infallible,
    ops::Range,
};

use anyhow::{Context, Result, ensure};
use qcf_protocol::{
    Digest, LogId, Network,
    merkle::{Frontier, compute_root},
};
use rayon::prelude::*;

use crate::history::Run;

/// The lab dumps the logs within this long after it begins to undo the faults.
const MAX_DUMP_DELAY_MS: u64 = 600_000;

#[derive(Default)]
pub struct AgreedLogs {
    logs: HashMap<LogId, AgreedLog>,
    /// Earlier periods may have been deleted before the dump.
    first_period: u32,
}

pub struct AgreedLog {
    /// Level `h` holds the root of each complete subtree of `2^h` leaves.
    levels: Vec<Vec<Digest>>,
    /// The positions of the leaves, sorted by leaf.
    sorted_positions: Vec<usize>,
}

impl AgreedLogs {
    pub fn new(leaves: Vec<(LogId, Vec<Digest>)>, network: &Network, run: &Run) -> Self {
        let restore_ms = run.start_unix_ms.saturating_add_signed(run.restore_us / 1000);
        let last_ms = restore_ms.saturating_add(MAX_DUMP_DELAY_MS);
        let surely_retained = *network.get_schedule().get_retained_periods(last_ms).start();
        let first_period = leaves.iter().map(|(log, _)| log.period).fold(surely_retained, u32::min);
        let logs = leaves.into_par_iter().map(|(log, leaves)| (log, AgreedLog::new(leaves)));
        Self { logs: logs.collect(), first_period }
    }

    pub fn list_logs(&self) -> Vec<(LogId, &AgreedLog)> {
        let mut logs: Vec<_> = self.logs.iter().map(|(id, log)| (*id, log)).collect();
        logs.sort_unstable_by_key(|(id, _)| *id);
        logs
    }

    pub fn is_deleted(&self, log: LogId) -> bool {
        log.period < self.first_period
    }

    pub fn find_positions(&self, log: LogId, leaf: &Digest) -> &[usize] {
        let Some(AgreedLog { levels, sorted_positions }) = self.logs.get(&log) else { return &[] };
        let start = sorted_positions.partition_point(|&position| levels[0][position] < *leaf);
        let end = sorted_positions.partition_point(|&position| levels[0][position] <= *leaf);
        &sorted_positions[start..end]
    }

    /// Fails if `log` has no such positions.
    pub fn get_leaves(&self, log: LogId, positions: Range<u64>) -> Result<&[Digest]> {
        let leaves = self.logs.get(&log).map_or(&[][..], |log| &log.levels[0]);
        leaves.get(positions.start as usize..positions.end as usize).with_context(|| {
            format!("the agreed {log:?} has {} records, and lacks {positions:?}", leaves.len())
        })
    }

    /// Checks that the first `length` records of `log` have `root`, unless the log is deleted.
    pub fn check_prefix(&self, log: LogId, length: u64, root: &Digest) -> Result<()> {
        if self.is_deleted(log) {
            return Ok(());
        }
        self.get_leaves(log, 0..length)?;
        let Ok(prefix) = Frontier::build(length, |subtree| {
            let height = (subtree.end - subtree.start).ilog2();
            let level = &self.logs[&log].levels[height as usize];
            Ok::<_, Infallible>(level[(subtree.start >> height) as usize])
        });
        let is_prefix = prefix.compute_root() == *root;
        ensure!(is_prefix, "its first {length} records differ from the agreed {log:?}");
        Ok(())
    }

    /// Says how many of `logs` cannot be compared with the servers' disks, if any.
    pub fn describe_deleted(&self, logs: impl Iterator<Item = LogId>) -> Option<String> {
        let count = logs.filter(|log| self.is_deleted(*log)).collect::<HashSet<_>>().len();
        (count > 0).then(|| {
            format!("{count} logs were deleted before the dump; only their proofs were checked")
        })
    }
}

impl AgreedLog {
    fn new(leaves: Vec<Digest>) -> Self {
        let mut sorted_positions: Vec<_> = (0..leaves.len()).collect();
        sorted_positions.sort_by_key(|&position| leaves[position]);
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            levels.push(level.chunks_exact(2).map(compute_root).collect());
        }
        Self { levels, sorted_positions }
    }

    pub fn get_length(&self) -> u64 {
        self.levels[0].len() as u64
    }

    /// Returns two positions that hold the same record.
    pub fn find_duplicate(&self) -> Option<&[usize]> {
        let leaves = &self.levels[0];
        self.sorted_positions.windows(2).find(|pair| leaves[pair[0]] == leaves[pair[1]])
    }
}
