//! Times one reference phone on an idle cluster. It uses only commands that every release has, so
//! it compares any `qcf` executables.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use qcf::{cluster::Program, progress::Progress, runtime::Interrupt};
use rayon::prelude::*;
use serde::Serialize;
use tempfile::TempDir;

use super::{
    Backbone, Execution, Phone, PhoneLink, build_client_command, build_qcf_command,
    describe_failure,
};
use crate::{history::FetchOutcome, replay::files::copy_directory};

/// Each cluster has a network namespace of its own, so every port is free.
const BASE_PORT: u16 = 7000;
/// The mail sink and the relays listen below these ports.
const SERVER_PORTS: std::ops::Range<u16> = BASE_PORT + 16..BASE_PORT + 400;
const BACKBONE_MTU: u16 = 1500;
const SENDER_COUNT: usize = 96;
/// Above the block interval of an idle cluster.
const MAX_START_DELAY_MS: u64 = 300;

/// The waits for one mailbox with one executable.
#[derive(Serialize)]
pub struct Series {
    pub executable: PathBuf,
    pub record_count: u64,
    /// In order of time.
    pub waits_ms: Vec<u64>,
}

/// One executable's cluster. Dropping it stops the cluster and removes its files.
pub(super) struct Deployment {
    qcf: Program,
    backbone: Backbone,
    directory: TempDir,
}

/// Fetches each of `record_counts` with each of `executables` in turn, `run_count` times.
pub fn measure_idle_fetches(
    executables: &[Box<Path>],
    record_counts: &[u64],
    (server_count, run_count): (u16, u16),
    link: PhoneLink,
) -> Result<Vec<Series>> {
    let (interrupt, progress) = (Interrupt::install()?, Progress::start("Starting"));
    let phone = Phone::create(link)?;
    let (mut deployments, mut cases) = (Vec::new(), Vec::new());
    for executable in executables {
        progress.set_message(&format!("Filling the mailboxes of {}", executable.display()));
        let deployment = Deployment::start(executable, server_count)?;
        let profiles = deployment.fill_mailboxes(record_counts, &interrupt)?;
        for (&record_count, profile) in record_counts.iter().zip(profiles) {
            let series =
                Series { executable: executable.to_path_buf(), record_count, waits_ms: Vec::new() };
            cases.push((deployments.len(), profile, series));
        }
        deployments.push(deployment);
    }
    cases.sort_by_key(|(_, _, series)| series.record_count);
    for run in 1..=run_count {
        progress.set_message(&format!("Run {run} of {run_count}"));
        for (index, profile, series) in &mut cases {
            interrupt.check()?;
            let wait = deployments[*index].time_fetch(&phone, profile, series.record_count)?;
            series.waits_ms.push(wait.as_millis() as u64);
        }
    }
    Ok(cases.into_iter().map(|(_, _, series)| series).collect())
}

impl Deployment {
    pub fn start(executable: &Path, server_count: u16) -> Result<Self> {
        let (backbone, directory) =
            (Backbone::start(SERVER_PORTS, BACKBONE_MTU)?, tempfile::tempdir()?);
        let deployment = Self { qcf: Program::new(executable, &[]), backbone, directory };
        deployment.run_cluster_command(&format!(
            "cluster up --servers {server_count} --base-port {BASE_PORT} --round-trip-ms 100"
        ))?;
        Ok(deployment)
    }

    /// Returns a profile for each count, whose mailbox has that many new records. The last is a
    /// request to its owner.
    fn fill_mailboxes(&self, record_counts: &[u64], interrupt: &Interrupt) -> Result<Vec<PathBuf>> {
        let mut profiles = Vec::new();
        for (count, [owner, neighbor]) in
            record_counts.iter().zip(self.find_pairs(record_counts.len())?)
        {
            let profile = self.register_owner(&owner)?;
            self.send_requests(&neighbor, count - 1, interrupt)?;
            self.send_requests(&owner, 1, interrupt)?;
            profiles.push(profile);
        }
        Ok(profiles)
    }

