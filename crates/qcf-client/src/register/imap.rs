//! Challenge codes from an IMAP account.

use std::{collections::BTreeSet, io, net::SocketAddr, time::Duration};

use async_trait::async_trait;
use qcf_mail::read::imap::{ImapReader, is_loopback_host};
use tokio::time::sleep;

use super::{Code, CodeSource, ImapConfig, ImapError, SourceError, TlsMode};
use crate::{retry::Backoff, transport::Socks5Dialer};

/// Providers throttle accounts that search more often.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(8);
/// A restarting server may refuse a login that it accepted before. Many more attempts could lock the
/// account.
const MAX_REFUSED_LOGIN_COUNT: usize = 3;

/// Watches an account, and connects again after each failure until the registration times out.
pub struct ImapCodes {
    config: ImapConfig,
    proxy: Option<Socks5Dialer>,
    reader: Option<ImapReader>,
}

impl ImapCodes {
    /// Logs in, so that a wrong credential or folder is reported before any mail is requested.
    /// `proxy_address` is that of [`Core::get_proxy_address`](crate::core::Core::get_proxy_address).
    pub async fn connect(
        config: ImapConfig,
        proxy_address: Option<&str>,
    ) -> Result<Self, ImapError> {
        let is_proxy_remote = proxy_address
            .and_then(|address| address.rsplit_once(':'))
            .is_some_and(|(host, _)| !is_loopback_host(host.trim_matches(['[', ']'])));
        if config.tls == TlsMode::None && is_proxy_remote {
            return Err(ImapError::TlsRequired);
        }
        let proxy = proxy_address.map(|address| Socks5Dialer::new(address.to_owned()));
        let reader = Some(connect_reader(&config, proxy.as_ref()).await?);
        Ok(Self { config, proxy, reader })
    }

    /// A poll that fails or is cancelled closes the connection, which may be within a response.
    async fn poll_account(&mut self) -> Result<BTreeSet<Code>, ImapError> {
        let mut reader = match self.reader.take() {
            Some(reader) => reader,
            None => connect_reader(&self.config, self.proxy.as_ref()).await?,
        };
        let codes = reader.read_new_codes().await?;
        self.reader = Some(reader);
        Ok(codes)
    }
}

#[async_trait]
impl CodeSource for ImapCodes {
    async fn read_codes(&mut self) -> Result<Option<BTreeSet<Code>>, SourceError> {
        let create_backoff = || Backoff::new(POLL_INTERVAL, MAX_RECONNECT_DELAY);
        let (mut backoff, mut refusal_count) = (create_backoff(), 0);
        loop {
            match self.poll_account().await {
                Ok(codes) if !codes.is_empty() => return Ok(Some(codes)),
                Ok(_) => (backoff, refusal_count) = (create_backoff(), 0),
                Err(error) => {
                    refusal_count += usize::from(!error.is_temporary());
                    if refusal_count == MAX_REFUSED_LOGIN_COUNT {
                        return Err(error.into());
                    }
                }
            }
            sleep(backoff.take_ceiling()).await;
        }
    }
}

/// With a `proxy`, this machine neither connects to the server nor resolves its name.
async fn connect_reader(
    config: &ImapConfig,
    proxy: Option<&Socks5Dialer>,
) -> Result<ImapReader, ImapError> {
    let ImapConfig { host, port, .. } = config;
    let dial = async {
        let Some(proxy) = proxy else { return qcf_dial::connect_host(host, *port).await };
        let target = match host.parse() {
            Ok(ip) => SocketAddr::new(ip, *port).to_string(),
            Err(_) => format!("{host}:{port}"),
        };
        proxy.connect(&target).await.map_err(io::Error::other)
    };
    Box::pin(ImapReader::connect(config, dial)).await
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
        net::TcpListener,
    };

    use super::*;
    use crate::register::ImapCredential;

    const CODE: Code = Code { server_index: 3, tag: [1; 8], mac: [2; 12] };

    /// Serves one session with a mail that holds [`CODE`], and closes it at `fatal_command`.
    async fn serve_session(listener: &TcpListener, fatal_command: &str) {
        let (reader, mut writer) = listener.accept().await.unwrap().0.into_split();
        let mut lines = BufReader::new(reader).lines();
        writer.write_all(b"* OK ready\r\n").await.unwrap();
        while let Some(line) =
            lines.next_line().await.unwrap().filter(|line| !line.contains(fatal_command))
        {
            let words: Vec<_> = line.split(' ').collect();
            let data = match words[1..] {
                ["UID", "SEARCH", ..] => "* SEARCH 1\r\n".to_owned(),
                ["UID", ..] => format!("* 1 FETCH (UID 1 BODY[] \"{}\")\r\n", CODE.to_text()),
                _ => String::new(),
            };
            writer.write_all(format!("{data}{} OK done\r\n", words[0]).as_bytes()).await.unwrap();
        }
    }

    #[tokio::test]
    async fn codes_are_found_after_a_restart_of_the_server() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let config = ImapConfig {
            host: "127.0.0.1".into(),
            port: listener.local_addr().unwrap().port(),
            tls: TlsMode::None,
            ca_file: None,
            username: "ada".into(),
            credential: ImapCredential::Password("secret".to_owned().into()),
            folders: Vec::new(),
        };
        tokio::spawn(async move {
            for fatal_command in ["FETCH", "LOGIN", "LOGOUT"] {
                serve_session(&listener, fatal_command).await;
            }
        });
        let mut source = ImapCodes::connect(config, None).await.unwrap();
        assert_eq!(source.read_codes().await.unwrap(), Some([CODE].into()));
    }
}
