//! `qcf server init`.

use std::{
    net::{Ipv6Addr, SocketAddr},
    path::{Path, PathBuf},
};

use clap::Args;
use qcf_ceremony::{Addresses, Document, KeyDirectory, OperatorKey, SignedDescriptor};
use qcf_server::config::ServerConfig;

use crate::{
    commands::output_file::check_output_file,
    outcome::{CommandResult, OrBadInput, Report},
};

#[derive(Args)]
pub struct Arguments {
    /// The server's configuration file, which gives the key directory and the ports
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The name by which the other operators know this server
    #[arg(long)]
    name: String,
    /// The DNS name or IP address at which others reach this server
    #[arg(long)]
    host: String,
    /// The key that approves changes, created if missing. Move it off the server afterwards
    #[arg(long, value_name = "FILE")]
    operator_key: PathBuf,
    /// The descriptor to publish
    #[arg(long, value_name = "FILE", default_value = "descriptor.toml")]
    output: PathBuf,
    /// The public peer address [default: HOST and the port of peer_listen]
    #[arg(long, value_name = "HOST:PORT")]
    peer_address: Option<String>,
    /// The public gateway address [default: HOST and the port of gateway_listen]
    #[arg(long, value_name = "HOST:PORT")]
    gateway_address: Option<String>,
    /// The public ceremony address [default: HOST and the port of ceremony_listen]
    #[arg(long, value_name = "HOST:PORT")]
    ceremony_address: Option<String>,
}

/// Keeps existing keys, so a second run publishes new addresses under the same keys.
pub fn run(arguments: Arguments) -> CommandResult {
    let config = ServerConfig::load(&arguments.config).or_bad_input()?;
    let host = format_host(&arguments.host).or_bad_input()?;
    let choose_address = |address: Option<String>, listen: SocketAddr| {
        address.unwrap_or_else(|| format!("{host}:{}", listen.port()))
    };
    let addresses = Addresses {
        peer: choose_address(arguments.peer_address, config.peer_listen),
        gateway: choose_address(arguments.gateway_address, config.gateway_listen),
        ceremony: choose_address(arguments.ceremony_address, config.ceremony_listen),
    };
    let check_output = || {
        let is_descriptor = |path: &Path| SignedDescriptor::load(path).is_ok();
        check_output_file(&arguments.output, "descriptor", is_descriptor).or_bad_input()
    };
    // A refusal after the creation of the operator key would hide that the key is new.
    check_output()?;
    let identity = KeyDirectory::create(&config.key_directory)?.load_identity()?;
    let is_operator_key_new = !arguments.operator_key.try_exists()?;
    let operator = OperatorKey::load_or_create(&arguments.operator_key).or_bad_input()?;
    let signed = SignedDescriptor::sign(arguments.name.trim(), addresses, &identity, &operator)
        .or_bad_input()?;
    // `output` may name one of the keys that were just created.
    check_output()?;
    signed.save(&arguments.output)?;
    let mut text = format!(
        "Identity key: {}\nPublish {}, and move {} off this server.",
        signed.descriptor.identity_key,
        arguments.output.display(),
        arguments.operator_key.display(),
    );
    if is_operator_key_new {
        text += &format!(
            "\n{} is a new operator key. Keep any earlier one for as long as the roster lists it.",
            arguments.operator_key.display(),
        );
    }
    Ok(Report::new(signed.descriptor, text))
}

/// Returns `input` as the host part of `host:port`.
fn format_host(input: &str) -> anyhow::Result<String> {
    let host = input.trim().trim_start_matches('[').trim_end_matches(']').to_ascii_lowercase();
    if host.parse::<Ipv6Addr>().is_ok() {
        return Ok(format!("[{host}]"));
    }
    let is_valid = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
    anyhow::ensure!(
        !host.is_empty() && host.bytes().all(is_valid),
        "--host {input} is not an ASCII DNS name or an IP address without a port"
    );
    Ok(host)
}
