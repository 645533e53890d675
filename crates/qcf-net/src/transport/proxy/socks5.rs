//! A tunnel through a SOCKS5 proxy.

use tokio::net::TcpStream;
use tokio_socks::{Error as SocksError, tcp::Socks5Stream};
use tokio_util::io::InspectReader;

use super::{ProxyError, blame_proxy, connect_proxy};
use crate::transport::dial::{DialProgress, Stage};

const WRONG_PROTOCOL: &str =
    "it does not answer as a SOCKS5 proxy; give an HTTP proxy as http://HOST:PORT";

/// Uses a new random user name and password. Tor puts streams with different credentials on different
/// circuits.
pub async fn open_tunnel(
    endpoint: &str,
    target: &str,
    progress: &DialProgress,
) -> Result<TcpStream, ProxyError> {
    let [user_name, password] = rand::random::<[u128; 2]>().map(|value| format!("{value:032x}"));
    let mut socket = connect_proxy(endpoint, progress).await?;
    let stream = InspectReader::new(&mut socket, |bytes| {
        if !bytes.is_empty() {
            progress.advance_to(Stage::Tunnel);
        }
    });
    let handshake =
        Socks5Stream::connect_with_password_and_socket(stream, target, &user_name, &password);
    let result = progress.run_stage(Stage::ProxyGreeting, handshake).await.map(Result::err);
    let has_answered = progress.get_stage() == Stage::Tunnel;
    let error = match result {
        Ok(None) => return Ok(socket),
        Ok(Some(error)) => error,
        Err(timeout) if has_answered => return Err(ProxyError::Target(timeout.to_string())),
        // A server of a text protocol may wait for the end of a line.
        Err(timeout) => {
            let cause = format!("{timeout}; it is hung, or is not a SOCKS5 proxy");
            return Err(blame_proxy(endpoint, cause));
        }
    };
    Err(match error {
        SocksError::InvalidTargetAddress(_) => ProxyError::Target(error.to_string()),
        _ if !has_answered => blame_proxy(endpoint, WRONG_PROTOCOL),
        SocksError::InvalidResponseVersion => blame_proxy(endpoint, WRONG_PROTOCOL),
        SocksError::NoAcceptableAuthMethods | SocksError::PasswordAuthFailure(_) => {
            blame_proxy(endpoint, error)
        }
        // The library reports every reply code that RFC 1928 lacks in this way.
        SocksError::UnknownAuthMethod => ProxyError::Target(
            "it gave an extended error code, as Tor does for an unreachable onion service".into(),
        ),
        // Some proxies close the connection, without a reply, if they cannot reach the target.
        SocksError::Io(_) => ProxyError::Target("it closed the connection".into()),
        error => ProxyError::Target(error.to_string()),
    })
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
    };

    use super::{super::ProxyDialer, *};

    /// Connects through a proxy that gives each of `replies` to one message, and then closes.
    async fn get_error(replies: &[&[u8]]) -> ProxyError {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let dialer = ProxyDialer::new(listener.local_addr().unwrap().to_string());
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
            assert!(matches!(error, ProxyError::Target(_)), "{reply:?}: {error}");
        }
    }

    #[tokio::test]
    async fn proxy_that_does_not_answer_is_reported_as_silent() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let dialer = ProxyDialer::new(listener.local_addr().unwrap().to_string());
        let read_greeting = async {
            let (mut socket, _) = listener.accept().await.unwrap();
            socket.read_u8().await.unwrap();
            tokio::time::pause();
            socket
        };
        let (result, _socket) = tokio::join!(dialer.connect("relay.example:443"), read_greeting);
        let Err(ProxyError::Proxy(cause)) = result else { panic!("{result:?}") };
        assert!(cause.contains("no answer within 12s"), "{cause}");
    }

    #[tokio::test]
    async fn http_proxy_is_named_as_the_cause() {
        for reply in [&b"HTTP/1.1 400 Bad Request\r\n\r\n"[..], b""] {
            let error = get_error(&[reply]).await;
            assert!(error.to_string().ends_with("an HTTP proxy as http://HOST:PORT"), "{error}");
        }
    }
}
