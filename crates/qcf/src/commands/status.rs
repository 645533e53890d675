//! `qcf status`.

use std::time::Duration;

use clap::{Args, value_parser};
use qcf_client::core::ServerHealth;

use super::client::context::ClientArguments;
use crate::{
    describe::describe_health,
    outcome::{CommandResult, Exit, Report},
    progress::Progress,
    runtime::block_on,
    terminal::{format_optional, format_table},
};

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
    let text = format!(
        "qcf {}, wire protocol {}\n\n{}\n\n{}",
        health.version,
        health.wire_version,
        format_table(&rows),
        describe_health(&health)
    );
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
