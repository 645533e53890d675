//! Challenge codes from an IMAP account.

use std::{collections::BTreeSet, io, net::SocketAddr, sync::Arc, time::Duration};

use async_trait::async_trait;
use qcf_mail::read::imap::{ImapReader, is_loopback_host};
use tokio::{net::TcpStream, time::sleep};

use super::{Code, CodeSource, ImapConfig, ImapError, SourceError, TlsMode};
use crate::{
    Core,
    retry::Backoff,
    transport::{DialPolicy, ProxyDialer, ProxyError},
};

/// Providers throttle accounts that search more often.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Dovecot lists a folder that another program has created only after a new login. So one follows this
/// many polls without a code, and the count doubles up to the maximum.
const MIN_RELOGIN_POLL_COUNT: usize = 4;
const MAX_RELOGIN_POLL_COUNT: usize = 32;
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(8);
/// A restarting server may refuse a login that it accepted before. Many more attempts could lock the
/// account.
const MAX_REFUSED_LOGIN_COUNT: usize = 3;

/// Watches an account, and connects again after each failure until the registration times out.
pub struct ImapCodes {
    config: ImapConfig,
    route: Route,
    reader: ImapReader,
    is_connected: bool,
    /// The logins in a row that the server has refused.
    refusal_count: usize,
    poll_failure: Option<String>,
}

/// How a [`Core`] connects.
#[derive(Default)]
struct Route {
    proxy_address: Option<String>,
    policy: Option<Arc<dyn DialPolicy>>,
}

impl ImapCodes {
    /// Logs in, so that a wrong credential or folder is reported before any mail is requested.
    /// It connects as `core` does, which is that of [`Client::get_core`](crate::Client::get_core).
    pub async fn connect(config: ImapConfig, core: &Core) -> Result<Self, ImapError> {
        let proxy_address = core.get_proxy_address().map(str::to_owned);
        Self::connect_through(config, Route { proxy_address, policy: core.get_dial_policy() }).await
    }

    async fn connect_through(config: ImapConfig, route: Route) -> Result<Self, ImapError> {
        let reader = Box::pin(ImapReader::connect(&config, dial_server(&config, &route))).await?;
        Ok(Self { config, route, reader, is_connected: true, refusal_count: 0, poll_failure: None })
    }

    async fn reconnect_reader(&mut self) -> Result<(), ImapError> {
        let dial = dial_server(&self.config, &self.route);
        let result = Box::pin(self.reader.reconnect(&self.config, dial)).await;
        self.refusal_count = match &result {
            Ok(()) => 0,
            Err(error) => self.refusal_count + usize::from(!error.is_temporary()),
        };
        result
    }

    /// A poll that fails or is cancelled invalidates the connection, which may be within a response.
    async fn poll_account(&mut self) -> Result<BTreeSet<Code>, ImapError> {
        if !std::mem::take(&mut self.is_connected) {
            self.reconnect_reader().await?;
        }
        self.route.check_policy().await?;
        let codes = self.reader.read_new_codes().await?;
        self.is_connected = true;
        Ok(codes)
    }
}

#[async_trait]
impl CodeSource for ImapCodes {
    async fn read_codes(&mut self) -> Result<Option<BTreeSet<Code>>, SourceError> {
        let create_backoff = || Backoff::new(POLL_INTERVAL, MAX_RECONNECT_DELAY);
        let mut backoff = create_backoff();
        let (mut empty_poll_count, mut relogin_poll_count) = (0, MIN_RELOGIN_POLL_COUNT);
        loop {
            let result = self.poll_account().await;
            self.poll_failure = result.as_ref().err().map(ImapError::to_string);
            match result {
                Ok(codes) if !codes.is_empty() => return Ok(Some(codes)),
                Ok(_) => {
                    backoff = create_backoff();
                    empty_poll_count += 1;
                    // The session outlasts an expired token or a changed password. So a refusal is no
                    // failure, but further ones could lock the account.
                    if empty_poll_count >= relogin_poll_count && self.refusal_count == 0 {
                        relogin_poll_count += relogin_poll_count.min(MAX_RELOGIN_POLL_COUNT);
                        let _ = self.reconnect_reader().await;
                    }
                }
                Err(error) if self.refusal_count >= MAX_REFUSED_LOGIN_COUNT => {
                    return Err(error.into());
                }
                Err(_) => {}
            }
            sleep(backoff.take_ceiling()).await;
        }
    }

    fn get_poll_failure(&self) -> Option<String> {
        self.poll_failure.clone()
    }
}

impl Route {
    async fn check_policy(&self) -> io::Result<()> {
        let Some(policy) = &self.policy else { return Ok(()) };
        policy.check_dial().await.map_err(io::Error::other)
    }
}

