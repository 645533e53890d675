//! The SOCKS5 option of every command that calls servers.

use anyhow::anyhow;
use clap::Args;
use qcf_protocol::endpoint::is_endpoint;

use crate::outcome::{CommandError, OrBadInput, print_warning};

const SOCKS5_VARIABLE: &str = "QCF_SOCKS5";
/// Other programs send their connections through the proxy in one of these.
const PROXY_VARIABLES: [&str; 4] = ["HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy"];

#[derive(Args)]
pub struct ProxyArguments {
    /// Make every connection through this SOCKS5 proxy, such as Tor. A profile keeps it until
    /// `qcf proxy --remove`
    #[arg(long, env = SOCKS5_VARIABLE, value_name = "HOST:PORT", value_parser = parse_proxy)]
    pub socks5: Option<String>,
}

/// Also accepts the URL that other programs take. An empty value is an error, so that a mistake in
/// a script cannot bypass the proxy.
pub fn parse_proxy(input: &str) -> Result<String, &'static str> {
    let input = input.trim().to_ascii_lowercase();
    let address = match input.split_once("://") {
        Some(("socks5" | "socks5h", rest)) => rest.trim_end_matches('/'),
        _ => &input,
    };
    is_endpoint(address)
        .then(|| address.to_owned())
        .ok_or("expected HOST:PORT, such as 127.0.0.1:9050")
}

/// For a command that has no `--socks5`.
pub fn read_proxy_variable() -> Result<Option<String>, CommandError> {
    let address =
        std::env::var_os(SOCKS5_VARIABLE).map(|value| parse_proxy(&value.to_string_lossy()));
    address
        .transpose()
        .map_err(|cause| anyhow!("invalid {SOCKS5_VARIABLE}: {cause}"))
        .or_bad_input()
}

/// Call it before connecting without a proxy.
pub fn warn_of_ignored_proxy() {
    let is_set = |name: &&str| std::env::var_os(name).is_some_and(|value| !value.is_empty());
    if let Some(name) = PROXY_VARIABLES.into_iter().find(is_set) {
        print_warning(format!(
            "qcf ignores {name} and connects directly; for a SOCKS5 proxy, pass --socks5 HOST:PORT"
        ));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proxy_is_an_endpoint_or_a_socks5_url() {
        for input in ["localhost:9050", " socks5://localhost:9050/", "SOCKS5H://localhost:9050\r"] {
            assert_eq!(parse_proxy(input).as_deref(), Ok("localhost:9050"), "{input:?}");
        }
        for input in ["", "9050", "http://localhost:8118", "socks5://user:secret@localhost:9050"] {
            assert!(parse_proxy(input).is_err(), "{input:?}");
        }
    }
}
