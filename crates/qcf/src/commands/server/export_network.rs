//! `qcf server export-network`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use qcf_ceremony::{KeyDirectory, load_network, save_network};
use qcf_protocol::Network;
use qcf_server::config::ServerConfig;
use serde_json::json;

use super::ConfigArguments;
use crate::{
    operator::connect_to_network,
    outcome::{CommandResult, OrBadInput, Report},
    runtime::block_on,
};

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
    let network = load_latest_network(&config)?;
    let network = block_on(async { Ok(add_later_changes(network).await) })?;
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

/// Adds the changes that the server has seen to its network file.
pub(super) fn load_latest_network(config: &ServerConfig) -> Result<Network> {
    let mut network = load_network(&config.network_file)?;
    let keys = KeyDirectory::open(&config.key_directory)
        .context("cannot open key_directory, which holds the changes since network_file")?;
    for transition in keys.load_transitions()? {
        network.add_transition(transition).context("key_directory belongs to another network")?;
    }
    Ok(network)
}
