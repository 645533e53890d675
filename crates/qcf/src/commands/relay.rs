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
    let config = RelayConfig::load(&arguments.config).or_bad_file()?;
    if arguments.init {
        return initialize_key(&config);
    }
    initialize_logging(Level::INFO);
    daemon::exit_on_panic();
    Relay::open(config).or_bad_file()?.run()?;
    Ok(Report::new(json!({ "state": "stopped" }), "The relay stopped."))
}

fn initialize_key(config: &RelayConfig) -> CommandResult {
    let key = if config.key_file.exists() {
        qcf_relay::load_key_file(&config.key_file).or_bad_input()?.get_public_key()
    } else {
        qcf_relay::create_key_file(&config.key_file)?
    };
    let address = config.listen;
    let text = format!(
        "# Add this to the network file, with the address at which clients reach the relay.\n\
        [[relays]]\naddress = \"{address}\"\nkey = \"{key}\""
    );
    Ok(Report::new(json!({ "address": address, "key": key }), text))
}
