//! One SMTP connection: its handshake, and its mail transactions.
//!
//! A transaction takes one round trip with PIPELINING (RFC 2920) and CHUNKING (RFC 3030), two with
//! PIPELINING alone, and four with neither.

use std::{io, time::Duration};

use data_encoding::BASE64;
use mail_send::{Credentials, smtp::AssertReply};
use qcf_protocol::address::Address;
use smtp_proto::{
    AUTH_LOGIN, AUTH_PLAIN, EXT_8BIT_MIME, EXT_CHUNKING, EXT_PIPELINING, EXT_SMTP_UTF8,
    EhloResponse, response::parser::ResponseReceiver,
};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufStream},
    time::timeout,
};
use zeroize::Zeroizing;

use super::{SendError, SmtpConfig, SmtpConfigError};
use crate::{
    TlsMode,
    tls::{Stream, TlsClient},
};

/// Limit for connecting, and for one transaction. It is shorter than RFC 5321 (4.5.3.2) suggests,
/// which guards against duplicates: a duplicate challenge mail is harmless, and a late one is not.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(60);

type Session = mail_send::SmtpClient<BufStream<Box<dyn Stream>>>;

/// Opens connections to one SMTP server.
pub(super) struct Connector {
    host: String,
    port: u16,
    hello_domain: String,
    implicit_tls: Option<TlsClient>,
    starttls: Option<TlsClient>,
    /// The username and the password.
    login: Option<(String, Zeroizing<String>)>,
}

/// An authenticated connection with no open transaction.
pub(super) struct Connection {
    session: Session,
    capabilities: EhloResponse<String>,
    pub mail_count: usize,
}

impl Connector {
    /// Reads the files that `config` names, but does not connect.
    pub fn new(config: &SmtpConfig, hello_domain: &str) -> Result<Self, SmtpConfigError> {
        let create_tls_client = |mode| {
            let create = || TlsClient::new(&config.host, config.ca_file.as_deref());
            (config.tls == mode).then(create).transpose().map_err(SmtpConfigError::Tls)
        };
        Ok(Self {
            host: config.host.clone(),
            port: config.port,
            hello_domain: hello_domain.to_owned(),
            implicit_tls: create_tls_client(TlsMode::Implicit)?,
            starttls: create_tls_client(TlsMode::Starttls)?,
            login: load_login(config)?,
        })
    }

    /// Calls `on_greeting` once the server has accepted the connection.
    pub async fn connect(&self, on_greeting: impl FnOnce()) -> Result<Connection, SendError> {
        // Boxed, because the state of a TLS handshake is much larger than that of a transaction.
        limit_duration(Box::pin(self.run_handshake(on_greeting))).await
    }

    async fn run_handshake(&self, on_greeting: impl FnOnce()) -> Result<Connection, SendError> {
        let socket = qcf_io::dial::connect_host(&self.host, self.port).await?;
        socket.set_nodelay(true)?;
        let mut session = create_session(Box::new(socket));
        if let Some(tls) = &self.implicit_tls {
            session = start_tls(session, tls).await?;
        }
        session.read().await?.assert_positive_completion()?;
        on_greeting();
        let mut capabilities = match session.ehlo(&self.hello_domain).await {
            // RFC 5321, 3.2.
            Err(mail_send::Error::UnexpectedReply(reply)) if reply.code / 100 == 5 => {
                let hello = format!("HELO {}\r\n", self.hello_domain);
                session.cmd(hello).await?.assert_positive_completion()?;
                EhloResponse::default()
            }
            result => result?,
        };
        if let Some(tls) = &self.starttls {
            session.cmd("STARTTLS\r\n").await?.assert_code(220).map_err(|_| SendError::Tls)?;
            session = start_tls(session, tls).await?;
            capabilities = session.ehlo(&self.hello_domain).await?;
        }
        if let Some((username, password)) = &self.login {
            let login = authenticate(&mut session, &capabilities, username, password).await;
            login.map_err(|_| SendError::Authentication)?;
        }
        Ok(Connection { session, capabilities, mail_count: 0 })
    }
}

impl Connection {
    /// Sends `message`, whose lines end in CRLF. A failure closes the connection.
    pub async fn send(
        mut self,
        sender: &Address,
        recipient: &Address,
        message: &[u8],
    ) -> Result<Self, SendError> {
        limit_duration(self.run_transaction(sender.as_str(), recipient.as_str(), message)).await?;
        self.mail_count += 1;
        Ok(self)
    }

    /// Awaits the reply to `QUIT`, so that the relay no longer counts this connection. The mails are
    /// accepted whatever the reply is.
    pub async fn close(mut self) {
        let _ = limit_duration(self.run_commands(&[(b"QUIT\r\n", 2)])).await;
    }

