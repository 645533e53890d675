//! A tunnel through an HTTP proxy, by the method CONNECT (RFC 9110, section 9.3.6).

use std::io;

use base64::{Engine, prelude::BASE64_STANDARD};
use percent_encoding::percent_decode_str;
use qcf_protocol::endpoint::is_endpoint;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::{ProxyError, blame_proxy, connect_proxy};
use crate::transport::dial::{DialProgress, Stage};

const MAX_HEAD_BYTES: usize = 16 << 10;
const MAX_FIELD_COUNT: usize = 100;
const MAX_CREDENTIAL_BYTES: usize = 4 << 10;
const WRONG_PROTOCOL: &str = "it does not answer as an HTTP proxy";

pub struct HttpProxy<'a> {
    endpoint: &'a str,
    /// Percent-encoded, as in a URL.
    credentials: Option<&'a str>,
}

impl<'a> HttpProxy<'a> {
    /// `authority` has the form `[user:password@]host:port`.
    pub fn parse(authority: &'a str) -> Option<Self> {
        let (credentials, endpoint) = match authority.rsplit_once('@') {
            Some((credentials, endpoint)) => (Some(credentials), endpoint),
            None => (None, authority),
        };
        (is_endpoint(endpoint) && credentials.is_none_or(|it| it.len() <= MAX_CREDENTIAL_BYTES))
            .then_some(Self { endpoint, credentials })
    }

    pub async fn open_tunnel(
        &self,
        target: &str,
        progress: &DialProgress,
    ) -> Result<TcpStream, ProxyError> {
        // Any other target could add a line to the request.
        if !is_endpoint(target) {
            return Err(ProxyError::Target("its address is not HOST:PORT".into()));
        }
        let mut socket = connect_proxy(self.endpoint, progress).await?;
        let exchange = async {
            socket.write_all(self.format_request(target).as_bytes()).await?;
            read_status(&mut socket).await
        };
        // The proxy says nothing until it has reached the target, or has given up.
        let status = (progress.run_stage(Stage::Tunnel, exchange).await)
            .map_err(|timeout| ProxyError::Target(timeout.to_string()))?;
        let cause = match status {
            Ok((200..300, _)) => return Ok(socket),
            Ok((401 | 407, lacks_basic)) if lacks_basic || self.credentials.is_some() => {
                let cause = match lacks_basic {
                    true => "it does not offer Basic authentication, the only kind that qcf has",
                    false => "it refuses the user name or password",
                };
                let cause = format!("{}: {cause}", self.endpoint);
                return Err(ProxyError::Credentials(cause));
            }
            Ok((401 | 407, _)) => "it needs credentials, as in http://USER:PASSWORD@HOST:PORT",
            Ok((status, _)) => return Err(ProxyError::Target(format!("it gave status {status}"))),
            Err(error) if error.kind() == io::ErrorKind::InvalidData => WRONG_PROTOCOL,
            Err(_) => return Err(ProxyError::Closed(self.endpoint.into())),
        };
        Err(blame_proxy(self.endpoint, cause))
    }

    /// Holds only the fields that HTTP requires.
    fn format_request(&self, target: &str) -> String {
        let authorization = self.credentials.map_or(String::new(), |credentials| {
            let mut bytes = Vec::from_iter(percent_decode_str(credentials));
            bytes.extend((!credentials.contains(':')).then_some(b':'));
            format!("Proxy-Authorization: Basic {}\r\n", BASE64_STANDARD.encode(bytes))
        });
        format!("CONNECT {target} HTTP/1.1\r\nHost: {target}\r\n{authorization}\r\n")
    }
}

