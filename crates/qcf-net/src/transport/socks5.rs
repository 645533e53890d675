//! TCP connections through a SOCKS5 proxy.

use std::fmt::Display;

use qcf_channel::connect_tcp;
use tokio::net::TcpStream;
use tokio_socks::{Error as SocksError, tcp::Socks5Stream};
use tokio_util::io::InspectReader;

use super::dial::{DialProgress, Stage};

const WRONG_PROTOCOL: &str = "it does not answer as a SOCKS5 proxy; qcf cannot use an HTTP proxy";

/// Connects through a proxy under one random user name and password. Tor puts streams with
/// different credentials on different circuits, so each connection needs its own dialer.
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

    /// Connects to `target`, which has the form `host:port`, under the idle timeout of a dial. The
    /// proxy resolves its host name, so the device sends no DNS query for it.
    pub async fn connect(&self, target: &str) -> Result<TcpStream, Socks5Error> {
        self.open_tunnel(target, &DialProgress::default()).await
    }

    /// Like [`Self::connect`], and reports each stage to `progress`.
    pub(super) async fn open_tunnel(
        &self,
        target: &str,
        progress: &DialProgress,
    ) -> Result<TcpStream, Socks5Error> {
        let Self { proxy_address, user_name, password } = self;
        let blame_proxy =
            |cause: &dyn Display| Socks5Error::Proxy(format!("{proxy_address}: {cause}"));
        let mut socket = (progress.run_stage(Stage::Tcp, connect_tcp(proxy_address)).await)
            .map_err(|timeout| blame_proxy(&timeout))?
            .map_err(|error| blame_proxy(&error))?;
        let stream = InspectReader::new(&mut socket, |bytes| {
            if !bytes.is_empty() {
                progress.advance_to(Stage::Tunnel);
            }
        });
        let handshake =
            Socks5Stream::connect_with_password_and_socket(stream, target, user_name, password);
        let result = progress.run_stage(Stage::ProxyGreeting, handshake).await.map(Result::err);
        let has_answered = progress.get_stage() == Stage::Tunnel;
        let error = match result {
            Ok(None) => return Ok(socket),
            Ok(Some(error)) => error,
            Err(timeout) if has_answered => return Err(Socks5Error::Target(timeout.to_string())),
            // A server of a text protocol may wait for the end of a line.
            Err(timeout) => {
                let cause = format!("{timeout}; it is hung, or is not a SOCKS5 proxy");
                return Err(blame_proxy(&cause));
            }
        };
        Err(match error {
            SocksError::InvalidTargetAddress(_) => Socks5Error::Target(error.to_string()),
            _ if !has_answered => blame_proxy(&WRONG_PROTOCOL),
            SocksError::InvalidResponseVersion => blame_proxy(&WRONG_PROTOCOL),
            SocksError::NoAcceptableAuthMethods | SocksError::PasswordAuthFailure(_) => {
                blame_proxy(&error)
            }
            // The library reports every reply code that RFC 1928 lacks in this way.
            SocksError::UnknownAuthMethod => Socks5Error::Target(
                "it gave an extended error code, as Tor does for an unreachable onion service"
                    .into(),
            ),
            // Some proxies close the connection, without a reply, if they cannot reach the target.
            SocksError::Io(_) => Socks5Error::Target("it closed the connection".into()),
            error => Socks5Error::Target(error.to_string()),
        })
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
    };

    use super::*;

    /// Connects through a proxy that gives each of `replies` to one message, and then closes.
    async fn get_error(replies: &[&[u8]]) -> Socks5Error {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let dialer = Socks5Dialer::new(listener.local_addr().unwrap().to_string());
        let send_replies = async move {
            let (mut socket, _) = listener.accept().await.unwrap();
            for reply in replies {
                assert!(socket.read(&mut [0; 512]).await.unwrap() > 0);
                socket.write_all(reply).await.unwrap();
            }
        };
        tokio::join!(dialer.connect("relay.example:443"), send_replies).0.unwrap_err()
    }

    #[tokio::test]
    async fn every_failure_after_the_request_is_that_of_the_target() {
        let failures = (1..=u8::MAX).map(|code| vec![5, code, 0, 1, 0, 0, 0, 0, 0, 0]);
        for reply in failures.chain([Vec::new()]) {
            let error = get_error(&[&[5, 0], &reply]).await;
            assert!(matches!(error, Socks5Error::Target(_)), "{reply:?}: {error}");
        }
    }

    #[tokio::test]
    async fn proxy_that_does_not_answer_is_reported_as_silent() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let dialer = Socks5Dialer::new(listener.local_addr().unwrap().to_string());
        let read_greeting = async {
            let (mut socket, _) = listener.accept().await.unwrap();
            socket.read_u8().await.unwrap();
            tokio::time::pause();
            socket
        };
        let (result, _socket) = tokio::join!(dialer.connect("relay.example:443"), read_greeting);
        let Err(Socks5Error::Proxy(cause)) = result else { panic!("{result:?}") };
        assert!(cause.contains("no answer within 12s"), "{cause}");
    }

    #[tokio::test]
    async fn http_proxy_is_named_as_the_cause() {
        for reply in [&b"HTTP/1.1 400 Bad Request\r\n\r\n"[..], b""] {
            let error = get_error(&[reply]).await;
            assert!(error.to_string().ends_with("cannot use an HTTP proxy"), "{error}");
        }
    }
}
