//! Network addresses of the form `host:port`, for servers, relays and proxies, and the URLs of relays.

use std::net::Ipv6Addr;

use crate::{VerifyError, error::Field};

/// A DNS name of 253 bytes and a port, with a byte to spare.
const MAX_ENDPOINT_SIZE: usize = 260;

/// Returns whether `text` has the form `host:port`. It resolves nothing.
pub fn is_endpoint(text: &str) -> bool {
    let has_port = text
        .rsplit_once(':')
        .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
    let is_plain = text.bytes().all(|byte| byte.is_ascii_graphic() && !b"/@".contains(&byte));
    has_port && is_plain && text.len() <= MAX_ENDPOINT_SIZE
}

/// Returns the `host:port` of `url`, if that has the form `https://host[:port][/path]`.
pub fn extract_https_endpoint(url: &str) -> Option<String> {
    let rest = url.strip_prefix("https://").filter(|_| url.len() <= MAX_ENDPOINT_SIZE)?;
    let (authority, path) = rest.split_once('/').unwrap_or((rest, ""));
    let (host, port) = match authority.rsplit_once(':') {
        Some((host, port)) if !port.ends_with(']') => (host, port),
        _ => (authority, "443"),
    };
    let is_made_of = |text: &str, symbols: &[u8]| {
        text.bytes().all(|byte| byte.is_ascii_alphanumeric() || symbols.contains(&byte))
    };
    let is_host = match host.strip_prefix('[').and_then(|host| host.strip_suffix(']')) {
        Some(address) => address.parse::<Ipv6Addr>().is_ok(),
        None => is_made_of(host, b"-._"),
    };
    let is_valid = is_host && is_made_of(port, b"") && is_made_of(path, b"-._~/%");
    Some(format!("{host}:{port}")).filter(|endpoint| is_valid && is_endpoint(endpoint))
}

pub(crate) fn require_relay_address(address: &str) -> Result<(), VerifyError> {
    if is_endpoint(address) || extract_https_endpoint(address).is_some() {
        return Ok(());
    }
    Err(VerifyError::InvalidRelayAddress(address.chars().take(MAX_ENDPOINT_SIZE).collect()))
}

pub(crate) fn require_endpoint(field: Field, address: &str) -> Result<(), VerifyError> {
    if is_endpoint(address) {
        return Ok(());
    }
    let address = address.chars().take(MAX_ENDPOINT_SIZE).collect();
    Err(VerifyError::InvalidEndpoint { field, address })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn url_has_a_host_and_at_most_a_port_and_a_path() {
        for (url, expected) in [
            ("https://news.example", "news.example:443"),
            ("https://news.example:8443/api/v1.2/", "news.example:8443"),
            ("https://[::1]/a", "[::1]:443"),
            ("https://[::1]:1", "[::1]:1"),
        ] {
            assert_eq!(extract_https_endpoint(url).as_deref(), Some(expected));
        }
        for rest in
            ["", "/a", "a:", "a:+1", "a:65536", "u@a", "a/?b", "a/#b", "a/\r\n", "::1", "[a]"]
        {
            assert_eq!(extract_https_endpoint(&format!("https://{rest}")), None, "{rest}");
        }
        assert_eq!(extract_https_endpoint("http://news.example/"), None);
    }

    #[test]
    fn endpoint_is_a_host_and_a_port_and_nothing_else() {
        for text in ["relay.example:443", "127.0.0.1:9050", "[::1]:9050"] {
            assert!(is_endpoint(text), "{text}");
        }
        for text in ["", "9050", ":9050", "host", "host:65536", "a b:1", "tcp://host:1", "u@host:1"]
        {
            assert!(!is_endpoint(text), "{text}");
        }
    }
}
