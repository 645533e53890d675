//! Starts and stops the runtime of a server, with the thread of its vote journal.

use std::{
    io,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    thread,
    time::{Instant, SystemTime},
};

use commonware_runtime::{
    Runner as _,
    tokio::{Config, Runner},
};
use tempfile::TempDir;
use tokio::sync::oneshot;

use super::{ProcessContext, storage::JournalQueue};
use crate::vote_journal::VoteJournal;

/// Bounds the threads that peers' page queries can start.
const MAX_BLOCKING_THREAD_COUNT: usize = 32;
/// A file system in memory.
const MEMORY_DIRECTORY: &str = "/dev/shm";

impl ProcessContext {
    /// Runs `body` on a new runtime whose storage is `journal`. A failure of that storage cancels `body`,
    /// and is returned. Without a journal, no blob can be opened.
    pub fn run<T>(
        journal: Option<VoteJournal>,
        body: impl AsyncFnOnce(Self) -> T,
    ) -> io::Result<T> {
        let unused_directory = create_unused_directory()?;
        let config = Config::new()
            .with_storage_directory(unused_directory.path())
            .with_max_blocking_threads(MAX_BLOCKING_THREAD_COUNT);
        let (journal, run_jobs) = JournalQueue::new(journal);
        let (result_sender, journal_result) = oneshot::channel();
        let builder = thread::Builder::new().name("qcf-votes".into());
        let thread = builder.spawn(|| _ = result_sender.send(run_jobs()))?;
        let run_body = |inner| async {
            drop(unused_directory);
            let origin = (SystemTime::now(), Instant::now());
            tokio::select! {
                value = body(Self { inner, origin, journal: journal.clone() }) => Ok(value),
                Ok(Err(error)) = journal_result => Err(io::Error::other(error)),
            }
        };
        let result = catch_unwind(AssertUnwindSafe(|| Runner::new(config).start(run_body)));
        // The thread holds the journal's lock.
        journal.stop_thread();
        thread.join().and(result).unwrap_or_else(|panic| resume_unwind(panic))
    }
}

/// The library's runtime needs a directory for its own storage, which nothing uses. On Linux it
/// calls `syncfs` there, and so waits for all that any process has written to that file system.
fn create_unused_directory() -> io::Result<TempDir> {
    TempDir::with_prefix_in("qcf-", MEMORY_DIRECTORY).or_else(|error| {
        if cfg!(target_os = "linux") {
            tracing::warn!(%error, "cannot write to {MEMORY_DIRECTORY}, so the start waits until the file system of the temporary directory is synced");
        }
        TempDir::with_prefix("qcf-")
    })
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::fs;

    use super::*;

    /// The library keeps this lock file open in the directory whose file system it syncs.
    const LIBRARY_LOCK_NAME: &str = ".hold";

    #[test]
    fn a_start_syncs_only_a_file_system_in_memory() {
        let list_open_files = async |_| {
            let descriptors = fs::read_dir("/proc/self/fd").unwrap().flatten();
            Vec::from_iter(descriptors.flat_map(|entry| fs::read_link(entry.path())))
        };
        let mut paths = ProcessContext::run(None, list_open_files).unwrap();
        paths.retain(|path| path.to_string_lossy().contains(LIBRARY_LOCK_NAME));
        assert!(paths.iter().any(|path| path.starts_with("/dev/shm")), "{paths:?}");
    }
}
