//! `qcf mix`: runs a mix, creates its key, or lists its signed counts.

use std::path::PathBuf;

use anyhow::{Context, Result};
use qcf_mix::{Mix, MixConfig};
use qcf_server::daemon;
use serde_json::json;
use tracing::Level;

use crate::{
    logging::initialize_logging,
    outcome::{CommandResult, OrBadInput, Report},
    runtime::{block_on, listen_for_termination},
    terminal::format_table,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The mix's TOML configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Create the identity key if it is missing, print the mix's descriptor, and exit
    #[arg(long)]
    init: bool,
    /// Print the signed sizes of the batches and releases of the last 30 days, and exit
    #[arg(long, conflicts_with = "init")]
    counts: bool,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let config = MixConfig::load(&arguments.config).or_bad_file()?;
    if arguments.init {
        let descriptor = config.create_descriptor().or_bad_input()?;
        return Ok(Report::new(&descriptor, toml::to_string(&descriptor)?.trim_end()));
    }
    initialize_logging(Level::INFO);
    if arguments.counts {
        return Ok(list_counts(&config)?);
    }
    super::server::ignore_hangups()?;
    daemon::exit_on_panic();
    daemon::start_thread_pool()?;
    let identity_key = config.load_identity_key().or_bad_file()?;
    let (mut network, has_lost_state) = config.load_state().or_bad_file()?;
    if has_lost_state {
        network = block_on(async { Ok(Mix::fetch_network(&config, network).await) })?;
    }
    let mix = Mix::open(config, identity_key, network)?;
    block_on(async {
        tokio::select! {
            () = listen_for_termination()? => Ok(()),
            never = daemon::keep_blocking_thread() => match never {},
            result = mix.serve() => match result? {},
        }
    })?;
    Ok(Report::new(json!({ "state": "stopped" }), "The mix stopped."))
}

fn list_counts(config: &MixConfig) -> Result<Report> {
    let (network, mut entries) = (config.load_network()?, Vec::new());
    let mut rows = vec![["SLOT", "ROLE", "COUNT", "MIX"].map(String::from).into()];
    for signed in qcf_mix::read_counts(&config.data_directory)? {
        let slot = network.get_batch_slot(signed.slot)?;
        signed
            .verify(&network, &slot)
            .with_context(|| format!("invalid count of slot {}", slot.get_base_number()))?;
        let key = signed.role.get_identity_key(&slot);
        let name = network.find_mix(key).map_or_else(|| key.to_string(), |mix| mix.name.clone());
        let role = format!("{:?}", signed.role).to_lowercase();
        entries.push(json!({
            "slot": slot.get_base_number(), "is_late_batch": slot.is_late_batch(),
            "role": role, "count": signed.count,
            "identity_key": key, "signature": signed.signature,
        }));
        let suffix = if slot.is_late_batch() { " (late)" } else { "" };
        rows.push(vec![
            format!("{}{suffix}", slot.get_base_number()),
            role,
            signed.count.to_string(),
            name,
        ]);
    }
    Ok(Report::new(json!({ "counts": entries }), format_table(&rows)))
}
