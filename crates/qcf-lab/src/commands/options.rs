//! The options that several commands share.

use std::path::Path;

use anyhow::{Context, Result};
use clap::{builder::RangedI64ValueParser, value_parser};
use qcf::cluster::{ClusterSpec, Program};
use qcf_io::files::PathKind;
use qcf_protocol::constants::{DEFAULT_PERIOD_MS, MAX_SERVER_COUNT, MIN_SERVER_COUNT};

use crate::replay::{HostOptions, plan::Delays};

#[derive(clap::Args)]
pub struct RunArguments {
    /// The round trip to add between any two servers, and between clients and servers
    #[arg(long, value_name = "MS", default_value_t = 0, value_parser = value_parser!(u64).range(..=5000))]
    rtt_ms: u64,
    /// The mean of the relays' deliberate delay in each direction
    #[arg(long, value_name = "MEAN", default_value_t = ClusterSpec::default().relay_delay_ms, value_parser = value_parser!(u64).range(..=5000))]
    relay_delay_ms: u64,
    /// Have the servers of a new cluster write the backlog into their logs, without agreeing on it
    #[arg(long)]
    direct_backlog: bool,
    /// The executable that reference phones run [default: the `qcf` within this one]
    #[arg(long, value_name = "FILE", value_parser = parse_executable)]
    qcf: Option<Box<Path>>,
    /// Run a process on these cores only, as in `server-0=2,3` or `relay-1=5-7`
    #[arg(long, value_name = "PROCESS=CPUS", value_parser = parse_pinning)]
    pin: Vec<(String, String)>,
}

#[derive(clap::Args)]
pub struct PeriodArgument {
    /// The length of a period [default: 30 days]
    #[arg(long, value_name = "S", value_parser = value_parser!(u32).range(1..))]
    period_s: Option<u32>,
}

impl RunArguments {
    pub fn into_options(self, name: String, start_unix_ms: Option<u64>) -> HostOptions {
        HostOptions {
            name,
            delays: Delays {
                added_round_trip_ms: self.rtt_ms,
                relay_delay_ms: self.relay_delay_ms,
            },
            start_unix_ms,
            is_backlog_direct: self.direct_backlog,
            phone_shard_count: 0,
            cpu_lists: self.pin.into_iter().collect(),
            phone_program: self.qcf.map(|path| Program::new(path.into_path_buf(), &[])),
        }
    }
}

impl PeriodArgument {
    pub fn get_period_ms(&self) -> u64 {
        self.period_s.map_or(DEFAULT_PERIOD_MS, |period_s| u64::from(period_s) * 1000)
    }
}

pub fn parse_server_count() -> RangedI64ValueParser<u16> {
    value_parser!(u16).range(MIN_SERVER_COUNT as i64..=MAX_SERVER_COUNT as i64)
}

pub fn parse_executable(text: &str) -> Result<Box<Path>> {
    let path = Path::new(".").join(qcf_io::files::expand_home(text.into())?);
    anyhow::ensure!(path.try_is_file()?, "expected the path of an executable file");
    Ok(path.into())
}

fn parse_pinning(text: &str) -> Result<(String, String), &'static str> {
    let is_process = |name: &str| {
        let parts = name.split_once('-');
        matches!(parts, Some(("server" | "relay", index)) if index.parse::<u16>().is_ok())
    };
    let parts = text.split_once('=').filter(|(name, _)| is_process(name));
    parts
        .map(|(name, cpu_list)| (name.replace('-', " "), cpu_list.into()))
        .ok_or("expected server-N or relay-N, then = and a CPU list")
}

/// Creates the directory of an output file, and fails now if the file could not be written later.
pub fn check_writable(path: &Path) -> Result<()> {
    let check = || {
        path.parent().map_or(Ok(()), std::fs::create_dir_all)?;
        let has_existed = path.try_exists()?;
        std::fs::File::options().append(true).create(true).open(path)?;
        if has_existed { Ok(()) } else { std::fs::remove_file(path) }
    };
    check().with_context(|| format!("cannot write {}", path.display()))
}
