//! `qcf-lab generate`.

use std::io::{self, BufWriter};

use qcf::outcome::{CommandResult, OrBadInput, Report};

use super::options::parse_server_count;
use crate::generate::{Profile, Variant, generate_variant};

/// A trace is built in memory; `ramp` at this scale has 20 million lines.
const MAX_SCALE: f64 = 20.0;

#[derive(clap::Args)]
pub struct Arguments {
    profile: Profile,
    /// Multiplies users, rates and backlog, but not the server count or the durations.
    /// `shutdown`, `alert` and `eviction` keep each phone's download
    #[arg(long, default_value_t = 1.0, value_parser = parse_scale)]
    scale: f64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The server count. Fault counts follow it: 13 of 40 becomes f of this many
    #[arg(long, default_value_t = 40, value_parser = parse_server_count())]
    servers: u16,
    #[command(flatten)]
    variant: Variant,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let Arguments { profile, scale, seed, servers, variant } = arguments;
    variant.validate(profile).or_bad_input()?;
    let trace = generate_variant(profile, scale, seed, servers.into(), variant);
    match trace.write(BufWriter::new(io::stdout().lock())) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(Report::new(serde_json::json!({}), "")),
    }
}

fn parse_scale(text: &str) -> Result<f64, String> {
    let scale = text.parse().ok().filter(|scale| *scale > 0.0 && *scale <= MAX_SCALE);
    scale.ok_or_else(|| format!("expected a number above 0 and at most {MAX_SCALE}"))
}
