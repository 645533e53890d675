//! Challenge codes from an IMAP account.

use std::{collections::BTreeSet, io, net::SocketAddr, path::PathBuf, time::Duration};

use anyhow::{Context, anyhow};
use async_trait::async_trait;
use clap::{Args, ValueEnum};
use qcf_client::{
    Address,
    register::{Code, CodeSource, SourceError},
    transport::Socks5Dialer,
};
use qcf_mail::{
    TlsMode,
    read::imap::{ImapConfig, ImapError, ImapReader, is_loopback_host},
};

use crate::{
    commands::client::input::{prompt_passphrase, read_passphrase},
    outcome::{CommandError, Exit},
};

const PASSWORD_VARIABLE: &str = "QCF_IMAP_PASSWORD";
/// Providers throttle accounts that search more often.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Args)]
#[command(next_help_heading = "IMAP")]
pub struct ImapArguments {
    /// The port [default: 993 for implicit TLS, or else 143]
    #[arg(long, value_name = "PORT", requires = "imap")]
    imap_port: Option<u16>,
    /// How the connection is encrypted; `none` is allowed only on loopback
    #[arg(long, value_name = "MODE", default_value = "implicit", requires = "imap")]
    imap_tls: Tls,
    /// The user name [default: the address]
    #[arg(long, value_name = "NAME", requires = "imap")]
    imap_user: Option<String>,
    /// Read the password from FILE [default: QCF_IMAP_PASSWORD, or else a prompt]
    #[arg(long, value_name = "FILE", requires = "imap")]
    imap_password_file: Option<PathBuf>,
    /// Search this folder; may be repeated [default: the inbox and the junk folder]
    #[arg(long, value_name = "NAME", requires = "imap")]
    imap_folder: Vec<String>,
    /// Trust the PEM certificates in FILE instead of the system's
    #[arg(long, value_name = "FILE", requires = "imap")]
    imap_ca_file: Option<PathBuf>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Tls {
    Implicit,
    Starttls,
    None,
}

pub struct ImapCodes {
    config: ImapConfig,
    proxy: Option<Socks5Dialer>,
    reader: ImapReader,
}

impl ImapArguments {
    /// Logs in to `host`, so that a wrong password is reported before any mail is requested.
    pub async fn connect(
        &self,
        host: &str,
        address: &Address,
        proxy_address: Option<&str>,
    ) -> Result<ImapCodes, CommandError> {
        let is_proxy_remote = proxy_address
            .and_then(|address| address.rsplit_once(':'))
            .is_some_and(|(host, _)| !is_loopback_host(host.trim_matches(['[', ']'])));
        if matches!(self.imap_tls, Tls::None) && is_proxy_remote {
            return Err(CommandError::bad_input(anyhow!(
                "--imap-tls none would expose the password on its way to the proxy"
            )));
        }
        let hint =
            format!("no IMAP password: pass --imap-password-file FILE or set {PASSWORD_VARIABLE}");
        let password = read_passphrase(self.imap_password_file.as_deref(), PASSWORD_VARIABLE)?;
        let (tls, default_port) = match self.imap_tls {
            Tls::Implicit => (TlsMode::Implicit, 993),
            Tls::Starttls => (TlsMode::Starttls, 143),
            Tls::None => (TlsMode::None, 143),
        };
        let config = ImapConfig {
            host: host.to_owned(),
            port: self.imap_port.unwrap_or(default_port),
            tls,
            ca_file: self.imap_ca_file.clone(),
            username: self.imap_user.clone().unwrap_or_else(|| address.as_str().to_owned()),
            password: password.map_or_else(|| prompt_passphrase("IMAP password: ", &hint), Ok)?,
            folders: self.imap_folder.clone(),
        };
        let proxy = proxy_address.map(|address| Socks5Dialer::new(address.to_owned()));
        let result = connect_reader(&config, proxy.as_ref()).await;
        let exit =
            if result.as_ref().is_err_and(is_temporary) { Exit::Failed } else { Exit::BadInput };
        let reader = result
            .with_context(|| format!("cannot use the IMAP server {host}, port {}", config.port));
        Ok(ImapCodes {
            reader: reader.map_err(|error| CommandError::new(exit, error))?,
            config,
            proxy,
        })
    }
}

#[async_trait]
impl CodeSource for ImapCodes {
    async fn read_codes(&mut self) -> Result<Option<BTreeSet<Code>>, SourceError> {
        loop {
            let codes = match self.reader.read_new_codes().await {
                Err(error) if is_temporary(&error) => {
                    self.reader = connect_reader(&self.config, self.proxy.as_ref()).await?;
                    self.reader.read_new_codes().await?
                }
                result => result?,
            };
            if !codes.is_empty() {
                return Ok(Some(codes));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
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
    ImapReader::connect(config, dial).await
}

fn is_temporary(error: &ImapError) -> bool {
    matches!(error, ImapError::Connection(_) | ImapError::Timeout | ImapError::Protocol)
}
