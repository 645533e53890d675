//! Times the fetch of a tip desk, whose mailbox holds the requests to every desk.

use std::{path::Path, time::Instant};

use anyhow::{Context, Result, ensure};
use qcf::{cluster::Program, outcome::Exit, progress::Progress};
use qcf_client::{Core, Timing};
use qcf_crypto::ibe::Ephemeral;
use qcf_protocol::{Address, LogId, Network, Parameters, Plaintext, Record, RecordKind};
use qcf_server::InitialLogs;
use rand::{SeedableRng, rngs::StdRng};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{
    history::FetchOutcome,
    phone::{FetchOutput, build_client_command, idle::Series},
    reference::MAILBOX_BITS,
    replay::files::copy_directory,
    temporary_cluster::TemporaryCluster,
};

const DESK_ADDRESS: &str = "tips@news.example";
const PROFILE_NAME: &str = "desk";
const NOTE_SIZE: usize = 120;
/// Each server holds them in memory at its start: 1.3 GB.
const MAX_RECORD_COUNT: u64 = 4_000_000;
/// A fetch downloads this many records at least, on a disk with 1 GiB free.
const MIN_FETCH_RECORD_COUNT: u64 = 700_000;

/// The content of the desk's mailbox. The defaults are those of the busiest desk after a peak hour.
#[derive(Clone, Copy, Serialize, Deserialize, clap::Args)]
pub struct DeskBacklog {
    /// The records in the desk's mailbox
    #[arg(long = "records", value_name = "COUNT", default_value_t = 600_000)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MAX_RECORD_COUNT))]
    pub record_count: u64,
    /// How many of them are requests to this desk
    #[arg(long = "requests", value_name = "COUNT", default_value_t = 94_000)]
    pub request_count: u64,
}

impl DeskBacklog {
    pub fn validate(self) -> Result<()> {
        let Self { record_count, request_count } = self;
        ensure!(
            request_count <= record_count,
            "--requests {request_count} exceeds --records {record_count}"
        );
        Ok(())
    }

    /// Returns the same records on every server.
    pub fn generate_initial_logs(self, network: &Network) -> Result<InitialLogs> {
        let (address, schedule) = (Address::parse(DESK_ADDRESS)?, network.get_schedule());
        let layout = network.get_config().parameters.get_layout(0);
        let log =
            LogId { period: 0, mailbox: layout.get_mailbox(&network.select_mailbox(&address)) };
        let expiry_s = (schedule.start_ms / 1000) as u32;
        // A client pairs each record's point, whether or not it repeats.
        let cover_point = Ephemeral::from_seed(&[0; 32]).get_point();
        let create_record = |position: u64| {
            let mut rng = StdRng::seed_from_u64(position);
            if !self.has_request(position) {
                return Record::create_cover(&cover_point, expiry_s, &mut rng);
            }
            let plaintext = Plaintext::new(RecordKind::Request, format_note(position).as_bytes());
            let plaintext = plaintext.expect("NOTE_SIZE fits in a record");
            let ephemeral = Ephemeral::generate(&mut rng);
            Record::encrypt(network, &address, log, expiry_s, &ephemeral, &plaintext).0
        };
        let records = (0..self.record_count).into_par_iter().map(create_record).collect();
        Ok(Box::new(std::iter::once((log.mailbox, records))))
    }

    /// Spreads the requests evenly.
    fn has_request(self, position: u64) -> bool {
        position * self.request_count % self.record_count < self.request_count
    }

    fn check_outputs(self, outputs: &[FetchOutput]) -> Result<()> {
        let freshness = outputs.last().map(|output| output.freshness);
        ensure!(freshness == Some(FetchOutcome::Fresh), "the last fetch is {freshness:?}");
        let messages = outputs.iter().flat_map(|output| &output.messages);
        let requests = messages.filter(|message| message.kind == "request");
        let positions = (0..self.record_count).filter(|position| self.has_request(*position));
        ensure!(
            requests.clone().map(|request| request.note.clone()).eq(positions.map(format_note)),
            "the fetch's {} requests are not the expected {} in their order",
            requests.count(),
            self.request_count
        );
        Ok(())
    }
}

/// Fetches `backlog` on `core_count` cores with each of `executables` in turn, `run_count` times.
/// With `holds_cluster`, then prints the network file's path and waits for the end of standard input.
pub fn measure_desk_fetches(
    executables: &[Box<Path>],
    backlog: DeskBacklog,
    core_count: u16,
    run_count: u16,
    holds_cluster: bool,
) -> Result<Vec<Series>> {
    let progress = Progress::start("Filling the mailbox");
    let (address, mut parameters) = (Address::parse(DESK_ADDRESS)?, Parameters::new(MAILBOX_BITS));
    parameters.layouts[0].desks.insert(address.clone());
    let cluster = TemporaryCluster::start_with_backlog(parameters, backlog)?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let core =
            Core::new(cluster.network.clone(), cluster.create_transport(), Timing::default());
        cluster.register(&cluster.create_client(&core, PROFILE_NAME)?, &address).await
    })?;
    let create_series = |executable: &Path| Series {
        executable: executable.into(),
        record_count: backlog.record_count,
        waits_ms: Vec::new(),
    };
    let mut all_series: Vec<_> = executables.iter().map(|it| create_series(it)).collect();
    for run in 1..=run_count {
        progress.set_message(&format!("Run {run} of {run_count}"));
        for series in &mut all_series {
            series.waits_ms.push(time_fetch(&cluster, &series.executable, backlog, core_count)?);
        }
    }
    if holds_cluster {
        progress.set_message("Holding the cluster");
        println!("{}", cluster.cluster.get_layout().get_network_file().display());
        std::io::copy(&mut std::io::stdin(), &mut std::io::sink())?;
    }
    Ok(all_series)
}

/// Repeats a stale fetch. Returns the milliseconds from the start of each process to its exit, in all.
fn time_fetch(
    cluster: &TemporaryCluster,
    executable: &Path,
    backlog: DeskBacklog,
    core_count: u16,
) -> Result<u64> {
    let (profile, output_file) = (tempfile::tempdir()?, tempfile::NamedTempFile::new()?);
    copy_directory(&cluster.get_profile_directory(PROFILE_NAME), profile.path())?;
    let cores = format!("0-{}", core_count - 1);
    let qcf = Program::new("taskset", &["--cpu-list", &cores, &executable.to_string_lossy()]);
    let network_file = cluster.cluster.get_layout().get_network_file();
    let mut command = build_client_command(&qcf, &["fetch"], &network_file, profile.path());
    let (mut wait_ms, mut outputs) = (0, Vec::new());
    for _ in 0..backlog.record_count.div_ceil(MIN_FETCH_RECORD_COUNT) {
        command.stdout(std::fs::File::create(&output_file)?);
        let start = Instant::now();
        let status = command.status().context("cannot run taskset")?;
        wait_ms += start.elapsed().as_millis() as u64;
        let is_stale = status.code() == Some(Exit::Stale as i32);
        ensure!(status.success() || is_stale, "{command:?} ended with {status}");
        outputs.push(serde_json::from_slice(&std::fs::read(&output_file)?)?);
        if !is_stale {
            break;
        }
        eprintln!("{} was stale after {wait_ms} ms, and runs again", executable.display());
    }
    backlog.check_outputs(&outputs)?;
    Ok(wait_ms)
}

fn format_note(position: u64) -> String {
    format!("{position:0NOTE_SIZE$}")
}
