//! Codes from an IMAP account, which is opened read-only.

use std::{
    collections::{BTreeSet, HashMap},
    io,
    net::IpAddr,
    path::PathBuf,
    time::Duration,
};

use async_imap::{
    Authenticator, Client, Session,
    error::Error,
    imap_proto::{MailboxDatum, MailboxListData, Response, ResponseCode, Status},
    types::NameAttribute,
};
use data_encoding::BASE64_NOPAD;
use futures::TryStreamExt;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, BufReader},
    net::TcpStream,
    time::timeout,
};
use unicode_normalization::UnicodeNormalization;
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
/// Names of junk folders that one poll collects.
const MAX_LISTED_FOLDERS: usize = 10_000;
/// Bytes of one response to `LIST`, which names one folder.
const MAX_LIST_RESPONSE_BYTES: usize = 16_384;
/// The names of junk folders at servers that do not mark them (RFC 6154), in lower case.
const JUNK_FOLDER_NAMES: &str = "junk,junk email,junk e-mail,junk mail,junk-e-mail,spam,bulk,\
    bulk mail,spamverdacht,courrier indésirable,indésirables,correo no deseado,posta indesiderata,\
    ongewenste e-mail,lixo eletrônico";
/// The most polls between two attempts to fetch one message.
const MAX_RETRY_POLL_COUNT: u64 = 16;

type ImapSession = Session<Box<dyn Stream>>;

pub enum ImapCredential {
    Password(Zeroizing<String>),
    /// An OAuth 2.0 access token.
    Token(Zeroizing<String>),
}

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
    pub credential: ImapCredential,
    /// Folders to search besides the inbox and the junk folders.
    pub folders: Vec<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum ImapError {
    #[error("IMAP without TLS would expose the password, unless the server is on loopback")]
    TlsRequired,
    #[error("invalid TLS configuration for the IMAP server: {0}")]
    TlsConfig(io::Error),
    #[error("TLS with the IMAP server failed ({0}); check the port, the TLS mode and the CA file")]
    Tls(io::Error),
    #[error("the connection to the IMAP server failed: {0}")]
    Connection(#[from] io::Error),
    #[error(
        "the IMAP server refused the user name or password; it may require an app password or an OAuth token"
    )]
    LoginRefused,
    #[error("the IMAP server refused the OAuth token; it may have expired or lack the IMAP scope")]
    TokenRefused,
    #[error("the IMAP server sent a PREAUTH greeting and accepts no login, which qcf requires")]
    Preauthenticated,
    #[error("the IMAP server is temporarily unavailable, or the account has too many connections")]
    Unavailable,
    #[error("the IMAP server cannot open the folder {0:?}")]
    UnknownFolder(String),
    #[error("the IMAP server refused a command or sent a malformed response")]
    Protocol,
    #[error("the IMAP server did not answer within {} s", OPERATION_TIMEOUT.as_secs())]
    Timeout,
}

impl ImapError {
    /// Whether a new connection with the same configuration may succeed.
    pub fn is_temporary(&self) -> bool {
        matches!(self, Self::Connection(_) | Self::Unavailable | Self::Protocol | Self::Timeout)
    }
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
    session: ImapSession,
    /// The configured folders and then the inbox, under their encoded names.
    folders: Vec<String>,
    history: FetchHistory,
    /// The error that ended a poll whose codes were returned.
    pending_error: Option<ImapError>,
}

/// What a reader has fetched or tried to, which outlasts its connection.
#[derive(Default)]
struct FetchHistory {
    poll_index: u64,
    /// The fetched codes that the caller has not received.
    new_codes: BTreeSet<Code>,
    /// By folder and UIDVALIDITY, and then by UID.
    messages: HashMap<(String, Option<u32>), HashMap<u32, FetchSchedule>>,
}

/// Dovecot closes the connection at a message that it cannot read. The retries of such a message
/// back off, so that the polls between them reach the other messages and folders.
#[derive(Clone, Copy, Default)]
struct FetchSchedule {
    next_poll_index: u64,
    retry_poll_count: u64,
}

