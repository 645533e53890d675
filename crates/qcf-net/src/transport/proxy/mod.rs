//! TCP connections through a proxy, which resolves the target's name.
//!
//! A proxy's *address* is `host:port` for SOCKS5, and `http://[user:password@]host:port` for HTTP.

mod http;
mod login_backoff;
mod socks5;

use std::{fmt::Display, sync::Arc};

use qcf_channel::connect_tcp;
use qcf_protocol::endpoint::is_endpoint;
use tokio::net::TcpStream;

use self::{http::HttpProxy, login_backoff::LoginBackoff};
use super::dial::{DialProgress, Route, Stage};

const HTTP_PREFIX: &str = "http://";

/// Makes connections through one proxy. Each SOCKS5 connection has new credentials.
#[derive(Clone)]
pub struct ProxyDialer {
    address: String,
    /// Clones share it.
    login_backoff: Arc<LoginBackoff>,
}

/// Why [`ProxyDialer::connect`] failed, by the party at fault.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ProxyError {
    #[error("the proxy is unavailable: {0}")]
    Proxy(String),
    /// The proxy has refused the user name or the password, now or so recently that they were not sent.
    #[error("the proxy is unavailable: {0}")]
    Credentials(String),
    /// The proxy at this endpoint has closed the connection in place of an answer. Some do that if they block
    /// the target, and others while they are busy.
    #[error(
        "the proxy closed the connection without an answer: {0} blocks that address, is busy, or is not an \
         HTTP proxy"
    )]
    Closed(String),
    #[error("the proxy does not reach it: {0}")]
    Target(String),
}

/// Returns the address for a `socks5://` or an `http://` URL.
pub fn parse_proxy_url(input: &str) -> Result<String, &'static str> {
    let (scheme, rest) = input.trim().split_once("://").unwrap_or_default();
    let rest = rest.trim_end_matches('/');
    match scheme.to_ascii_lowercase().as_str() {
        "socks5" | "socks5h" if is_endpoint(rest) => Some(rest.to_ascii_lowercase()),
        "http" => HttpProxy::parse(rest).map(|_| format!("{HTTP_PREFIX}{rest}")),
        _ => None,
    }
    .ok_or("expected socks5://HOST:PORT, http://HOST:PORT or http://USER:PASSWORD@HOST:PORT")
}

pub fn is_http_proxy(address: &str) -> bool {
    address.starts_with(HTTP_PREFIX)
}

/// Returns the URL of the proxy at `address`, without credentials.
pub fn format_proxy_url(address: &str) -> String {
    match address.strip_prefix(HTTP_PREFIX) {
        Some(rest) => format!("{HTTP_PREFIX}{}", rest.rsplit('@').next().unwrap_or_default()),
        None => format!("socks5://{address}"),
    }
}

pub(super) fn select_route(address: Option<&str>) -> Route {
    match address.map(is_http_proxy) {
        None => Route::DIRECT,
        Some(true) => Route::HTTP_PROXY,
        Some(false) => Route::ANONYMITY_NETWORK,
    }
}

impl ProxyDialer {
    pub fn new(address: String) -> Self {
        Self { address, login_backoff: Arc::default() }
    }

    /// Connects to `target`, which has the form `host:port`, under the idle timeout of a dial. The
    /// device sends no DNS query for its host name.
    pub async fn connect(&self, target: &str) -> Result<TcpStream, ProxyError> {
        self.open_tunnel(target, &DialProgress::default()).await
    }

    /// Like [`Self::connect`], and reports each stage to `progress`.
    pub(super) async fn open_tunnel(
        &self,
        target: &str,
        progress: &DialProgress,
    ) -> Result<TcpStream, ProxyError> {
        match self.address.strip_prefix(HTTP_PREFIX).map(HttpProxy::parse) {
            Some(Some(proxy)) => {
                self.login_backoff.run_login(proxy.open_tunnel(target, progress)).await
            }
            Some(None) => Err(blame_proxy(&format_proxy_url(&self.address), "invalid URL")),
            None => socks5::open_tunnel(&self.address, target, progress).await,
        }
    }
}

async fn connect_proxy(endpoint: &str, progress: &DialProgress) -> Result<TcpStream, ProxyError> {
    (progress.run_stage(Stage::Tcp, connect_tcp(endpoint)).await)
        .map_err(|timeout| blame_proxy(endpoint, timeout))?
        .map_err(|error| blame_proxy(endpoint, error))
}

fn blame_proxy(endpoint: &str, cause: impl Display) -> ProxyError {
    ProxyError::Proxy(format!("{endpoint}: {cause}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn url_keeps_its_credentials_and_is_shown_without_them() {
        for (input, address, shown) in [
            (" SOCKS5H://Localhost:9050/", "localhost:9050", "socks5://localhost:9050"),
            ("HTTP://proxy:3128/", "http://proxy:3128", "http://proxy:3128"),
            ("http://Ada:p@ss:W@[::1]:8", "http://Ada:p@ss:W@[::1]:8", "http://[::1]:8"),
        ] {
            assert_eq!(parse_proxy_url(input).as_deref(), Ok(address));
            assert_eq!(format_proxy_url(address), shown);
        }
        for input in ["", "proxy:1", "http://proxy", "https://proxy:1", "http://proxy:1/a"] {
            assert!(parse_proxy_url(input).is_err(), "{input}");
        }
    }
}
