//! TCP connections through a SOCKS5 proxy.

use std::time::Duration;

use qcf_channel::connect_tcp;
use tokio::{net::TcpStream, time::timeout};
use tokio_socks::{Error as SocksError, tcp::Socks5Stream};

/// An anonymity network builds a circuit and opens a stream on it, in about four round trips.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);

/// Connects through a proxy under one random user name and password. Tor puts streams with
/// different credentials on different circuits, so each operation needs its own dialer.
#[derive(Clone)]
pub struct Socks5Dialer {
    proxy_address: String,
    user_name: String,
    password: String,
}

/// Why [`Socks5Dialer::connect`] failed, by the party at fault.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Socks5Error {
    #[error("the SOCKS5 proxy is unavailable: {0}")]
    Proxy(String),
    #[error("the SOCKS5 proxy does not reach it: {0}")]
    Target(String),
}

impl Socks5Dialer {
    /// `proxy_address` has the form `host:port`.
    pub fn new(proxy_address: String) -> Self {
        let [user_name, password] =
            rand::random::<[u128; 2]>().map(|value| format!("{value:032x}"));
        Self { proxy_address, user_name, password }
    }

    /// Connects to `target`, which has the form `host:port`, within 30 s. The proxy resolves its
    /// host name, so the device sends no DNS query for it.
    pub async fn connect(&self, target: &str) -> Result<TcpStream, Socks5Error> {
        let Self { proxy_address, user_name, password } = self;
        let connect = async {
            let socket = connect_tcp(proxy_address).await?;
            let result =
                Socks5Stream::connect_with_password_and_socket(socket, target, user_name, password)
                    .await;
            // Some proxies close the connection, without a reply, if they cannot reach the target.
            result.map_err(|error| match error {
                SocksError::Io(_) => SocksError::HostUnreachable,
                error => error,
            })
        };
        match timeout(CONNECT_TIMEOUT, connect).await {
            Ok(Ok(stream)) => Ok(stream.into_inner()),
            Ok(Err(
                error @ (SocksError::ConnectionRefused
                | SocksError::ConnectionNotAllowedByRuleset
                | SocksError::HostUnreachable
                | SocksError::NetworkUnreachable
                | SocksError::TtlExpired
                | SocksError::GeneralSocksServerFailure
                | SocksError::InvalidTargetAddress(_)),
            )) => Err(Socks5Error::Target(error.to_string())),
            Ok(Err(error)) => Err(Socks5Error::Proxy(format!("{proxy_address}: {error}"))),
            Err(_) => Err(Socks5Error::Target(format!("no connection within {CONNECT_TIMEOUT:?}"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
    };

    use super::*;

    #[tokio::test]
    async fn proxy_that_closes_after_the_request_has_failed_to_reach_the_target() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let dialer = Socks5Dialer::new(listener.local_addr().unwrap().to_string());
        let close_after_request = async move {
            let (mut socket, _) = listener.accept().await.unwrap();
            let mut message = [0; 512];
            assert!(socket.read(&mut message).await.unwrap() > 0);
            // Selects no authentication.
            socket.write_all(&[5, 0]).await.unwrap();
            assert!(socket.read(&mut message).await.unwrap() > 0);
        };
        let (result, ()) = tokio::join!(dialer.connect("relay.example:443"), close_after_request);
        assert!(matches!(result, Err(Socks5Error::Target(_))), "{result:?}");
        let result = dialer.connect("relay.example:443").await;
        assert!(matches!(result, Err(Socks5Error::Proxy(_))), "{result:?}");
    }
}