/// With a proxy, this machine neither connects to a remote server nor resolves its name.
///
/// A loopback server is dialed directly if the proxy refuses it, as Tor does. Without TLS it always is,
/// because even a local proxy may be a tunnel to the loopback interface of another machine.
async fn dial_server(config: &ImapConfig, route: &Route) -> io::Result<TcpStream> {
    route.check_policy().await?;
    // Each SOCKS5 connection has new credentials, and so its own circuit.
    let proxy = route.proxy_address.clone().map(ProxyDialer::new);
    let ImapConfig { host, port, tls, .. } = config;
    let is_loopback = is_loopback_host(host);
    if let Some(proxy) = proxy.filter(|_| !is_loopback || *tls != TlsMode::None) {
        let target = match host.parse() {
            Ok(ip) => SocketAddr::new(ip, *port).to_string(),
            Err(_) => format!("{host}:{port}"),
        };
        match proxy.connect(&target).await {
            Err(error)
                if is_loopback
                    && matches!(error, ProxyError::Target(_) | ProxyError::Closed(_)) => {}
            result => return result.map_err(io::Error::other),
        }
    }
    qcf_io::dial::connect_host(host, *port).await
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
        net::TcpListener,
    };

    use super::*;
    use crate::register::ImapCredential;

    const STALE_SESSION: &str = "stale";
    const CODE: Code = Code { server_index: 3, tag: [1; 8], mac: [2; 12] };

    fn route_through(proxy_address: SocketAddr) -> Route {
        Route { proxy_address: Some(proxy_address.to_string()), policy: None }
    }

    /// Serves one session with a mail that holds [`CODE`], and closes it at `fatal_command`.
    /// The session does not see the mail if that is [`STALE_SESSION`].
    async fn serve_session(stream: TcpStream, fatal_command: &str) {
        let (reader, mut writer) = stream.into_split();
        let mut lines = BufReader::new(reader).lines();
        writer.write_all(b"* OK ready\r\n").await.unwrap();
        while let Some(line) =
            lines.next_line().await.unwrap().filter(|line| !line.contains(fatal_command))
        {
            let words: Vec<_> = line.split(' ').collect();
            let data = match words[1..] {
                ["UID", ..] if fatal_command == STALE_SESSION => String::new(),
                ["UID", "SEARCH", ..] => "* SEARCH 1\r\n".to_owned(),
                ["UID", ..] => format!("* 1 FETCH (UID 1 BODY[] \"{}\")\r\n", CODE.to_text()),
                _ => String::new(),
            };
            writer.write_all(format!("{data}{} OK done\r\n", words[0]).as_bytes()).await.unwrap();
        }
    }

    /// Starts a server that closes each session at the next of `fatal_commands`.
    async fn start_server(tls: TlsMode, fatal_commands: &'static [&str]) -> ImapConfig {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let port = listener.local_addr().unwrap().port();
        tokio::spawn(async move {
            for fatal_command in fatal_commands {
                tokio::spawn(serve_session(listener.accept().await.unwrap().0, fatal_command));
            }
        });
        ImapConfig {
            host: "127.0.0.1".into(),
            port,
            tls,
            ca_file: None,
            username: "ada".into(),
            credential: ImapCredential::Password("secret".to_owned().into()),
            folders: Vec::new(),
        }
    }

    #[tokio::test]
    async fn codes_are_found_after_a_restart_of_the_server() {
        let config = start_server(TlsMode::None, &["FETCH", "LOGIN", "LOGOUT"]).await;
        let mut source = ImapCodes::connect_through(config, Route::default()).await.unwrap();
        assert_eq!(source.read_codes().await.unwrap(), Some([CODE].into()));
    }

    #[tokio::test]
    async fn codes_that_only_a_new_session_sees_are_found() {
        let config = start_server(TlsMode::None, &[STALE_SESSION, "LOGOUT"]).await;
        let mut source = ImapCodes::connect_through(config, Route::default()).await.unwrap();
        let codes = tokio::time::timeout(Duration::from_secs(120), source.read_codes()).await;
        assert_eq!(codes.unwrap().unwrap(), Some([CODE].into()));
    }

    /// The first login works, and no mail arrives.
    #[tokio::test]
    async fn periodic_login_stops_after_a_refusal() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let port = listener.local_addr().unwrap().port();
        let config = ImapConfig { port, ..start_server(TlsMode::None, &[]).await };
        let mut refusal_count = 0;
        let serve_sessions = async {
            tokio::spawn(serve_session(listener.accept().await.unwrap().0, STALE_SESSION));
            loop {
                let (reader, mut writer) = listener.accept().await.unwrap().0.into_split();
                writer.write_all(b"* OK ready\r\n").await.unwrap();
                let line = BufReader::new(reader).lines().next_line().await.unwrap().unwrap();
                let tag = line.split(' ').next().unwrap();
                writer.write_all(format!("{tag} NO wrong password\r\n").as_bytes()).await.unwrap();
                refusal_count += 1;
            }
        };
        let watch_account = async {
            let mut source = ImapCodes::connect_through(config, Route::default()).await.unwrap();
            // The second periodic login would follow 8 polls.
            tokio::time::timeout(12 * POLL_INTERVAL, source.read_codes()).await.unwrap_err();
        };
        tokio::select! {
            () = serve_sessions => {}
            () = watch_account => {}
        }
        assert!(refusal_count <= 1, "{refusal_count} logins were refused");
    }

    #[tokio::test]
    async fn plaintext_password_does_not_enter_a_proxy() {
        let proxy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let route = route_through(proxy.local_addr().unwrap());
        let config = start_server(TlsMode::None, &["LOGOUT"]).await;
        ImapCodes::connect_through(config, route).await.unwrap();
        proxy.set_nonblocking(true).unwrap();
        assert_eq!(proxy.accept().unwrap_err().kind(), io::ErrorKind::WouldBlock);
    }

    #[tokio::test]
    async fn loopback_server_is_reached_although_the_proxy_refuses_it() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let route = route_through(listener.local_addr().unwrap());
        let refuse_request = async {
            let mut stream = listener.accept().await.unwrap().0;
            // As Tor: it selects and accepts the login, and then reports a general failure.
            for reply in [&[5, 2][..], &[1, 0], &[5, 1, 0, 1, 0, 0, 0, 0, 0, 0]] {
                assert_ne!(stream.read(&mut [0; 512]).await.unwrap(), 0);
                stream.write_all(reply).await.unwrap();
            }
        };
        let config = start_server(TlsMode::Starttls, &["LOGOUT"]).await;
        let (stream, ()) = tokio::join!(dial_server(&config, &route), refuse_request);
        assert_eq!(stream.unwrap().peer_addr().unwrap().port(), config.port);
    }
}