    async fn run_transaction(
        &mut self,
        sender: &str,
        recipient: &str,
        message: &[u8],
    ) -> Result<(), SendError> {
        let mut parameters = String::new();
        for (is_needed, capability, parameter) in [
            (!sender.is_ascii() || !recipient.is_ascii(), EXT_SMTP_UTF8, " SMTPUTF8"),
            (!message.is_ascii(), EXT_8BIT_MIME, " BODY=8BITMIME"),
        ] {
            if is_needed && !self.capabilities.has_capability(capability) {
                return Err(SendError::Unsupported);
            }
            parameters += if is_needed { parameter } else { "" };
        }
        // A canonical address is a valid RFC 6531 mailbox, so it needs no quoting.
        let mail = format!("MAIL FROM:<{sender}>{parameters}\r\n");
        let recipient = format!("RCPT TO:<{recipient}>\r\n");
        let envelope = [(mail.as_bytes(), 2), (recipient.as_bytes(), 2)];
        if self.capabilities.has_capability(EXT_CHUNKING) {
            let header = format!("BDAT {} LAST\r\n", message.len());
            let chunk = Zeroizing::new([header.as_bytes(), message].concat());
            return self.run_commands(&[envelope[0], envelope[1], (&chunk, 2)]).await;
        }
        self.run_commands(&[envelope[0], envelope[1], (b"DATA\r\n", 3)]).await?;
        // `write_message` ends the last line itself.
        self.session.write_message(message.strip_suffix(b"\r\n").unwrap_or(message)).await?;
        self.expect_reply(2).await
    }

    /// Sends each command, and expects a reply code that starts with the digit beside it.
    async fn run_commands(&mut self, commands: &[(&[u8], u16)]) -> Result<(), SendError> {
        let can_pipeline = self.capabilities.has_capability(EXT_PIPELINING);
        for group in commands.chunks(if can_pipeline { commands.len() } else { 1 }) {
            for (command, _) in group {
                self.session.stream.write_all(command).await?;
            }
            self.session.stream.flush().await?;
            for &(_, expected_class) in group {
                self.expect_reply(expected_class).await?;
            }
        }
        Ok(())
    }

    /// Reads one reply. `mail_send` would discard the replies that arrive with it, or else lose a
    /// refusal after which the server closes the connection.
    async fn expect_reply(&mut self, expected_class: u16) -> Result<(), SendError> {
        let (stream, mut parser) = (&mut self.session.stream, ResponseReceiver::default());
        let mut code_digits: Vec<u8> = Vec::new();
        loop {
            let buffer = stream.fill_buf().await?;
            if buffer.is_empty() {
                return Err(SendError::Connection(io::ErrorKind::UnexpectedEof));
            }
            code_digits.extend(buffer.iter().take(3 - code_digits.len()));
            let mut unread = buffer.iter();
            let result = parser.parse(&mut unread);
            let read_size = buffer.len() - unread.len();
            stream.consume(read_size);
            match result {
                Ok(reply) if reply.code / 100 == expected_class => return Ok(()),
                Ok(reply) => return Err(SendError::from_reply_code(reply.code)),
                Err(smtp_proto::Error::NeedsMoreData { .. }) => {}
                // The parser fails at a text of over 4 kB, which does not make a refusal temporary.
                Err(_) => {
                    return Err(match String::from_utf8_lossy(&code_digits).parse() {
                        Ok(code @ 400..600) => SendError::from_reply_code(code),
                        _ => SendError::Connection(io::ErrorKind::InvalidData),
                    });
                }
            }
        }
    }
}

/// Tries PLAIN, and then LOGIN unless the credentials were refused.
async fn authenticate(
    session: &mut Session,
    capabilities: &EhloResponse<String>,
    username: &str,
    password: &str,
) -> mail_send::Result<()> {
    let auth_mechanisms = capabilities.auth_mechanisms & AUTH_PLAIN;
    let plain_only = EhloResponse { auth_mechanisms, ..EhloResponse::default() };
    let result =
        session.authenticate(Credentials::new(username, password), plain_only).await.map(drop);
    let should_try_login = match &result {
        Err(mail_send::Error::AuthenticationFailed(reply)) => reply.code != 535,
        result => matches!(result, Err(mail_send::Error::UnsupportedAuthMechanism)),
    };
    if !should_try_login || capabilities.auth_mechanisms & AUTH_LOGIN == 0 {
        return result;
    }
    // `mail_send` accepts only certain prompts. Relays word them differently, in the same order.
    let mut reply = session.cmd("AUTH LOGIN\r\n").await?;
    for value in [username, password] {
        reply.assert_code(334)?;
        let encoded = Zeroizing::new(BASE64.encode(value.as_bytes()));
        reply = session.cmd(Zeroizing::new([&encoded, "\r\n"].concat())).await?;
    }
    reply.assert_code(235)
}

