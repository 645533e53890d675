//! `qcf proxy`.

use clap::Args;
use serde_json::json;

use super::context::{ProfileArguments, convert_error};
use crate::{
    commands::proxy::parse_proxy,
    outcome::{CommandResult, Report},
};

#[derive(Args)]
pub struct Arguments {
    /// Make every connection of the profile through this SOCKS5 proxy
    #[arg(value_name = "HOST:PORT", value_parser = parse_proxy)]
    address: Option<String>,
    /// Connect directly again. Relays then see this device's address when it checks for replies
    #[arg(long, conflicts_with = "address")]
    remove: bool,
    #[command(flatten)]
    profile: ProfileArguments,
}

pub fn run(arguments: Arguments) -> CommandResult {
    let profile = arguments.profile.open_profile()?;
    if arguments.remove || arguments.address.is_some() {
        profile.set_proxy_address(arguments.address.as_deref()).map_err(convert_error)?;
    }
    let address = profile.get_proxy_address().map_err(convert_error)?;
    let text = address.as_deref().map_or("The profile connects directly.".into(), describe_proxy);
    Ok(Report::new(json!({ "socks5": address }), text))
}

pub fn describe_proxy(address: &str) -> String {
    format!("The profile connects through the SOCKS5 proxy {address} until `qcf proxy --remove`.")
}
