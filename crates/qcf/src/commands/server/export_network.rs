//! `qcf server export-network`.

use std::{
    path::PathBuf,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use qcf_ceremony::{KeyDirectory, load_network, save_network};
use qcf_protocol::Network;
use qcf_server::config::ServerConfig;
use serde::Deserialize;
use serde_json::json;

use super::ConfigArguments;
use crate::{
    admin_client::fetch_status,
    commands::output_file::check_output_file,
    operator::connect_to_network,
    outcome::{CommandResult, OrBadInput, Report, format_error, print_warning},
    runtime::block_on,
};

/// A server writes a change after a snapshot, which can take 10 s on a slow disk.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const WRITE_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    server: ConfigArguments,
    /// Where to write the network file
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

pub fn run(Arguments { server, output }: Arguments) -> CommandResult {
    let config = ServerConfig::load_for_production(&server.config).or_bad_input()?;
    check_output_file(&output, "network file", |path| load_network(path).is_ok()).or_bad_input()?;
    let network = load_latest_network(&config)?;
    if let Err(error) = check_saved_changes(&KeyDirectory::open(&config.key_directory)?) {
        print_warning(format_error(&error));
    }
    let network = block_on(async { Ok(add_later_changes(network).await) })?;
    let network = wait_for_running_epoch(&config, network)?;
    save_network(&output, &network).or_bad_input()?;
    let epoch = network.get_config().epoch;
    let text = format!("Wrote the network file of epoch {epoch} to {}.", output.display());
    Ok(Report::new(json!({ "network_id": network.get_id(), "epoch": epoch }), text))
}

/// The server may be stopped or lag, and writes a change only after a snapshot. That change may have
/// replaced every relay, so this asks the gateways.
async fn add_later_changes(mut network: Network) -> Network {
    let Ok(core) = connect_to_network(network.clone(), None) else { return network };
    loop {
        core.fetch_transitions_from_gateways().await;
        let latest = core.get_network();
        if latest.get_config().epoch == network.get_config().epoch {
            return network;
        }
        network = Network::clone(&latest);
    }
}

/// Returns `network`, unless the running server is in a later epoch. The gateways may be unreachable,
/// or have another wire version.
fn wait_for_running_epoch(config: &ServerConfig, mut network: Network) -> Result<Network> {
    #[derive(Deserialize)]
    struct EpochStatus {
        epoch: u64,
    }
    let epoch = fetch_status(config.admin_listen).map_or(0, |EpochStatus { epoch }| epoch);
    let deadline = Instant::now() + WRITE_TIMEOUT;
    while network.get_config().epoch < epoch {
        ensure!(
            Instant::now() < deadline,
            "the server is in epoch {epoch}, and neither key_directory nor a gateway has that \
             change yet; try again, or export on another server"
        );
        sleep(WRITE_POLL_INTERVAL);
        network = load_latest_network(config)?;
    }
    Ok(network)
}

pub(super) fn check_saved_changes(keys: &KeyDirectory) -> Result<()> {
    match keys.load_network() {
        Err(error @ qcf_ceremony::Error::InvalidFile { .. }) => Err(error).context(
            "the list of changes is damaged, so check the disk; the server rewrites it after its next start",
        ),
        result => Ok(result.map(drop)?),
    }
}

/// Adds the changes that the server has seen to its network file, unless their file is damaged.
pub(super) fn load_latest_network(config: &ServerConfig) -> Result<Network> {
    let mut network = load_network(&config.network_file)?;
    let keys = KeyDirectory::open(&config.key_directory)
        .context("cannot open key_directory, which holds the changes since network_file")?;
    network
        .restore_transitions(keys.load_intact_transitions()?)
        .context("key_directory belongs to another network")?;
    Ok(network)
}