impl FetchSchedule {
    const FETCHED: Self = Self { next_poll_index: u64::MAX, retry_poll_count: 0 };
}

impl ImapReader {
    /// Logs in on the connection that `dial` makes to the server, directly or through a proxy.
    pub async fn connect(
        config: &ImapConfig,
        dial: impl Future<Output = io::Result<TcpStream>>,
    ) -> Result<Self, ImapError> {
        limit_duration(Self::log_in(config, dial)).await
    }

    /// Replaces the connection, as [`Self::connect`] makes it. A failure keeps the old one.
    pub async fn reconnect(
        &mut self,
        config: &ImapConfig,
        dial: impl Future<Output = io::Result<TcpStream>>,
    ) -> Result<(), ImapError> {
        let reader = Self::connect(config, dial).await?;
        *self = Self { history: std::mem::take(&mut self.history), ..reader };
        Ok(())
    }

    /// Returns the codes of the challenge mails that arrived since the last call. After an error or a
    /// cancellation, call [`Self::reconnect`].
    pub async fn read_new_codes(&mut self) -> Result<BTreeSet<Code>, ImapError> {
        self.pending_error.take().map_or(Ok(()), Err)?;
        self.history.poll_index += 1;
        match self.read_folders().await {
            Err(error) if self.history.new_codes.is_empty() => return Err(error),
            result => self.pending_error = result.err(),
        }
        Ok(std::mem::take(&mut self.history.new_codes))
    }

    async fn log_in(
        config: &ImapConfig,
        dial: impl Future<Output = io::Result<TcpStream>>,
    ) -> Result<Self, ImapError> {
        if config.tls == TlsMode::None && !is_loopback_host(&config.host) {
            return Err(ImapError::TlsRequired);
        }
        let (client, is_preauthenticated) = open_connection(config, dial.await?).await?;
        let mut session = match authenticate(client, config).await {
            Err(error) if is_preauthenticated && !error.is_temporary() => {
                return Err(ImapError::Preauthenticated);
            }
            result => result?,
        };
        // NetEase opens no folder for a client that has not named itself (RFC 2971).
        if session.capabilities().await?.has_str("ID") {
            session.id([("name", Some("qcf"))]).await?;
        }
        let mut folders = Vec::new();
        for folder in &config.folders {
            folders.push(resolve_folder_name(&mut session, folder).await?);
        }
        if !folders.iter().any(|folder| folder.eq_ignore_ascii_case("INBOX")) {
            folders.push("INBOX".to_owned());
        }
        Ok(Self { session, folders, history: FetchHistory::default(), pending_error: None })
    }

    /// The known folders come first, so that a failure of `LIST` does not hide them. Each poll lists
    /// the folders again, because a server may create the junk folder on first use.
    async fn read_folders(&mut self) -> Result<(), ImapError> {
        for folder in self.folders.clone() {
            limit_duration(self.read_folder(folder)).await?;
        }
        for folder in limit_duration(list_junk_folders(&mut self.session)).await? {
            if !self.folders.contains(&folder) {
                limit_duration(self.read_folder(folder)).await?;
            }
        }
        Ok(())
    }

