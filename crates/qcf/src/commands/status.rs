//! `qcf status`.

use std::time::Duration;

use clap::{Args, value_parser};
use qcf_client::core::{MixingHealth, NetworkHealth, ServerHealth};
use qcf_client::transport::{RelayHealth, RelayState};
use serde::Serialize;

use super::{client::context::ClientArguments, status_mixing::describe_mixing};
use crate::{
    describe::describe_health,
    outcome::{CommandResult, Exit, Report},
    progress::Progress,
    runtime::block_on,
    terminal::{format_optional, format_table},
};

const UPGRADE_TEXT: &str =
    "The network refuses requests and replies until `qcf change propose` makes its servers mix.";

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    /// How long to wait for each server
    #[arg(long, value_name = "SECONDS", default_value_t = 8)]
    #[arg(value_parser = value_parser!(u64).range(1..=600))]
    probe_timeout_s: u64,
}

#[derive(Serialize)]
struct Status {
    #[serde(flatten)]
    health: NetworkHealth,
    relays: Vec<RelayHealth>,
    /// `None` if the servers do not mix, or too few report on it.
    mixing: Option<MixingHealth>,
    /// Always empty. Scripts for release 0.3 read it.
    mixes: [(); 0],
}

pub fn run(arguments: Arguments) -> CommandResult {
    let core = arguments.client.create_core()?;
    let progress = Progress::start("Asking every server for a fresh checkpoint");
    let probe_timeout = Duration::from_secs(arguments.probe_timeout_s);
    let health = block_on(async { Ok(core.check_health(probe_timeout).await) })?;
    progress.set_message("Asking every active server for the receipt of a test record");
    let health = block_on(async { Ok(core.check_receipts(health, probe_timeout).await) })?;
    let mixing = block_on(async { Ok(core.check_mixing(&health, probe_timeout).await) })?;
    #[cfg(feature = "operator")]
    let mixing = mixing.map(|mixing| confirm_faults(&core, mixing, probe_timeout)).transpose()?;
    let relays = block_on(async { Ok(core.check_relays().await) })?;

    let heading = ["SERVER", "NAME", "STATE", "HEIGHT", "LATENCY", ""].map(String::from).into();
    let rows: Vec<_> = [heading].into_iter().chain(health.servers.iter().map(format_row)).collect();
    let mut text = format!(
        "qcf {}, wire protocol {}\n\n{}\n\n{}",
        health.version,
        health.wire_version,
        format_table(&rows),
        describe_health(&health)
    );
    let mixing_text = match core.get_network().get_config().parameters.has_server_mixing {
        true => describe_mixing(mixing.as_ref(), &health.servers),
        false => UPGRADE_TEXT.to_owned(),
    };
    text += &format!("\n\n{mixing_text}\n\n{}", describe_relays(&relays));
    let exit = if health.tolerated_failures.is_some() { Exit::Done } else { Exit::Failed };
    Ok(Report::new(Status { health, relays, mixing, mixes: [] }, text).with_exit(exit))
}

/// Only the operators' builds can verify evidence.
#[cfg(feature = "operator")]
fn confirm_faults(
    core: &qcf_client::core::Core,
    mut mixing: MixingHealth,
    probe_timeout: Duration,
) -> Result<MixingHealth, crate::outcome::CommandError> {
    let network = core.get_network();
    let verify = move |bytes: &[u8]| {
        let verdict = qcf_server::replica::verify_evidence(&network, bytes).ok()?;
        let member = &verdict.network.get_config().roster.members[usize::from(verdict.server)];
        Some((
            network.get_config().roster.find_index(&member.descriptor.identity_key)?,
            verdict.kind,
        ))
    };
    block_on(async move {
        core.confirm_faults(&mut mixing, probe_timeout, verify).await;
        Ok(mixing)
    })
}

fn describe_relays(relays: &[RelayHealth]) -> String {
    let mut rows =
        vec![["RELAY", "ADDRESS", "STATE", "SERVERS", "LATENCY", ""].map(String::from).into()];
    rows.extend(relays.iter().map(|relay| {
        vec![
            relay.index.to_string(),
            relay.address.clone(),
            format!("{:?}", relay.state).to_lowercase(),
            format_optional(relay.server_count),
            format_latency(relay.latency_ms),
            relay.cause.clone().unwrap_or_default(),
        ]
    }));
    let count_relays = |state| relays.iter().filter(|relay| relay.state == state).count();
    let summary = if count_relays(RelayState::Unreachable) == relays.len() {
        "This device reaches no relay, so the servers may well be running.".to_owned()
    } else {
        format!("{} of {} relays are active.", count_relays(RelayState::Active), relays.len())
    };
    format!("{}\n\n{summary}", format_table(&rows))
}

fn format_latency(latency_ms: Option<u64>) -> String {
    format_optional(latency_ms.map(|latency_ms| format!("{latency_ms} ms")))
}

fn format_row(server: &ServerHealth) -> Vec<String> {
    vec![
        server.index.to_string(),
        server.name.clone(),
        format!("{:?}", server.state).to_lowercase(),
        format_optional(server.height),
        format_latency(server.latency_ms),
        server.cause.clone().unwrap_or_default(),
    ]
}
