//! The transport through a SOCKS5 proxy, straight to each server's gateway.

use std::time::Duration;

use async_trait::async_trait;
use qcf_channel::{Connection, ConnectionOptions, StatusCode, connect_tcp};
use qcf_protocol::{
    Descriptor, Request,
    oblivious::{MAX_SEALED_SIZE, REQUEST_PATH, VerifiedGatewayKey},
};
use tokio::time::timeout;
use tokio_socks::{Error as SocksError, tcp::Socks5Stream};

use super::{ErrorKind, LinkId, Reply, Transport, TransportError};

/// An anonymity network builds a circuit for each request, which can take several seconds.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);
const CONNECTION_OPTIONS: ConnectionOptions = ConnectionOptions {
    max_response_bytes: MAX_SEALED_SIZE,
    silence_timeout: Duration::from_secs(10),
};

/// Opens a connection through the proxy for each request, under a new random user name and
/// password. Tor puts streams with different credentials on different circuits. The proxy resolves
/// host names, so the device sends no DNS query.
pub struct Socks5Transport {
    proxy_address: String,
}

impl Socks5Transport {
    /// `proxy_address` has the form `host:port`.
    pub fn new(proxy_address: String) -> Self {
        Self { proxy_address }
    }

    async fn connect_gateway(&self, server: &Descriptor) -> Result<Connection, ErrorKind> {
        let blame_proxy = |error: SocksError| {
            ErrorKind::ProxyUnavailable(format!("{}: {error}", self.proxy_address))
        };
        let socket =
            connect_tcp(&self.proxy_address).await.map_err(|error| blame_proxy(error.into()))?;
        let [user_name, password] =
            rand::random::<[u128; 2]>().map(|value| format!("{value:032x}"));
        let target = server.gateway_address.as_str();
        let stream =
            Socks5Stream::connect_with_password_and_socket(socket, target, &user_name, &password)
                .await
                .map_err(|error| match error {
                    SocksError::ConnectionRefused
                    | SocksError::HostUnreachable
                    | SocksError::NetworkUnreachable
                    | SocksError::TtlExpired
                    | SocksError::GeneralSocksServerFailure => ErrorKind::ServerUnreachable,
                    error => blame_proxy(error),
                })?;
        let connection =
            Connection::establish(stream, &server.identity_key, CONNECTION_OPTIONS).await;
        connection.map_err(|_| ErrorKind::ServerUnreachable)
    }
}

#[async_trait]
impl Transport for Socks5Transport {
    /// `link` is ignored: the server sees the connection, so no two requests may share one.
    async fn call(
        &self,
        server: &Descriptor,
        request: &Request,
        _link: LinkId,
    ) -> Result<Reply, TransportError> {
        let prepare = async {
            let connection = timeout(CONNECT_TIMEOUT, self.connect_gateway(server)).await;
            let connection = connection.map_err(|_| ErrorKind::ServerUnreachable)??;
            let key = VerifiedGatewayKey::decode(connection.get_greeting(), &server.identity_key)?;
            Ok((key.seal_request(request)?, connection))
        };
        let ((sealed, opener), connection) =
            prepare.await.map_err(|kind| TransportError { kind, was_sent: false })?;

        let exchange = async {
            let bytes_sent = sealed.len() as u64;
            let answer = connection.post(REQUEST_PATH, sealed.into()).await.ok();
            let answer = answer
                .filter(|answer| answer.status == StatusCode::OK)
                .ok_or(ErrorKind::ServerUnreachable)?;
            let bytes_received = (connection.get_greeting().len() + answer.body.len()) as u64;
            let response = opener.open_response(&answer.body)?;
            Ok(Reply { response, bytes_sent, bytes_received, is_congested: false })
        };
        exchange.await.map_err(|kind| TransportError { kind, was_sent: true })
    }
}
