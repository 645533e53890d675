//! What a supervisor and its server process tell each other, through files in the server's
//! directory. Files outlive a kill, so a restarted server is still isolated or Byzantine.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::Write,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::trace::Mode;

pub type LieCounts = BTreeMap<Mode, u64>;

/// Written by the supervisor.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub mode: Option<Mode>,
    /// The servers whose messages are dropped.
    pub unreachable: BTreeSet<usize>,
    /// Added to every message to another server.
    pub link_delay_us: u64,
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
    pub lie_counts: PathBuf,
    /// One `CommitEntry` a line.
    pub commits: PathBuf,
    pub dump_request: PathBuf,
    pub dump_result: PathBuf,
    /// The `log` lines of the last dump.
    pub dump: PathBuf,
}

/// The server's view of its settings, shared by all of its hooks.
pub struct Control {
    files: ControlFiles,
    settings: RwLock<Arc<Settings>>,
    unsaved_lies: Mutex<LieCounts>,
}

impl ControlFiles {
    pub fn new(server_directory: &Path) -> Self {
        let get_path = |name| server_directory.join(format!("lab-{name}"));
        Self {
            settings: get_path("settings.json"),
            lie_counts: get_path("lies.json"),
            commits: get_path("commits.jsonl"),
            dump_request: get_path("dump-request.json"),
            dump_result: get_path("dump-result.json"),
            dump: get_path("dump.jsonl"),
        }
    }
}

impl Control {
    pub fn new(files: ControlFiles) -> Self {
        let settings = RwLock::new(Arc::new(read_json(&files.settings).unwrap_or_default()));
        Self { files, settings, unsaved_lies: Mutex::default() }
    }

    pub fn get_settings(&self) -> Arc<Settings> {
        self.settings.read().clone()
    }

    /// Returns how the server lies now, or `None` while it is honest.
    pub fn get_mode(&self) -> Option<Mode> {
        self.settings.read().mode
    }

    /// Counts one lie for the history.
    pub fn record_lie(&self, mode: Mode) {
        *self.unsaved_lies.lock().entry(mode).or_default() += 1;
    }

    /// Reloads the settings, and adds the new lies to their file.
    pub(super) fn synchronize(&self) -> Result<()> {
        if let Some(settings) = read_json(&self.files.settings) {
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
