//! `qcf server run`.

use std::path::Path;

use anyhow::anyhow;
use qcf_ceremony::found_network;
use qcf_server::{config::ServerConfig, daemon};
use serde_json::json;

use crate::{
    logging::initialize_logging,
    outcome::{CommandError, CommandResult, OrBadInput, Report},
};

pub fn run(config_file: &Path) -> CommandResult {
    ignore_hangups()?;
    let config = ServerConfig::load_for_production(config_file).or_bad_file()?;
    prepare_server(&config)?;
    qcf_server::run(config)?;
    Ok(Report::new(json!({ "state": "stopped" }), "The server stopped."))
}

/// Starts logging and the thread pool. If the server has no network file yet, it joins the founding ceremony and blocks
/// until that ends.
pub fn prepare_server(config: &ServerConfig) -> Result<(), CommandError> {
    initialize_logging(config.log_level);
    daemon::exit_on_panic();
    daemon::start_thread_pool()?;
    if !config.network_file.try_exists()? {
        let founding_file = config.founding_file.as_ref().ok_or_else(|| {
            let path = config.network_file.display();
            CommandError::bad_input(anyhow!(
                "network_file {path} does not exist, and founding_file is not set"
            ))
        })?;
        let ServerConfig { key_directory, ceremony_listen, network_file, .. } = config;
        found_network(founding_file, key_directory, *ceremony_listen, network_file)?;
    }
    Ok(())
}

/// A service has nothing to reload, and systemd would not restart one that SIGHUP has ended.
pub(crate) fn ignore_hangups() -> std::io::Result<()> {
    signal_hook::flag::register(signal_hook::consts::SIGHUP, Default::default()).map(drop)
}
