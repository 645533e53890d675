//! Writes history lines from many tasks.

use std::{
    collections::HashSet,
    fs::File,
    io::{self, BufWriter, Write},
    path::Path,
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use qcf_protocol::{Checkpoint, SavedProof};

use super::{CheckpointId, Entry, ReceiptEvidence};

/// A part of a history. Lines are encoded outside the lock, and a write only fills the page cache.
pub struct HistoryWriter(Mutex<State>);

struct State {
    file: BufWriter<File>,
    checkpoints: HashSet<CheckpointId>,
    first_error: Option<io::Error>,
}

impl HistoryWriter {
    pub fn create(path: &Path) -> Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        let file = BufWriter::with_capacity(1 << 16, file);
        Ok(Self(Mutex::new(State { file, checkpoints: HashSet::new(), first_error: None })))
    }

    /// An error is reported by [`Self::flush`].
    pub fn write_entry(&self, entry: &Entry) {
        let line = entry.encode_line();
        self.0.lock().write_line(&line);
    }

    /// Writes `checkpoint` unless it was written before, and returns its id.
    pub fn write_checkpoint(&self, checkpoint: &Checkpoint) -> CheckpointId {
        let id = CheckpointId::compute(checkpoint);
        let mut state = self.0.lock();
        if state.checkpoints.insert(id) {
            state.write_line(
                &Entry::Checkpoint { id, checkpoint: checkpoint.clone() }.encode_line(),
            );
        }
        id
    }

    /// Writes the checkpoint of `proof`, and returns the rest of it.
    pub fn write_receipt(&self, proof: &SavedProof) -> ReceiptEvidence {
        ReceiptEvidence::new(proof, self.write_checkpoint(&proof.checkpoint))
    }

    pub fn flush(&self) -> Result<()> {
        let mut state = self.0.lock();
        let result = state.first_error.take().map_or_else(|| state.file.flush(), Err);
        result.context("cannot write the history")
    }
}

impl State {
    fn write_line(&mut self, line: &[u8]) {
        if let Err(error) = self.file.write_all(line) {
            self.first_error.get_or_insert(error);
        }
    }
}