    /// A folder or a message that the server refuses is left for a later poll.
    async fn read_folder(&mut self, folder: String) -> Result<(), ImapError> {
        let Self { session, history: FetchHistory { poll_index, new_codes, messages }, .. } = self;
        let Some(OpenFolder { uid_validity }) = examine_folder(session, &folder).await? else {
            return Ok(());
        };
        let schedules = messages.entry((folder, uid_validity)).or_default();
        let matches = session.uid_search(format!("SUBJECT \"{SUBJECT_PREFIX}\"")).await?;
        let is_due =
            |uid: &u32| schedules.get(uid).is_none_or(|entry| entry.next_poll_index <= *poll_index);
        let uids: BTreeSet<_> = matches.into_iter().filter(is_due).collect();
        let uids: Vec<_> = uids.into_iter().rev().take(MAX_MESSAGES_PER_POLL).collect();
        let mark_fetched = |uid| (uid, FetchSchedule::FETCHED);
        let new_uids: Vec<_> =
            uids.iter().copied().filter(|uid| !schedules.contains_key(uid)).collect();
        if !new_uids.is_empty() {
            schedules.extend(new_uids.iter().map(|&uid| (uid, FetchSchedule::default())));
            schedules.extend(
                fetch_codes(session, &new_uids, new_codes).await?.into_iter().map(mark_fetched),
            );
        }
        // A server may end the whole command at a message that it cannot read.
        for uid in uids {
            let schedule = schedules.entry(uid).or_default();
            if schedule.next_poll_index <= *poll_index {
                schedule.retry_poll_count =
                    (2 * schedule.retry_poll_count).clamp(1, MAX_RETRY_POLL_COUNT);
                schedule.next_poll_index = *poll_index + schedule.retry_poll_count;
                schedules.extend(
                    fetch_codes(session, &[uid], new_codes).await?.into_iter().map(mark_fetched),
                );
            }
        }
        Ok(())
    }
}

/// Returns the encoded name under which the server opens `folder`. Servers compare bytes, and an accent
/// may be composed or decomposed on either side.
async fn resolve_folder_name(session: &mut ImapSession, folder: &str) -> Result<String, ImapError> {
    let forms: [String; 3] = [folder.to_owned(), folder.nfc().collect(), folder.nfd().collect()];
    for name in forms.map(|form| encode_folder_name(&form)) {
        if examine_folder(session, &name).await?.is_some() {
            return Ok(name);
        }
    }
    Err(ImapError::UnknownFolder(folder.to_owned()))
}

/// Reads the responses from the stream itself, because the library ends the session at one that it
/// cannot parse, such as one with extended data (RFC 5258).
async fn list_junk_folders(session: &mut ImapSession) -> Result<Vec<String>, ImapError> {
    let command_tag = session.run_command("LIST \"\" *").await?;
    let completion_prefix = format!("{} ", command_tag.0);
    // A larger buffer would consume bytes after the tagged response.
    let mut reader = BufReader::with_capacity(1, session.get_mut());
    let (mut folders, mut response) = (Vec::new(), Vec::new());
    loop {
        let remaining_bytes = MAX_LIST_RESPONSE_BYTES - response.len();
        if remaining_bytes == 0 {
            return Err(ImapError::Protocol);
        }
        if (&mut reader).take(remaining_bytes as u64).read_until(b'\n', &mut response).await? == 0 {
            return Err(Error::ConnectionLost.into());
        }
        // A literal continues the response on the next line.
        if !response.ends_with(b"\n")
            || Response::parse(&response).is_err_and(|error| error.is_incomplete())
        {
            continue;
        }
        if response.starts_with(completion_prefix.as_bytes()) {
            return Ok(folders);
        }
        if let Some(name) = parse_junk_folder_name(&response)
            && folders.len() < MAX_LISTED_FOLDERS
        {
            // The library leaves the escapes of a quoted name, and does not say if it was a literal.
            let unescaped = name.replace("\\\"", "\"").replace("\\\\", "\\");
            folders.extend(BTreeSet::from([name, unescaped]));
        }
        response.clear();
    }
}

/// Returns the name in a `LIST` response if it is a junk folder's. Extended data begins at the first
/// ` (` that follows a complete name.
fn parse_junk_folder_name(response: &[u8]) -> Option<String> {
    let end_offsets = (0..response.len()).filter(|&offset| response[offset..].starts_with(b" ("));
    for end_offset in end_offsets.chain([response.len()]) {
        let prefix = [&response[..end_offset], b"\r\n"].concat();
        if let Ok((_, Response::MailboxData(MailboxDatum::List(folder)))) = Response::parse(&prefix)
        {
            return is_junk_folder(&folder).then(|| folder.name.into_owned());
        }
    }
    None
}

