//! The reference phone: a cold `qcf fetch` with the link and the CPU of a phone.

pub mod day;
#[cfg_attr(target_os = "linux", path = "linux/mod.rs")]
#[cfg_attr(not(target_os = "linux"), path = "unsupported.rs")]
mod emulation;
pub mod idle;

use std::{
    ffi::OsStr,
    net::SocketAddr,
    path::Path,
    process::{Command, Output, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use qcf::cluster::Program;
use qcf_protocol::LogId;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

pub use self::emulation::{Backbone, Phone};
use crate::history::FetchOutcome;

const MAX_LOSS_PERCENT: f64 = 50.0;
const MAX_ROUND_TRIP_MS: u64 = 10_000;
const MIN_MBIT_S: f64 = 0.01;
/// One thread forwards the packets of a link.
const MAX_MBIT_S: f64 = 100.0;

/// The link of a reference phone, in each direction.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct PhoneLink {
    /// Counts the IP and TCP headers.
    pub mbit_s: f64,
    pub rtt_ms: u64,
    pub loss_percent: f64,
    /// What a SOCKS5 proxy adds to the round trip. 0 means no proxy.
    pub proxy_rtt_ms: u64,
}

/// The options that change a [`PhoneLink`].
#[derive(Clone, Copy, Default, clap::Args)]
pub struct LinkOptions {
    /// The rate of a reference phone's link [default: 5, or 1 for a slow phone]
    #[arg(long, value_name = "MBIT_S")]
    phone_mbit_s: Option<f64>,
    /// Its round trip [default: 100, or 600 for a slow phone]
    #[arg(long, value_name = "MS")]
    phone_rtt_ms: Option<u64>,
    /// The packets that it loses in each direction [default: 0, or 2 for a slow phone]
    #[arg(long, value_name = "PERCENT")]
    loss_percent: Option<f64>,
    /// Reference phones use a SOCKS5 proxy that adds this round trip; 0 means no proxy
    #[arg(long, value_name = "MS", default_value_t = 0)]
    proxy_rtt_ms: u64,
}

/// How far the host fell behind in emulating one process of a phone.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct HostLag {
    /// The longest total time for which one of its threads was runnable and had no core.
    pub cpu_wait_us: u64,
    /// The mean time from when a packet was due until the link delivered it.
    pub packet_delay_us: u64,
    /// Whether the host takes longer for a trial decryption than a phone should.
    pub is_cpu_slower: bool,
}

/// What a thread needs to share the link of a phone's process.
pub struct ProcessContext {
    pub proxy_address: Option<SocketAddr>,
    /// Its sender is dropped when the process has exited.
    pub exit: oneshot::Receiver<()>,
}

/// One process of a phone, from just before its start to its exit.
pub struct Execution {
    pub start: Instant,
    pub end: Instant,
    pub output: Output,
    /// The sum over its threads, at a phone's speed.
    pub cpu_time: Duration,
    /// Of IP packets, in both directions.
    pub link_bytes: u64,
    pub host_lag: HostLag,
}

/// The fields of `qcf fetch --json` that every release has.
#[derive(Deserialize)]
pub struct FetchOutput {
    pub freshness: FetchOutcome,
    pub mailboxes: Vec<ReadRange>,
    pub messages: Vec<MessageOutput>,
}

/// The positions of a log that a fetch has read.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadRange {
    #[serde(flatten)]
    pub log: LogId,
    pub start: u64,
    pub end: u64,
}

#[derive(Deserialize)]
pub struct MessageOutput {
    pub kind: String,
    #[serde(flatten)]
    pub log: LogId,
    pub position: u64,
    pub note: String,
}

impl PhoneLink {
    pub const REFERENCE: Self =
        Self { mbit_s: 5.0, rtt_ms: 100, loss_percent: 0.0, proxy_rtt_ms: 0 };
    pub const SLOW: Self = Self { mbit_s: 1.0, rtt_ms: 600, loss_percent: 2.0, proxy_rtt_ms: 0 };

    pub fn validate(&self) -> Result<()> {
        let Self { mbit_s, rtt_ms, loss_percent, proxy_rtt_ms } = *self;
        anyhow::ensure!(
            (MIN_MBIT_S..=MAX_MBIT_S).contains(&mbit_s),
            "mbit_s {mbit_s} is not between {MIN_MBIT_S} and {MAX_MBIT_S}"
        );
        anyhow::ensure!(
            (0.0..=MAX_LOSS_PERCENT).contains(&loss_percent),
            "loss_percent {loss_percent} is not between 0 and {MAX_LOSS_PERCENT}"
        );
        for (name, value) in [("rtt_ms", rtt_ms), ("proxy_rtt_ms", proxy_rtt_ms)] {
            anyhow::ensure!(
                value <= MAX_ROUND_TRIP_MS,
                "{name} {value} exceeds {MAX_ROUND_TRIP_MS}"
            );
        }
        Ok(())
    }
}

impl Default for PhoneLink {
    fn default() -> Self {
        Self::REFERENCE
    }
}

impl LinkOptions {
    pub fn apply_to(&self, link: PhoneLink) -> PhoneLink {
        PhoneLink {
            mbit_s: self.phone_mbit_s.unwrap_or(link.mbit_s),
            rtt_ms: self.phone_rtt_ms.unwrap_or(link.rtt_ms),
            loss_percent: self.loss_percent.unwrap_or(link.loss_percent),
            proxy_rtt_ms: self.proxy_rtt_ms,
        }
    }
}

impl FetchOutput {
    pub fn count_records(&self) -> u64 {
        self.mailboxes.iter().map(|range| range.end - range.start).sum()
    }
}

impl Execution {
    pub fn parse_fetch_output(&self) -> Result<FetchOutput> {
        serde_json::from_slice(&self.output.stdout)
            .ok()
            .with_context(|| describe_failure(&self.output))
    }
}

/// Returns `qcf ARGUMENTS --json`, without the settings of this process's environment.
pub fn build_qcf_command(qcf: &Program, arguments: &[impl AsRef<OsStr>]) -> Command {
    let mut command = qcf.build_command();
    for (name, _) in std::env::vars_os() {
        if name.as_encoded_bytes().starts_with(b"QCF_") {
            command.env_remove(name);
        }
    }
    command.args(arguments).arg("--json").stdin(Stdio::null());
    command
}

pub fn build_client_command(
    qcf: &Program,
    arguments: &[&str],
    network_file: &Path,
    profile: &Path,
) -> Command {
    let mut command = build_qcf_command(qcf, arguments);
    command.arg("--network").arg(network_file).arg("--profile").arg(profile);
    command
}

fn describe_failure(output: &Output) -> String {
    let text = if output.stdout.is_empty() { &output.stderr } else { &output.stdout };
    format!("{}: {:.300}", output.status, String::from_utf8_lossy(text).trim())
}