fn create_session(stream: Box<dyn Stream>) -> Session {
    Session { stream: BufStream::new(stream), timeout: OPERATION_TIMEOUT }
}

/// Drops buffered plaintext, so that no reply sent before the handshake is read after it.
async fn start_tls(session: Session, tls: &TlsClient) -> Result<Session, SendError> {
    let stream = tls.start_tls(session.stream.into_inner()).await;
    stream.map(create_session).map_err(|_| SendError::Tls)
}

async fn limit_duration<T>(
    operation: impl Future<Output = Result<T, SendError>>,
) -> Result<T, SendError> {
    let timed_out = Err(SendError::Connection(io::ErrorKind::TimedOut));
    timeout(OPERATION_TIMEOUT, operation).await.unwrap_or(timed_out)
}

fn load_login(config: &SmtpConfig) -> Result<Option<(String, Zeroizing<String>)>, SmtpConfigError> {
    match (&config.username, &config.password_file) {
        (None, None) => Ok(None),
        (Some(_), Some(_)) if config.tls == TlsMode::None => {
            Err(SmtpConfigError::Invalid("username requires tls, or the password would be exposed"))
        }
        (Some(username), Some(path)) => {
            let text = qcf_io::files::read_text_file(path, qcf_io::files::MAX_SETTINGS_FILE_SIZE)
                .map_err(|cause| SmtpConfigError::File {
                path: path.display().to_string(),
                cause,
            })?;
            let password = text.lines().next().unwrap_or_default();
            Ok(Some((username.clone(), Zeroizing::new(password.to_owned()))))
        }
        _ => Err(SmtpConfigError::Invalid("username and password_file must be set together")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLAIN_REQUEST: &str = "AUTH PLAIN AHFjZgBzZWNyZXQ=";
    const LOGIN_REQUESTS: [&str; 3] = ["AUTH LOGIN", "cWNm", "c2VjcmV0"];

    /// Authenticates as `qcf` with the password `secret` to a relay that answers each line with the
    /// next of `replies`. Returns whether that succeeded, and all lines that the relay received.
    async fn run_login(auth_mechanisms: u64, replies: &[&str]) -> (bool, Vec<String>) {
        let (client, server) = tokio::io::duplex(1024);
        let run_client = async {
            let capabilities = EhloResponse { auth_mechanisms, ..EhloResponse::default() };
            let mut session = create_session(Box::new(client));
            authenticate(&mut session, &capabilities, "qcf", "secret").await.is_ok()
        };
        let run_relay = async {
            let (mut lines, mut requests) = (BufStream::new(server).lines(), Vec::new());
            while let Some(line) = lines.next_line().await.unwrap() {
                let reply = format!("{}\r\n", replies.get(requests.len()).unwrap_or(&"500 No"));
                lines.get_mut().get_mut().write_all(reply.as_bytes()).await.unwrap();
                requests.push(line);
            }
            requests
        };
        tokio::join!(run_client, run_relay)
    }

    #[tokio::test]
    async fn login_succeeds_with_any_prompt() {
        // `Username:`, `Username`, `User:` and an empty prompt.
        for prompt in ["334 VXNlcm5hbWU6", "334 VXNlcm5hbWU=", "334 VXNlcjo=", "334 "] {
            let (is_ok, requests) =
                run_login(AUTH_LOGIN, &[prompt, "334 UGFzc3dvcmQ6", "235 OK"]).await;
            assert!(is_ok, "{prompt}");
            assert_eq!(requests, LOGIN_REQUESTS);
        }
    }

    #[tokio::test]
    async fn login_stops_at_a_refusal() {
        for prompt_count in 0..3 {
            let mut replies = vec!["334 VXNlcm5hbWU6", "334 UGFzc3dvcmQ6"];
            replies.insert(prompt_count, "535 Refused");
            let (is_ok, requests) = run_login(AUTH_LOGIN, &replies).await;
            assert!(!is_ok);
            assert_eq!(requests, LOGIN_REQUESTS[..=prompt_count]);
        }
    }

    #[tokio::test]
    async fn login_follows_plain_unless_the_credentials_were_refused() {
        let mechanisms = AUTH_PLAIN | AUTH_LOGIN;
        assert_eq!(run_login(mechanisms, &["235 OK"]).await, (true, vec![PLAIN_REQUEST.into()]));
        assert_eq!(run_login(mechanisms, &["535 No"]).await, (false, vec![PLAIN_REQUEST.into()]));
        assert_eq!(run_login(AUTH_PLAIN, &["504 No"]).await, (false, vec![PLAIN_REQUEST.into()]));
        let replies = ["504 No", "334 VXNlcm5hbWU6", "334 UGFzc3dvcmQ6", "235 OK"];
        let (is_ok, requests) = run_login(mechanisms, &replies).await;
        assert!(is_ok);
        assert_eq!(requests[1..], LOGIN_REQUESTS);
    }
}