struct OpenFolder {
    uid_validity: Option<u32>,
}

/// Opens the folder `name` read-only, or returns `None` if the server refuses it. The library's function
/// takes an untagged `NO` for a refusal, although it is a warning (RFC 3501, 7.1.2).
async fn examine_folder(
    session: &mut ImapSession,
    name: &str,
) -> Result<Option<OpenFolder>, ImapError> {
    if name.contains(['\r', '\n']) {
        return Ok(None);
    }
    let escaped = name.replace('\\', "\\\\").replace('"', "\\\"");
    let command_tag = session.run_command(format!("EXAMINE \"{escaped}\"")).await?;
    let mut uid_validity = None;
    loop {
        let response = session.read_response().await.map_err(Error::Io)?;
        match response.ok_or(Error::ConnectionLost)?.parsed() {
            Response::Done { tag, status, .. } if *tag == command_tag => {
                return Ok((*status == Status::Ok).then_some(OpenFolder { uid_validity }));
            }
            Response::Data { outcome, .. } => {
                if let Some(ResponseCode::UidValidity(value)) = outcome.code {
                    uid_validity = Some(value);
                }
            }
            _ => {}
        }
    }
}

/// Returns the UIDs of the messages that arrived. The library does not report a failed `FETCH`.
async fn fetch_codes(
    session: &mut ImapSession,
    uids: &[u32],
    codes: &mut BTreeSet<Code>,
) -> Result<Vec<u32>, ImapError> {
    let uid_set: Vec<_> = uids.iter().map(u32::to_string).collect();
    let query = format!("BODY.PEEK[]<0.{MAX_FETCH_BYTES}>");
    let mut messages = session.uid_fetch(uid_set.join(","), query).await?;
    let mut fetched_uids = Vec::new();
    while let Some(message) = messages.try_next().await? {
        if let Some(body) = message.body().filter(|body| !body.is_empty()) {
            codes.extend(extract_codes_from_message(body));
            fetched_uids.extend(message.uid);
        }
    }
    Ok(fetched_uids)
}

fn is_junk_folder(folder: &MailboxListData) -> bool {
    let last_component = folder.name.rsplit(folder.delimiter.as_deref().unwrap_or("/")).next();
    folder.name_attributes.contains(&NameAttribute::Junk)
        || JUNK_FOLDER_NAMES.split(',').any(|junk_name| {
            encode_folder_name(junk_name).eq_ignore_ascii_case(last_component.unwrap_or_default())
        })
}

/// Returns `name` in modified UTF-7 (RFC 3501, 5.1.3).
fn encode_folder_name(name: &str) -> String {
    let units: Vec<_> = name.encode_utf16().collect();
    let is_printable = |unit: &u16| (0x20..=0x7e).contains(unit);
    let encode_run = |run: &[u16]| {
        if is_printable(&run[0]) {
            return String::from_utf16_lossy(run).replace('&', "&-");
        }
        let bytes: Vec<_> = run.iter().flat_map(|unit| unit.to_be_bytes()).collect();
        format!("&{}-", BASE64_NOPAD.encode(&bytes).replace('/', ","))
    };
    units
        .chunk_by(|left, right| is_printable(left) == is_printable(right))
        .map(encode_run)
        .collect()
}

/// Sends one SASL response. A further challenge is an error report, which takes an empty response.
struct SaslResponse(Zeroizing<String>);

impl Authenticator for SaslResponse {
    type Response = Zeroizing<String>;

    fn process(&mut self, _: &[u8]) -> Self::Response {
        std::mem::take(&mut self.0)
    }
}

