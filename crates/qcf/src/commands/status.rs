//! `qcf status`.

use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, value_parser};
use qcf_client::core::{
    Core, MixHealth, MixState, MixingHealth, NetworkHealth, ProbeOutcome, RouteReport,
    ServerHealth, list_probe_slots,
};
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

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    /// How long to wait for each server and mix
    #[arg(long, value_name = "SECONDS", default_value_t = 8)]
    #[arg(value_parser = value_parser!(u64).range(1..=600))]
    probe_timeout_s: u64,
    /// Also send a test record through the mixes' routes, which takes one slot for each
    #[arg(long)]
    probe_mixes: bool,
}

#[derive(Serialize)]
struct Status {
    #[serde(flatten)]
    health: NetworkHealth,
    relays: Vec<RelayHealth>,
    /// `None` if the servers do not mix, or too few report on it.
    mixing: Option<MixingHealth>,
    #[serde(flatten)]
    routes: Option<RouteReport>,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let core = arguments.client.create_core()?;
    let progress = Progress::start("Asking every server for a fresh checkpoint");
    let probe_timeout = Duration::from_secs(arguments.probe_timeout_s);
    let health = block_on(async { Ok(core.check_health(probe_timeout).await) })?;
    progress.set_message("Asking every active server for the receipt of a test record");
    let health = block_on(async { Ok(core.check_receipts(health, probe_timeout).await) })?;
    let mixing = block_on(async { Ok(core.check_mixing(&health, probe_timeout).await) })?;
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
    let has_server_mixing = core.get_network().get_config().parameters.has_server_mixing;
    if has_server_mixing {
        text += &format!("\n\n{}", describe_mixing(mixing.as_ref(), &health.servers));
    } else {
        text += &format!("\n\n{}", describe_mixes(&health.mixes));
    }
    let has_quorum = health.tolerated_failures.is_some();
    if has_quorum && !has_server_mixing {
        text += &block_on(async { Ok(describe_removed_mixes(&core, &health.mixes).await) })?;
    }
    text += &format!("\n\n{}", describe_relays(&relays));
    let routes = (arguments.probe_mixes && has_quorum)
        .then(|| block_on(async { Ok(probe_routes(&core, &progress).await?) }))
        .transpose()?;
    text.extend(routes.iter().map(|routes| format!("\n\n{}", describe_routes(routes))));
    let mut probes = routes.iter().flat_map(|routes| &routes.probes);
    let is_healthy = has_quorum && probes.all(|probe| probe.outcome == ProbeOutcome::Saved);
    let exit = if is_healthy { Exit::Done } else { Exit::Failed };
    Ok(Report::new(Status { health, relays, mixing, routes }, text).with_exit(exit))
}

async fn probe_routes(core: &Core, progress: &Progress) -> Result<RouteReport> {
    let checkpoint = core.start_operation().get_fresh_checkpoint().await?;
    let slots = list_probe_slots(checkpoint.get_network(), checkpoint.get_time_ms());
    let last = slots.last().context("the network lists no mix to probe")?;
    let duration_s = (last.end_ms - checkpoint.get_time_ms()).div_ceil(1000);
    progress.set_message(&format!("Probing {} routes in the next {duration_s} s", slots.len()));
    Ok(core.probe_routes(&checkpoint, &slots).await)
}

fn describe_mixes(mixes: &[MixHealth]) -> String {
    let mut rows = vec![["MIX", "NAME", "STATE", "LATENCY", ""].map(String::from).into()];
    rows.extend(mixes.iter().map(|mix| {
        let suffix = if mix.is_draining { ", draining" } else { "" };
        vec![
            mix.index.to_string(),
            mix.name.clone(),
            format!("{:?}{suffix}", mix.state).to_lowercase(),
            format_latency(mix.latency_ms),
            mix.cause.clone().unwrap_or_default(),
        ]
    }));
    let listed = mixes.iter().filter(|mix| !mix.is_draining);
    let active_count = listed.clone().filter(|mix| mix.state == MixState::Active).count();
    let summary = match listed.count() {
        0 => "The network lists no mix, and refuses requests and replies until `qcf change propose` makes its servers mix.".to_owned(),
        count if active_count == count => format!("{count} of {count} mixes are active."),
        count if active_count >= 2 && active_count + 1 == count => {
            format!("{active_count} of {count} mixes are active, so some requests wait longer.")
        }
        count if active_count >= 2 => {
            format!("{active_count} of {count} mixes are active, so some requests are refused.")
        }
        count => {
            format!("{active_count} of {count} mixes are active: requests and replies are refused.")
        }
    };
    if mixes.is_empty() { summary } else { format!("{}\n\n{summary}", format_table(&rows)) }
}

/// Returns the sentence that the mixes' summary needs if a removed mix still has slots and is not active.
async fn describe_removed_mixes(core: &Core, mixes: &[MixHealth]) -> String {
    let inactive =
        Vec::from_iter(mixes.iter().filter(|mix| mix.is_draining && mix.state != MixState::Active));
    if inactive.is_empty() {
        return String::new();
    }
    let Ok(checkpoint) = core.start_operation().get_fresh_checkpoint().await else {
        return String::new();
    };
    let network = checkpoint.get_network();
    let has_slot = |mix: &&MixHealth| {
        (network.get_mixes().get(mix.index)).is_some_and(|it| {
            network.has_remaining_slot(&it.identity_key, checkpoint.get_time_ms())
        })
    };
    let names = Vec::from_iter(inactive.into_iter().filter(has_slot).map(|mix| mix.name.as_str()));
    if names.is_empty() {
        return String::new();
    }
    format!(
        " Some requests wait longer or are refused, because removed mixes still have slots and are not active: {}.",
        names.join(", ")
    )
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
        "This device reaches no relay, so the servers and mixes may well be running.".to_owned()
    } else {
        format!("{} of {} relays are active.", count_relays(RelayState::Active), relays.len())
    };
    format!("{}\n\n{summary}", format_table(&rows))
}

fn describe_routes(routes: &RouteReport) -> String {
    let mut rows = vec![["SLOT", "ENTRY", "EXIT", "PROBE", ""].map(String::from).into()];
    rows.extend(routes.probes.iter().map(|probe| {
        vec![
            probe.slot.to_string(),
            probe.entry.to_string(),
            probe.exit.to_string(),
            format!("{:?}", probe.outcome).to_lowercase(),
            probe.cause.clone().unwrap_or_default(),
        ]
    }));
    let describe_suspect = |index| {
        format!("\n\nMix {index} lost every probe that it took as an entry, or as an exit.")
    };
    format_table(&rows) + &String::from_iter(routes.suspects.iter().map(describe_suspect))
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
