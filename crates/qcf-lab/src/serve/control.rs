//! What a supervisor and its server process tell each other, through files in the server's
//! directory. Files outlive a kill, so a restarted server is still isolated or Byzantine.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::Write,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use qcf_protocol::mixing::HopId;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::recorder::Recorder;
use crate::{
    history::{Encoded, InvalidBlockEntry, SignedVote},
    holds::Hold,
    trace::Mode,
};

pub type LieCounts = BTreeMap<Mode, u64>;

/// Written by the supervisor.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub mode: Option<Mode>,
    /// One of [`Mode::OF_MIXING`], and `mode` is none of those.
    #[serde(default)]
    pub mixing_mode: Option<Mode>,
    /// In Unix time.
    #[serde(default)]
    pub holds: Vec<Hold>,
    /// The servers that have a mode, and collude.
    pub byzantine_servers: BTreeSet<usize>,
    /// The servers whose messages are dropped.
    pub unreachable: BTreeSet<usize>,
    /// Half the round trip that is added to every request from a relay.
    pub link_delay_us: u64,
    /// Added to every message to the server of each index. Any other peer gets `link_delay_us`.
    #[serde(default)]
    pub peer_delays_us: Vec<u64>,
    #[serde(default)]
    pub known_hops: KnownHops,
}

/// The hops of each batch that keep the order of their rows, as if an observer knew their permutations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum KnownHops {
    #[default]
    None,
    /// The most that f servers can take. The slot selects the other hop.
    AllButOne,
    All,
}

/// Written by the supervisor, and removed by the server once it has written a [`DumpResult`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DumpRequest {
    pub server: usize,
    /// The server answers once a checkpoint of this height is readable from its disk.
    pub min_height: u64,
    pub has_leaves: bool,
}

/// The height of a dump, or why it failed.
pub type DumpResult = Result<u64, String>;

/// The paths of the files.
#[derive(Clone)]
pub struct ControlFiles {
    pub settings: PathBuf,
    /// The trace whose backlog the server writes at its first start, when it removes this file.
    pub backlog_trace: PathBuf,
    /// The backlog of `qcf-lab desk`, which a server writes when it starts without a block.
    pub desk_backlog: PathBuf,
    pub lie_counts: PathBuf,
    /// One `CommitEntry` a line.
    pub commits: PathBuf,
    /// One encoded `SignedVote` a line.
    pub votes: PathBuf,
    /// One `InvalidBlockEntry` a line.
    pub invalid_blocks: PathBuf,
    pub dump_request: PathBuf,
    pub dump_result: PathBuf,
    /// The `log` lines of the last dump.
    pub dump: PathBuf,
}

/// The server's view of its settings, shared by all of its hooks.
pub struct Control {
    files: ControlFiles,
    settings: RwLock<Arc<Settings>>,
    /// When the mode last changed, or the process started.
    mode_start: Mutex<Instant>,
    unsaved_lies: Mutex<LieCounts>,
    votes: Recorder<Encoded<SignedVote>>,
    invalid_blocks: Recorder<InvalidBlockEntry>,
}

impl KnownHops {
    pub fn includes(self, hop: &HopId, hop_count: usize) -> bool {
        match self {
            Self::None => false,
            Self::AllButOne => u64::from(hop.index) != hop.batch.slot % hop_count as u64,
            Self::All => true,
        }
    }
}

impl ControlFiles {
    pub fn new(server_directory: &Path) -> Self {
        let get_path = |name| server_directory.join(format!("lab-{name}"));
        Self {
            settings: get_path("settings.json"),
            backlog_trace: get_path("backlog-trace.jsonl"),
            desk_backlog: get_path("desk-backlog.json"),
            lie_counts: get_path("lies.json"),
            commits: get_path("commits.jsonl"),
            votes: get_path("votes.jsonl"),
            invalid_blocks: get_path("invalid-blocks.jsonl"),
            dump_request: get_path("dump-request.json"),
            dump_result: get_path("dump-result.json"),
            dump: get_path("dump.jsonl"),
        }
    }
}

impl Control {
    pub fn new(files: ControlFiles) -> Self {
        let settings = RwLock::new(Arc::new(read_json(&files.settings).unwrap_or_default()));
        Self {
            settings,
            mode_start: Mutex::new(Instant::now()),
            unsaved_lies: Mutex::default(),
            votes: Recorder::start(files.votes.clone()),
            invalid_blocks: Recorder::start(files.invalid_blocks.clone()),
            files,
        }
    }

    pub fn get_settings(&self) -> Arc<Settings> {
        self.settings.read().clone()
    }

    fn get_mode(&self) -> Option<Mode> {
        self.settings.read().mode
    }

    pub fn get_mode_age(&self) -> Duration {
        self.mode_start.lock().elapsed()
    }

    /// Keeps a message of the vote channel that this server signed, for the history.
    pub fn record_vote(&self, message: &Bytes) {
        if let Some(vote) = SignedVote::decode(message) {
            self.votes.record_value(Encoded(vote));
        }
    }

    pub fn record_invalid_block(&self, entry: InvalidBlockEntry) {
        self.invalid_blocks.record_value(entry);
    }

    /// Counts one lie for the history.
    pub fn record_lie(&self, mode: Mode) {
        *self.unsaved_lies.lock().entry(mode).or_default() += 1;
    }

    /// Reloads the settings, and adds the new lies to their file.
    pub(super) fn synchronize(&self) -> Result<()> {
        if let Some(settings) = read_json::<Settings>(&self.files.settings) {
            if settings.mode != self.get_mode() {
                *self.mode_start.lock() = Instant::now();
            }
            *self.settings.write() = Arc::new(settings);
        }
        let new_lies = std::mem::take(&mut *self.unsaved_lies.lock());
        if new_lies.is_empty() {
            return Ok(());
        }
        let mut counts: LieCounts = read_json(&self.files.lie_counts).unwrap_or_default();
        for (mode, count) in new_lies {
            *counts.entry(mode).or_default() += count;
        }
        write_json(&self.files.lie_counts, &counts)
    }
}

/// Returns `None` if the file is missing or damaged.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Option<T> {
    serde_json::from_slice(&std::fs::read(path).ok()?).ok()
}

/// Replaces the file atomically. It does not sync, which would delay the server's own syncs.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let write = || -> Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(Path::new(".")))?;
        file.write_all(&serde_json::to_vec(value)?)?;
        Ok(file.persist(path).map(drop)?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Skips the lines that a power loss damaged, and a missing file.
pub fn read_json_lines<T: DeserializeOwned>(path: &Path) -> Vec<T> {
    let text = std::fs::read(path).unwrap_or_default();
    text.split(|byte| *byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok()).collect()
}

/// It does not sync.
pub(super) fn append_json_line(path: &Path, value: &impl Serialize) -> Result<()> {
    let mut line = serde_json::to_vec(value)?;
    line.push(b'\n');
    let append = || File::options().append(true).create(true).open(path)?.write_all(&line);
    append().with_context(|| format!("cannot write {}", path.display()))
}
