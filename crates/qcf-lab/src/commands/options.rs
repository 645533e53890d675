//! The options that several commands share.

use std::path::Path;

use anyhow::{Context, Result};
use clap::value_parser;
use qcf::cluster::ClusterSpec;
use qcf_protocol::constants::DEFAULT_PERIOD_MS;

use crate::replay::plan::Delays;

#[derive(clap::Args)]
pub struct DelayArguments {
    /// The round trip to add between any two servers, and between clients and servers
    #[arg(long, value_name = "MS", default_value_t = 0, value_parser = value_parser!(u64).range(..=5000))]
    rtt_ms: u64,
    /// The mean of the relays' deliberate delay in each direction
    #[arg(long, value_name = "MEAN", default_value_t = ClusterSpec::default().relay_delay_ms, value_parser = value_parser!(u64).range(..=5000))]
    relay_delay_ms: u64,
}

#[derive(clap::Args)]
pub struct PeriodArgument {
    /// The length of a period [default: 30 days]
    #[arg(long, value_name = "S", value_parser = value_parser!(u32).range(1..))]
    period_s: Option<u32>,
}

impl From<DelayArguments> for Delays {
    fn from(arguments: DelayArguments) -> Self {
        Self { added_round_trip_ms: arguments.rtt_ms, relay_delay_ms: arguments.relay_delay_ms }
    }
}

impl PeriodArgument {
    pub fn get_period_ms(&self) -> u64 {
        self.period_s.map_or(DEFAULT_PERIOD_MS, |period_s| u64::from(period_s) * 1000)
    }
}

/// Creates the directory of an output file, and fails now if the file could not be written later.
pub fn check_writable(path: &Path) -> Result<()> {
    let check = || {
        path.parent().map_or(Ok(()), std::fs::create_dir_all)?;
        let has_existed = path.exists();
        std::fs::File::options().append(true).create(true).open(path)?;
        if has_existed { Ok(()) } else { std::fs::remove_file(path) }
    };
    check().with_context(|| format!("cannot write {}", path.display()))
}
