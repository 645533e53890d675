//! `qcf relay`: runs a relay, or creates its key.

use std::path::PathBuf;

use qcf_relay::{Relay, RelayConfig};
use qcf_server::daemon;
use serde_json::json;
use tracing::Level;

use crate::{
    logging::initialize_logging,
    outcome::{CommandResult, OrBadInput, Report},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The relay's TOML configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Create the key file if it is missing, print the relay's entry for network files, and exit
    #[arg(long)]
    init: bool,
}

pub fn run(arguments: Arguments) -> CommandResult {
    crate::runtime::disable_core_dumps()?;
    let config = RelayConfig::load(&arguments.config).or_bad_file()?;
    initialize_logging(Level::INFO);
    if arguments.init {
        return initialize_key(&config);
    }
    super::server::ignore_hangups()?;
    daemon::exit_on_panic();
    Relay::open(config).or_bad_file()?.run()?;
    Ok(Report::new(json!({ "state": "stopped" }), "The relay stopped."))
}

fn initialize_key(config: &RelayConfig) -> CommandResult {
    let key = if config.key_file.try_exists()? {
        qcf_relay::load_public_key(config).or_bad_input()?
    } else {
        qcf_relay::create_key_file(&config.key_file)?
    };
    let address = config.listen;
    let text = format!(
        "# Add this to the network file, with the URL or the address at which clients reach the relay.\n\
        [[relays]]\naddress = \"{address}\"\nkey = \"{key}\""
    );
    Ok(Report::new(json!({ "address": address, "key": key }), text))
}
