//! `qcf status`.

use std::time::Duration;

use clap::{Args, value_parser};
use qcf_client::core::{NetworkHealth, ServerHealth};

use super::client::context::ClientArguments;
use crate::outcome::{CommandResult, Exit, Report};
use crate::progress::Progress;
use crate::runtime::block_on;
use crate::terminal::{format_optional, format_table};

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    /// How long to wait for each server
    #[arg(long, value_name = "SECONDS", default_value_t = 8)]
    #[arg(value_parser = value_parser!(u64).range(1..=600))]
    probe_timeout_s: u64,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let core = arguments.client.create_core()?;
    let _progress = Progress::start("Asking every server for a fresh checkpoint");
    let probe_timeout = Duration::from_secs(arguments.probe_timeout_s);
    let health = block_on(async { Ok(core.check_health(probe_timeout).await) })?;

    let heading = ["SERVER", "NAME", "STATE", "HEIGHT", "LATENCY", ""].map(String::from).into();
    let rows: Vec<_> = [heading].into_iter().chain(health.servers.iter().map(format_row)).collect();
    let text = format!("{}\n\n{}", format_table(&rows), format_summary(&health));
    let exit = if health.tolerated_failures.is_some() { Exit::Done } else { Exit::Failed };
    Ok(Report::new(health, text).with_exit(exit))
}

fn format_row(server: &ServerHealth) -> Vec<String> {
    vec![
        server.index.to_string(),
        server.name.clone(),
        format!("{:?}", server.state).to_lowercase(),
        format_optional(server.height),
        format_optional(server.latency_ms.map(|latency_ms| format!("{latency_ms} ms"))),
        server.cause.clone().unwrap_or_default(),
    ]
}

pub fn format_summary(health: &NetworkHealth) -> String {
    let NetworkHealth { active_count, quorum, servers, .. } = health;
    let consequence = match health.tolerated_failures {
        None => "No quorum answers: sends are refused and fetches are stale.".to_owned(),
        Some(0) => "The network can take no more failures.".to_owned(),
        Some(1) => "The network can take 1 more failure.".to_owned(),
        Some(count) => format!("The network can take {count} more failures."),
    };
    format!(
        "{active_count} of {} servers are active; a quorum is {quorum}. {consequence}",
        servers.len()
    )
}
