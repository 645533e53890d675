//! `qcf proxy`.

use clap::Args;
use qcf_client::transport::{format_proxy_url, is_http_proxy};
use serde_json::json;

use super::context::{ProfileArguments, convert_error};
use crate::{
    commands::proxy::{ProxyParser, parse_proxy},
    outcome::{CommandResult, Report},
};

#[derive(Args)]
pub struct Arguments {
    /// Make every connection of the profile through this proxy: the HOST:PORT of a SOCKS5 proxy, or
    /// http://[USER:PASSWORD@]HOST:PORT
    #[arg(value_name = "PROXY", value_parser = ProxyParser(parse_proxy))]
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
    let url = address.as_deref().map(format_proxy_url);
    let socks5 = address.filter(|address| !is_http_proxy(address));
    Ok(Report::new(json!({ "proxy": url, "socks5": socks5 }), text))
}

pub fn describe_proxy(address: &str) -> String {
    let proxy = match is_http_proxy(address) {
        true => format!("HTTP proxy {}", format_proxy_url(address)),
        false => format!("SOCKS5 proxy {address}"),
    };
    format!("The profile connects through the {proxy} until `qcf proxy --remove`.")
}
