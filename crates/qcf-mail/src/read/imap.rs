//! Codes from an IMAP account, which is opened read-only.

use std::{
    collections::{BTreeSet, HashMap},
    io,
    net::IpAddr,
    path::PathBuf,
    time::Duration,
};

use async_imap::{Client, Session, error::Error, types::NameAttribute};
use futures::{StreamExt, TryStreamExt};
use tokio::{net::TcpStream, time::timeout};
use zeroize::Zeroizing;

use super::extract_codes_from_message;
use crate::{
    TlsMode,
    challenge::SUBJECT_PREFIX,
    code::Code,
    tls::{Stream, TlsClient},
};

/// A login through a proxy takes about 10 round trips, and a round trip up to 6 s.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(90);
/// Newest matching messages that one poll reads from a folder.
const MAX_MESSAGES_PER_POLL: usize = 1000;
/// Bytes fetched of each message. A challenge mail with its transit headers has about 10 kB.
const MAX_FETCH_BYTES: usize = 65_536;
const MAX_LISTED_FOLDERS: usize = 10_000;

pub struct ImapConfig {
    pub host: String,
    /// Usually 993 with [`TlsMode::Implicit`] and 143 with [`TlsMode::Starttls`].
    pub port: u16,
    /// [`TlsMode::None`] is accepted only for a loopback `host`, such as a provider's local
    /// bridge.
    pub tls: TlsMode,
    /// PEM certificates to trust instead of the system's.
    pub ca_file: Option<PathBuf>,
    pub username: String,
    pub password: Zeroizing<String>,
    /// Folders to search. If empty: the inbox, and the folders that the server marks as junk.
    pub folders: Vec<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum ImapError {
    #[error("IMAP without TLS would expose the password, and is allowed only on loopback")]
    TlsRequired,
    #[error("invalid TLS configuration for the IMAP server: {0}")]
    TlsConfig(io::Error),
    #[error("TLS with the IMAP server failed ({0}); check the port, the TLS mode and the CA file")]
    Tls(io::Error),
    #[error("the connection to the IMAP server failed: {0}")]
    Connection(#[from] io::Error),
    #[error("the IMAP server refused the user name or password; it may require an app password")]
    LoginRefused,
    #[error("the IMAP server cannot open the folder {0:?}")]
    UnknownFolder(String),
    #[error("the IMAP server refused a command or sent a malformed response")]
    Protocol,
    #[error("the IMAP server did not answer within {} s", OPERATION_TIMEOUT.as_secs())]
    Timeout,
}

impl From<Error> for ImapError {
    // The text of a server's response may quote the account name, so it is dropped.
    fn from(error: Error) -> Self {
        match error {
            Error::Io(error) => Self::Connection(error.kind().into()),
            Error::ConnectionLost => Self::Connection(io::ErrorKind::ConnectionReset.into()),
            _ => Self::Protocol,
        }
    }
}

/// Reads each challenge mail of an account once. It downloads no other mail and sets no flag.
pub struct ImapReader {
    session: Session<Box<dyn Stream>>,
    folders: Vec<String>,
    /// The highest UID read, by folder and UIDVALIDITY.
    last_uids: HashMap<(String, Option<u32>), u32>,
}

impl ImapReader {
    /// Logs in on the connection that `dial` makes to the server, directly or through a proxy.
    pub async fn connect(
        config: &ImapConfig,
        dial: impl Future<Output = io::Result<TcpStream>>,
    ) -> Result<Self, ImapError> {
        timeout(OPERATION_TIMEOUT, Self::log_in(config, dial))
            .await
            .map_err(|_| ImapError::Timeout)?
    }

    /// Returns the codes of the challenge mails that arrived since the last call. After an error,
    /// connect again.
    pub async fn read_new_codes(&mut self) -> Result<BTreeSet<Code>, ImapError> {
        let mut codes = BTreeSet::new();
        for folder in self.folders.clone() {
            let read = timeout(OPERATION_TIMEOUT, self.read_folder(folder, &mut codes));
            read.await.map_err(|_| ImapError::Timeout)??;
        }
        Ok(codes)
    }

    async fn log_in(
        config: &ImapConfig,
        dial: impl Future<Output = io::Result<TcpStream>>,
    ) -> Result<Self, ImapError> {
        if config.tls == TlsMode::None && !is_loopback_host(&config.host) {
            return Err(ImapError::TlsRequired);
        }
        let client = open_connection(config, dial.await?).await?;
        let mut session =
            client.login(&config.username, &*config.password).await.map_err(|e| match e.0 {
                Error::No(_) | Error::Validate(_) => ImapError::LoginRefused,
                other => other.into(),
            })?;
        let mut folders = config.folders.clone();
        if folders.is_empty() {
            folders.push("INBOX".to_owned());
            let mut names = session.list(None, Some("*")).await?.take(MAX_LISTED_FOLDERS);
            while let Some(name) = names.try_next().await? {
                if name.attributes().contains(&NameAttribute::Junk) {
                    folders.push(name.name().to_owned());
                }
            }
        }
        Ok(Self { session, folders, last_uids: HashMap::new() })
    }

    async fn read_folder(
        &mut self,
        folder: String,
        codes: &mut BTreeSet<Code>,
    ) -> Result<(), ImapError> {
        let mailbox = self.session.examine(&folder).await.map_err(|error| match error {
            Error::No(_) | Error::Validate(_) => ImapError::UnknownFolder(folder.clone()),
            other => other.into(),
        })?;
        let last_uid = self.last_uids.entry((folder, mailbox.uid_validity)).or_default();
        let matches = self.session.uid_search(format!("SUBJECT \"{SUBJECT_PREFIX}\"")).await?;
        let uids: BTreeSet<u32> = matches.into_iter().filter(|uid| uid > last_uid).collect();
        let Some(&newest_uid) = uids.last() else { return Ok(()) };
        let uid_set: Vec<_> =
            uids.iter().rev().take(MAX_MESSAGES_PER_POLL).map(u32::to_string).collect();
        let query = format!("BODY.PEEK[]<0.{MAX_FETCH_BYTES}>");
        let mut messages = self.session.uid_fetch(uid_set.join(","), query).await?;
        while let Some(message) = messages.try_next().await? {
            codes.extend(extract_codes_from_message(message.body().unwrap_or_default()));
        }
        *last_uid = newest_uid;
        Ok(())
    }
}

/// Returns whether `host`, a name or an IP address, is this machine.
pub fn is_loopback_host(host: &str) -> bool {
    host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

async fn open_connection(
    config: &ImapConfig,
    socket: TcpStream,
) -> Result<Client<Box<dyn Stream>>, ImapError> {
    let mut stream: Box<dyn Stream> = Box::new(socket);
    if config.tls == TlsMode::Implicit {
        stream = start_tls(config, stream).await?;
    }
    let mut client = Client::new(stream);
    client.read_response().await.map_err(Error::Io)?.ok_or(Error::ConnectionLost)?;
    if config.tls == TlsMode::Starttls {
        client.run_command_and_check_ok("STARTTLS", None).await?;
        client = Client::new(start_tls(config, client.into_inner()).await?);
    }
    Ok(client)
}

async fn start_tls(
    config: &ImapConfig,
    stream: Box<dyn Stream>,
) -> Result<Box<dyn Stream>, ImapError> {
    let tls = TlsClient::new(&config.host, config.ca_file.as_deref());
    let result = tls.map_err(ImapError::TlsConfig)?.start_tls(stream).await;
    result.map_err(|error| match error.kind() {
        // rustls reports its errors as invalid data.
        io::ErrorKind::InvalidData => ImapError::Tls(error),
        _ => ImapError::Connection(error),
    })
}