async fn authenticate(
    mut client: Client<Box<dyn Stream>>,
    config: &ImapConfig,
) -> Result<ImapSession, ImapError> {
    let user = &config.username;
    let respond = |text: String| SaslResponse(text.into());
    let (result, refusal) = match &config.credential {
        ImapCredential::Password(password) => {
            // The quoted strings of LOGIN hold only ASCII.
            if user.is_ascii() && password.is_ascii() {
                client = match client.login(user, &**password).await {
                    Err((Error::Bad(_), client)) => client,
                    Err((Error::No(text), client)) if text.to_uppercase().contains("DISABLED") => {
                        client
                    }
                    result => {
                        return result.map_err(|(error, _)| {
                            classify_login_error(error, ImapError::LoginRefused)
                        });
                    }
                };
            }
            let response = respond(format!("\0{user}\0{}", **password));
            (client.authenticate("PLAIN", response).await, ImapError::LoginRefused)
        }
        // Microsoft offers only XOAUTH2, and some other servers only RFC 7628.
        ImapCredential::Token(token) => {
            let bearer = Zeroizing::new(format!("\x01auth=Bearer {}\x01\x01", **token));
            let response = respond(format!("user={user}{}", *bearer));
            let result = match client.authenticate("XOAUTH2", response).await {
                Err((error @ (Error::No(_) | Error::Bad(_)), client)) => {
                    let user = user.replace('=', "=3D").replace(',', "=2C");
                    let response = respond(format!("n,a={user},{}", *bearer));
                    let result = client.authenticate("OAUTHBEARER", response).await;
                    result.map_err(|(second_error, client)| {
                        (if is_server_busy(&second_error) { second_error } else { error }, client)
                    })
                }
                result => result,
            };
            (result, ImapError::TokenRefused)
        }
    };
    result.map_err(|(error, _)| classify_login_error(error, refusal))
}

fn classify_login_error(error: Error, refusal: ImapError) -> ImapError {
    match error {
        _ if is_server_busy(&error) => ImapError::Unavailable,
        Error::No(_) | Error::Bad(_) | Error::Validate(_) => refusal,
        other => other.into(),
    }
}

/// Returns whether `error` refuses a login for a temporary reason other than the credential: by its
/// response code (RFC 5530), or by its text, since Gmail gives no such code for its connection limit.
fn is_server_busy(error: &Error) -> bool {
    let Error::No(text) = error else { return false };
    let text = text.to_uppercase();
    let contains_any = |phrases: &[&str]| phrases.iter().any(|phrase| text.contains(phrase));
    contains_any(&["UNAVAILABLE", "[INUSE]", "[LIMIT]", "[SERVERBUG]"])
        || text.contains("CONNECTIONS") && contains_any(&["TOO MANY", "MAXIMUM"])
}

async fn limit_duration<T>(
    operation: impl Future<Output = Result<T, ImapError>>,
) -> Result<T, ImapError> {
    timeout(OPERATION_TIMEOUT, operation).await.unwrap_or(Err(ImapError::Timeout))
}

/// Returns whether `host`, a name or an IP address, is this machine.
pub fn is_loopback_host(host: &str) -> bool {
    host.eq_ignore_ascii_case("localhost") || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// Also returns whether the greeting was `PREAUTH`.
async fn open_connection(
    config: &ImapConfig,
    socket: TcpStream,
) -> Result<(Client<Box<dyn Stream>>, bool), ImapError> {
    let mut stream: Box<dyn Stream> = Box::new(socket);
    if config.tls == TlsMode::Implicit {
        stream = start_tls(config, stream).await?;
    }
    let mut client = Client::new(stream);
    let greeting = client.read_response().await.map_err(Error::Io)?.ok_or(Error::ConnectionLost)?;
    let is_preauthenticated =
        matches!(greeting.parsed(), Response::Data { status: Status::PreAuth, .. });
    if config.tls == TlsMode::Starttls {
        client.run_command_and_check_ok("STARTTLS", None).await?;
        client = Client::new(start_tls(config, client.into_inner()).await?);
    }
    Ok((client, is_preauthenticated))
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
