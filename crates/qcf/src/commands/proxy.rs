//! The SOCKS5 option of every command that calls servers.

use clap::Args;
use qcf_protocol::endpoint::is_endpoint;

#[derive(Args)]
pub struct ProxyArguments {
    /// Make every connection through this SOCKS5 proxy, such as Tor. A profile keeps it until
    /// `qcf proxy --remove`
    #[arg(long, env = "QCF_SOCKS5", value_name = "HOST:PORT", value_parser = parse_proxy)]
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
