//! Merges each trace's history and writes its report, while the hosts prepare the next trace.

use std::{
    fs::File,
    io::Write,
    path::{Path, PathBuf},
    thread::JoinHandle,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;

use crate::{
    history::Entry,
    report::{Report, write_report},
};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The result files of one trace.
#[derive(Clone)]
pub struct Outputs {
    pub name: String,
    pub history_file: PathBuf,
    pub report_file: PathBuf,
}

/// One thread for each finished trace. Threads outlive the runtimes, which a failure shuts down.
#[derive(Default)]
pub(super) struct ResultWriter(Mutex<Vec<JoinHandle<Result<Report>>>>);

impl ResultWriter {
    /// Starts to write a history of `entries` and then the files `parts`, which it removes.
    pub fn start_writing(&self, outputs: Outputs, entries: Vec<Entry>, parts: Vec<PathBuf>) {
        let Outputs { name, history_file, report_file } = outputs;
        self.0.lock().push(std::thread::spawn(move || {
            let start = Instant::now();
            let result = merge_history(&history_file, &entries, &parts)
                .with_context(|| format!("cannot write {}", history_file.display()))
                .and_then(|()| write_report(&history_file, &report_file));
            match &result {
                Ok(report) => {
                    let (summary, duration) = (report.format_summary(), start.elapsed());
                    tracing::info!("Result of {name}: {summary}; checked in {duration:.1?}");
                }
                Err(error) => tracing::error!("No result for {name}: {error:#}"),
            }
            result
        }));
    }

    pub async fn wait_until_idle(&self) {
        while !self.0.lock().iter().all(JoinHandle::is_finished) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Blocks until every report is written, and returns them in the order of their traces.
    pub fn take_reports(&self) -> Result<Vec<Report>> {
        let threads = std::mem::take(&mut *self.0.lock());
        let results = Vec::from_iter(threads.into_iter().map(JoinHandle::join));
        results
            .into_iter()
            .map(|result| result.map_err(|_| anyhow!("the checker panicked"))?)
            .collect()
    }
}

fn merge_history(path: &Path, entries: &[Entry], parts: &[PathBuf]) -> Result<()> {
    let mut file = File::create(path)?;
    for entry in entries {
        file.write_all(&entry.encode_line())?;
    }
    for part in parts {
        std::io::copy(&mut File::open(part)?, &mut file)?;
        std::fs::remove_file(part)?;
    }
    Ok(())
}
