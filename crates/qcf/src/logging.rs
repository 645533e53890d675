//! Log output of the long-running processes.

use std::io::{self, IsTerminal};

use tracing::level_filters::LevelFilter;
use tracing_subscriber::{filter::Targets, prelude::*};

/// Overrides the configured level: `error`, `warn`, `info`, `debug` or `trace`.
pub const LEVEL_VARIABLE: &str = "QCF_LOG";

/// Sends log events up to `level` to standard error. Only the first call has an effect.
///
/// Dependencies are silent at every level, because HTTP, SMTP and DNS libraries log network and
/// email addresses. The exception is the consensus engine, which sees only other servers.
pub fn initialize_logging(level: impl Into<LevelFilter>) {
    let override_level = std::env::var(LEVEL_VARIABLE).ok().filter(|value| !value.is_empty());
    let level = override_level.and_then(|value| value.parse().ok()).unwrap_or(level.into());
    let engine_level = match level {
        LevelFilter::TRACE => LevelFilter::DEBUG,
        LevelFilter::DEBUG => LevelFilter::INFO,
        _ => level.min(LevelFilter::ERROR),
    };
    // The resolver reports each replacement of an engine, which is routine, as an error.
    let resolver_level = if level >= LevelFilter::DEBUG { engine_level } else { LevelFilter::OFF };
    let targets = Targets::new()
        .with_target("qcf", level)
        .with_target("commonware", engine_level)
        .with_target("commonware_resolver", resolver_level);
    let output = tracing_subscriber::fmt::layer()
        .with_writer(io::stderr)
        .with_ansi(io::stderr().is_terminal())
        .log_internal_errors(false);
    drop(tracing_subscriber::registry().with(output).with(targets).try_init());
}