    /// Returns the profile of `owner`, which has read its mailbox.
    pub fn register_owner(&self, owner: &str) -> Result<PathBuf> {
        let profile = self.directory.path().join(owner);
        let maildir_root = self.directory.path().join("cluster/mail");
        let arguments = ["register", owner, "--maildir-root", &maildir_root.to_string_lossy()];
        self.run_client(&arguments, &profile)?;
        self.run_client(&["fetch"], &profile)?;
        Ok(profile)
    }

    /// Sends each of `count` requests from a new profile.
    pub fn send_requests(&self, address: &str, count: u64, interrupt: &Interrupt) -> Result<()> {
        let senders = rayon::ThreadPoolBuilder::new().num_threads(SENDER_COUNT).build()?;
        let send_request = |_| {
            interrupt.check()?;
            let profile = tempfile::tempdir_in(&self.directory)?;
            self.run_client(&["send", address, "--note", "Hello"], profile.path()).map(drop)
        };
        senders.install(|| (0..count).into_par_iter().try_for_each(send_request))
    }

    pub fn run_on_phone(&self, phone: &Phone, command: &str, profile: &Path) -> Result<Execution> {
        let command =
            build_client_command(&self.qcf, &[command], &self.get_network_file(), profile);
        self.backbone.run_inside(|| phone.run_command(command, |_| Ok(())))
    }

    /// Returns two addresses of each of `mailbox_count` mailboxes.
    fn find_pairs(&self, mailbox_count: usize) -> Result<Vec<[String; 2]>> {
        let (mut addresses, mut pairs) = (HashMap::<_, Vec<_>>::new(), Vec::new());
        let mut candidates = (0..).map(crate::generate::recipients::format_user_address);
        while let Some(address) = candidates.next().filter(|_| pairs.len() < mailbox_count) {
            let mut command = build_qcf_command(&self.qcf, &["address", &address]);
            let output = run_command(command.arg("--network").arg(self.get_network_file()))?;
            let neighbors = addresses.entry(output["mailbox"].as_u64()).or_default();
            neighbors.push(address);
            pairs.extend(<[String; 2]>::try_from(neighbors.clone()));
        }
        Ok(pairs)
    }

    /// Fetches with a copy of `profile`, and checks the result.
    fn time_fetch(&self, phone: &Phone, profile: &Path, record_count: u64) -> Result<Duration> {
        let copy = tempfile::tempdir_in(&self.directory)?;
        copy_directory(profile, copy.path())?;
        crate::replay::files::evict_from_page_cache(copy.path())?;
        std::thread::sleep(Duration::from_millis(rand::random_range(0..MAX_START_DELAY_MS)));
        let execution = self.run_on_phone(phone, "fetch", copy.path())?;
        let output = execution.parse_fetch_output().context("the fetch failed")?;
        let read_count = output.count_records();
        let request_count =
            output.messages.iter().filter(|message| message.kind == "request").count();
        ensure!(
            output.freshness == FetchOutcome::Fresh
                && read_count >= record_count
                && request_count == 1,
            "expected a fresh fetch of {record_count} records with 1 request, \
            got a {:?} one of {read_count} with {request_count}",
            output.freshness
        );
        Ok(execution.end - execution.start)
    }

    fn run_cluster_command(&self, arguments: &str) -> Result<()> {
        let mut command = build_qcf_command(&self.qcf, &Vec::from_iter(arguments.split(' ')));
        command.arg("--dir").arg(self.directory.path().join("cluster"));
        self.backbone.run_inside(|| run_command(&mut command).map(drop))
    }

    pub fn run_client(&self, arguments: &[&str], profile: &Path) -> Result<serde_json::Value> {
        let mut command =
            build_client_command(&self.qcf, arguments, &self.get_network_file(), profile);
        self.backbone.run_inside(|| run_command(&mut command))
    }

    pub fn get_network_file(&self) -> PathBuf {
        self.directory.path().join("cluster/network.toml")
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        // A failed `cluster up` has stopped its processes.
        if self.get_network_file().try_exists().unwrap_or(true)
            && let Err(error) = self.run_cluster_command("cluster down")
        {
            qcf::outcome::print_warning(format!("{error:#}"));
        }
    }
}

fn run_command(command: &mut Command) -> Result<serde_json::Value> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?} ended with {}", describe_failure(&output));
    serde_json::from_slice(&output.stdout).with_context(|| format!("the output of {command:?}"))
}
