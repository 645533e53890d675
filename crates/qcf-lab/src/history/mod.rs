//! The history of a replay: JSON Lines, one [`Entry`] a line.
//! docs/development/lab-formats.md describes the format.
//!
//! The first line is [`Entry::Run`]. A checkpoint precedes every line that refers to it. Other
//! lines are in no particular order.

mod encoded;
mod operations;
mod servers;
mod votes;
mod writer;

use std::{
    fs::File,
    io::{self, BufRead, BufReader},
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use qcf_crypto::hash::hash_labeled;
use qcf_protocol::Checkpoint;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

pub use self::{encoded::Encoded, operations::*, servers::*, votes::*, writer::HistoryWriter};
use crate::trace;

/// Version 2 adds the `votes` and `invalid_block` lines, and the samples' `disk_bytes`. Version 3
/// adds the `phone` lines. In version 4 the servers mix, and it adds the `batch` lines. In
/// version 5 their entries have a salt. Version 6 adds the `upload` lines.
pub const HISTORY_VERSION: u32 = 6;
const FIRST_SERVER_MIXING_VERSION: u32 = 4;
/// In lines.
const PARSE_BATCH_SIZE: usize = 8192;

qcf_crypto::define_byte_array!(
    /// Names a checkpoint within a history. One header can have several certificates.
    CheckpointId,
    8
);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Entry {
    Run(Run),
    Checkpoint { id: CheckpointId, checkpoint: Checkpoint },
    Send(SendEntry),
    Fetch(FetchEntry),
    Phone(PhoneEntry),
    Upload(UploadEntry),
    Register(RegisterEntry),
    Shard(ShardEntry),
    Fault(FaultEntry),
    Crash(CrashEntry),
    Sample(SampleEntry),
    Commit(CommitEntry),
    Votes(VotesEntry),
    InvalidBlock(InvalidBlockEntry),
    Server(ServerEntry),
    Log(LogEntry),
    Batch(BatchEntry),
}

/// The setting of a replay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    pub version: u32,
    pub trace: trace::Header,
    /// The text of the network file, with every transition up to the end of the replay.
    pub network: String,
    /// Time 0 of the trace. Every other time in the history is relative to it.
    pub start_unix_ms: u64,
    /// When the lab began to undo the faults that the trace left in force.
    pub restore_us: i64,
    /// Why no quorum answered even after that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restore_error: Option<String>,
    /// The height that every server was given time to reach before its logs were dumped.
    pub final_height: u64,
    /// The round trip that the lab added to the links.
    pub added_round_trip_ms: u64,
    pub relay_delay_ms: u64,
    /// When a separate mix was killed or paused, before version 4.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub mix_faults_ms: Vec<MixFaultSpan>,
}

/// `start` and `end` are milliseconds from time 0.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MixFaultSpan {
    pub start: u64,
    pub end: u64,
    /// The mix's role in the slot of time 0. Releases before 0.3 did not record it.
    pub mix: Option<MixRole>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MixRole {
    Entry,
    Exit,
}

impl Run {
    pub fn has_server_mixing(&self) -> bool {
        self.version >= FIRST_SERVER_MIXING_VERSION
    }
}

impl CheckpointId {
    pub fn compute(checkpoint: &Checkpoint) -> Self {
        let digest = hash_labeled("qcf-lab-checkpoint", checkpoint);
        Self(std::array::from_fn(|index| digest.0[index]))
    }
}

impl Entry {
    /// Returns the line, with its newline.
    pub fn encode_line(&self) -> Vec<u8> {
        let mut line = serde_json::to_vec(self).expect("every entry has a JSON form");
        line.push(b'\n');
        line
    }
}

/// Opens a history. Returns its first line, and the later entries with their line numbers.
pub fn read_history(
    path: &Path,
) -> Result<(Run, impl Iterator<Item = Result<(usize, Entry)>> + use<>)> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let mut lines = BufReader::new(file).lines().zip(1..);
    let read_batch = move || {
        Some(Vec::from_iter(lines.by_ref().take(PARSE_BATCH_SIZE)))
            .filter(|batch| !batch.is_empty())
    };
    let mut entries = std::iter::from_fn(read_batch).flat_map(parse_lines);
    let first: Option<Result<(usize, Entry)>> = entries.next();
    let Some((_, Entry::Run(run))) = first.transpose()? else {
        bail!("{} does not start with a line of type \"run\"", path.display());
    };
    ensure!(
        (1..=HISTORY_VERSION).contains(&run.version),
        "history version {} is not supported",
        run.version
    );
    Ok((run, entries))
}

/// Parses `lines`, each with its number, in parallel.
fn parse_lines(lines: Vec<(io::Result<String>, usize)>) -> Vec<Result<(usize, Entry)>> {
    (lines.into_par_iter())
        .filter(|(line, _)| !line.as_ref().is_ok_and(|line| line.trim().is_empty()))
        .map(|(line, line_number)| {
            let parse = || anyhow::Ok(serde_json::from_str(line?.trim_start_matches('\u{feff}'))?);
            Ok((line_number, parse().with_context(|| format!("history line {line_number}"))?))
        })
        .collect()
}