/// Returns whether `fields` offer schemes of authentication, and Basic is none of them.
fn lacks_basic_scheme(fields: &[httparse::Header<'_>]) -> bool {
    let offers = fields.iter().filter(|it| it.name.eq_ignore_ascii_case("proxy-authenticate"));
    let words = offers.flat_map(|it| it.value.split(|byte| b" ,".contains(byte)));
    words.map(|word| !word.eq_ignore_ascii_case(b"basic")).reduce(|left, right| left && right)
        == Some(true)
}

/// Returns the status of the final response, and its [`lacks_basic_scheme`]. Consumes no byte after its head,
/// since a mail server may have sent its own. Fails with [`io::ErrorKind::InvalidData`] if bytes arrive that
/// are no whole response.
async fn read_status(socket: &mut TcpStream) -> io::Result<(u16, bool)> {
    let mut parser = httparse::ParserConfig::default();
    parser.allow_obsolete_multiline_headers_in_responses(true);
    // Interim responses take the bytes before `start`.
    let (mut heads, mut start, mut length) = (vec![0; MAX_HEAD_BYTES], 0, 0);
    while length < MAX_HEAD_BYTES {
        let end = length + socket.peek(&mut heads[length..]).await?;
        let mut fields = [httparse::EMPTY_HEADER; MAX_FIELD_COUNT];
        let mut response = httparse::Response::new(&mut fields);
        let (end, status) = match parser.parse_response(&mut response, &heads[start..end]) {
            Ok(httparse::Status::Complete(size)) => (start + size, response.code),
            Ok(httparse::Status::Partial) if end > length => (end, None),
            Ok(httparse::Status::Partial) if end == start => {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            _ => break,
        };
        let lacks_basic = status.is_some() && lacks_basic_scheme(response.headers);
        socket.read_exact(&mut heads[length..end]).await?;
        length = end;
        match status {
            // After status 101, the connection has another protocol.
            Some(100 | 102..200) => start = end,
            Some(status) => return Ok((status, lacks_basic)),
            None => {}
        }
    }
    Err(io::ErrorKind::InvalidData.into())
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::{super::ProxyDialer, *};

    /// Returns the request, and the result with what follows the head of `reply`.
    async fn connect(credentials: &str, reply: &[u8]) -> (String, Result<String, ProxyError>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = format!("http://{credentials}{}", listener.local_addr().unwrap());
        let send_reply = async {
            let (mut socket, _) = listener.accept().await.unwrap();
            let mut request = Vec::with_capacity(1 << 10);
            socket.read_buf(&mut request).await.unwrap();
            for part in reply.chunks(7) {
                let _ = socket.write_all(part).await;
                tokio::task::yield_now().await;
            }
            String::from_utf8(request).unwrap()
        };
        let read_rest = async {
            let mut socket = ProxyDialer::new(address).connect("news.example:443").await?;
            let mut rest = String::new();
            socket.read_to_string(&mut rest).await.unwrap();
            Ok(rest)
        };
        tokio::join!(send_reply, read_rest)
    }

    #[tokio::test]
    async fn request_is_minimal_and_bytes_after_the_reply_stay_in_the_tunnel() {
        let reply = b"HTTP/1.0 200 Connection established\r\nVia: proxy\r\n\r\n* OK";
        let (request, rest) = connect("ada:p%40ss@", reply).await;
        assert_eq!(
            request,
            "CONNECT news.example:443 HTTP/1.1\r\nHost: news.example:443\r\n\
             Proxy-Authorization: Basic YWRhOnBAc3M=\r\n\r\n"
        );
        assert_eq!(rest.unwrap(), "* OK");
    }

    #[tokio::test]
    async fn error_names_the_party_and_never_the_password() {
        let endless_head = [&b"HTTP/1.1 200 OK\r\nA: "[..], &[b'a'; MAX_HEAD_BYTES]].concat();
        for (reply, expected) in [
            (&b"HTTP/1.1 407 Denied\r\n\r\n"[..], "refuses the user name or password"),
            (b"HTTP/1.1 407 \r\nProxy-Authenticate: NTLM\r\n\r\n", "the only kind that qcf has"),
            (b"HTTP/1.1 407 \r\nProxy-Authenticate: NTLM, Basic\r\n\r\n", "user name or password"),
            (b"HTTP/1.1 403 Denied\r\n\r\n", "does not reach it: it gave status 403"),
            (b"HTTP/1.1 302 Found\r\nLocation: /\r\n\r\n", "does not reach it: it gave status 302"),
            (&[5, 255], WRONG_PROTOCOL),
            (b"HTTP/1.1 200", WRONG_PROTOCOL),
            (&endless_head, WRONG_PROTOCOL),
        ] {
            let error = connect("ada:secret@", reply).await.1.unwrap_err().to_string();
            assert!(error.ends_with(expected) && !error.contains("secret"), "{error}");
        }
    }
}
