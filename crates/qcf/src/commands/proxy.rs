//! The proxy options of every command that calls servers.

use std::ffi::OsStr;

use anyhow::anyhow;
use clap::{Arg, Args, Command, builder::TypedValueParser, error::ErrorKind};
use qcf_client::transport::{is_http_proxy, parse_proxy_url};

use crate::outcome::{CommandError, OrBadInput, print_warning};

const PROXY_VARIABLE: &str = "QCF_PROXY";
const SOCKS5_VARIABLE: &str = "QCF_SOCKS5";
/// Other programs send their connections through the proxy in one of these.
const STANDARD_VARIABLES: [&str; 4] = ["HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy"];

#[derive(Args)]
pub struct ProxyArguments {
    /// Make every connection through this SOCKS5 proxy, such as Tor. A profile keeps it until
    /// `qcf proxy --remove`
    #[arg(long, env = SOCKS5_VARIABLE, hide_env_values = true, value_name = "HOST:PORT")]
    #[arg(value_parser = ProxyParser(parse_socks5))]
    socks5: Option<String>,
    /// Like --socks5, for socks5://HOST:PORT or http://[USER:PASSWORD@]HOST:PORT. An HTTP proxy sees
    /// when this device connects to which relay
    #[arg(long, env = PROXY_VARIABLE, hide_env_values = true, value_name = "URL")]
    #[arg(value_parser = ProxyParser(parse_proxy_url), conflicts_with = "socks5")]
    proxy: Option<String>,
}

/// Its error omits the value, which may hold a password.
#[derive(Clone)]
pub struct ProxyParser(pub fn(&str) -> Result<String, &'static str>);

impl TypedValueParser for ProxyParser {
    type Value = String;

    fn parse_ref(
        &self,
        _command: &Command,
        argument: Option<&Arg>,
        value: &OsStr,
    ) -> Result<String, clap::Error> {
        value.to_str().ok_or("expected UTF-8").and_then(self.0).map_err(|cause| {
            let name = argument.map(Arg::to_string).unwrap_or_default();
            let message = format!("invalid value for '{name}': {cause}");
            clap::Error::raw(ErrorKind::ValueValidation, message)
        })
    }
}

impl ProxyArguments {
    pub fn get_address(&self) -> Option<String> {
        self.socks5.clone().or_else(|| self.proxy.clone())
    }
}

/// Accepts a URL, or the HOST:PORT of a SOCKS5 proxy.
pub fn parse_proxy(input: &str) -> Result<String, &'static str> {
    if input.contains("://") { parse_proxy_url(input) } else { parse_socks5(input) }
}

/// Also accepts the URL that other programs take. An empty value is an error, so that a mistake in
/// a script cannot bypass the proxy.
fn parse_socks5(input: &str) -> Result<String, &'static str> {
    let scheme = if input.contains("://") { "" } else { "socks5://" };
    match parse_proxy_url(&format!("{scheme}{}", input.trim())) {
        Ok(address) if is_http_proxy(&address) => Err("give an HTTP proxy with --proxy"),
        result => result.or(Err("expected HOST:PORT, such as 127.0.0.1:9050")),
    }
}

/// For a command that has no `--socks5` and no `--proxy`.
pub fn read_proxy_variable() -> Result<Option<String>, CommandError> {
    let read_variable = |name, parse: fn(&str) -> Result<String, &'static str>| {
        let address = std::env::var_os(name).map(|value| parse(&value.to_string_lossy()));
        address.transpose().map_err(|cause| anyhow!("invalid {name}: {cause}")).or_bad_input()
    };
    match (
        read_variable(SOCKS5_VARIABLE, parse_socks5)?,
        read_variable(PROXY_VARIABLE, parse_proxy_url)?,
    ) {
        (Some(_), Some(_)) => {
            Err(anyhow!("set only one of {SOCKS5_VARIABLE} and {PROXY_VARIABLE}")).or_bad_input()
        }
        (socks5, proxy) => Ok(socks5.or(proxy)),
    }
}

/// Call it before connecting without a proxy.
pub fn warn_of_ignored_proxy() {
    let is_set = |name: &&str| std::env::var_os(name).is_some_and(|value| !value.is_empty());
    if let Some(name) = STANDARD_VARIABLES.into_iter().find(is_set) {
        print_warning(format!(
            "qcf ignores {name} and connects directly; to use a proxy, pass --proxy URL or --socks5 HOST:PORT"
        ));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proxy_is_an_endpoint_or_a_socks5_url() {
        for input in ["localhost:9050", " socks5://localhost:9050/", "SOCKS5H://localhost:9050\r"] {
            assert_eq!(parse_socks5(input).as_deref(), Ok("localhost:9050"), "{input:?}");
        }
        for input in ["", "9050", "http://localhost:8118", "socks5://user:secret@localhost:9050"] {
            assert!(parse_socks5(input).is_err(), "{input:?}");
        }
    }
}
