//! `qcf-lab generate`.

use std::io::{self, BufWriter};

use qcf::outcome::{CommandResult, Report};
use qcf_protocol::constants::{MAX_SERVER_COUNT, MIN_SERVER_COUNT};

use crate::generate::{Profile, generate_trace};

/// A trace is built in memory; `ramp` at this scale has 20 million lines.
const MAX_SCALE: f64 = 20.0;

#[derive(clap::Args)]
pub struct Arguments {
    profile: Profile,
    /// Multiplies users, rates and backlog, but not the server count or the durations
    #[arg(long, default_value_t = 1.0, value_parser = parse_scale)]
    scale: f64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The server count. Fault counts follow it: 13 of 40 becomes f of this many
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u16).range(MIN_SERVER_COUNT as i64..=MAX_SERVER_COUNT as i64))]
    servers: u16,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let Arguments { profile, scale, seed, servers } = arguments;
    let trace = generate_trace(profile, scale, seed, servers.into());
    match trace.write(BufWriter::new(io::stdout().lock())) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(Report::new(serde_json::json!({}), "")),
    }
}

fn parse_scale(text: &str) -> Result<f64, String> {
    let scale = text.parse().ok().filter(|scale| *scale > 0.0 && *scale <= MAX_SCALE);
    scale.ok_or_else(|| format!("expected a number above 0 and at most {MAX_SCALE}"))
}
