//! `qcf server export-batch`.

use std::{
    fs,
    path::PathBuf,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use qcf_server::{
    config::ServerConfig,
    replica::{ExportFiles, ExportRequest, ExportResult, ExportedBatch},
};

use super::ConfigArguments;
use crate::{
    commands::output_file::check_output_file,
    outcome::{CommandResult, OrBadInput, Report},
    progress::Progress,
};

/// A running server looks for a request every second.
const START_TIMEOUT: Duration = Duration::from_secs(15);
/// The largest batch has 4 GB, of which a peer sends 10 MB a second.
const EXPORT_TIMEOUT: Duration = Duration::from_secs(1800);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    server: ConfigArguments,
    /// Where to write the batch file
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The batch's slot [default: the latest with a finished batch]
    #[arg(long, value_name = "NUMBER")]
    slot: Option<u64>,
    /// The batch's index in its slot [default: the last finished one]
    #[arg(long, value_name = "NUMBER", requires = "slot")]
    index: Option<u16>,
}

pub fn run(Arguments { server, output, slot, index }: Arguments) -> CommandResult {
    let config = ServerConfig::load(&server.config).or_bad_input()?;
    check_output_file(&output, "batch file", |_| false).or_bad_input()?;
    let files = ExportFiles::new(&config.data_directory, rand::random());
    let _progress = Progress::start("Waiting for the server to collect the batch from its peers");
    let request = ExportRequest { slot, index };
    let _request_lock = files.submit_request(&request).with_context(|| {
        format!(
            "cannot write {}; run this as the server's user, in a network whose servers mix",
            files.get_request_path().display()
        )
    })?;
    let result = wait_for_export(&files).and_then(|batch| {
        fs::copy(files.get_batch_path(), &output)
            .with_context(|| format!("cannot write {}", output.display()))?;
        Ok(batch)
    });
    files.remove_all();
    let (batch, path) = (result?, output.display());
    let text = format!(
        "Wrote batch {} of slot {} to {path}. Audit it with: python -m verifier.mixing {path}",
        batch.index, batch.slot
    );
    Ok(Report::new(batch, text))
}

fn wait_for_export(files: &ExportFiles) -> Result<ExportedBatch> {
    let (path, start_time) = (files.get_request_path(), Instant::now());
    loop {
        let bytes = fs::read(files.get_result_path()).unwrap_or_default();
        if let Ok(result) = serde_json::from_slice::<ExportResult>(&bytes) {
            return result.map_err(|message| anyhow!(message));
        }
        ensure!(
            start_time.elapsed() < START_TIMEOUT || !path.try_exists()?,
            "the server has not started the export within {START_TIMEOUT:?}: it is stopped, or busy with another"
        );
        ensure!(
            start_time.elapsed() < EXPORT_TIMEOUT,
            "the server has not finished the export within {EXPORT_TIMEOUT:?}"
        );
        sleep(POLL_INTERVAL);
    }
}
