use std::{
    collections::BTreeSet,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use data_encoding::BASE64;
use qcf_mail::{
    TlsMode,
    read::imap::{
        ImapConfig,
        ImapCredential::{self, Password, Token},
        ImapError, ImapReader,
    },
};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
};

use crate::support::{build_challenge, build_code};

/// Serves an inbox of three challenge mails, with UIDs 1 to 3, but only after `ID` and with a
/// warning. A `FETCH` stops
/// with an error at `unreadable_uid`. The only SASL mechanism is `mechanism`, with `response`.
async fn serve_session(
    stream: TcpStream,
    unreadable_uid: &AtomicUsize,
    (mechanism, response): (&str, &str),
) -> Option<()> {
    let (reader, mut writer) = stream.into_split();
    let (mut lines, mut has_id) = (BufReader::new(reader).lines(), false);
    writer.write_all(b"* OK ready\r\n").await.ok()?;
    loop {
        let line = lines.next_line().await.ok()??;
        let words: Vec<_> = line.split(' ').collect();
        let mut output = String::new();
        let is_ok = match words[1..] {
            ["LOGIN", ..] | ["LIST", ..] => line.is_ascii(),
            ["AUTHENTICATE", name] if name == mechanism => {
                writer.write_all(b"+ \r\n").await.ok()?;
                lines.next_line().await.ok()?? == BASE64.encode(response.as_bytes())
            }
            ["CAPABILITY"] => {
                output += "* CAPABILITY IMAP4rev1 ID\r\n";
                true
            }
            ["ID", ..] => {
                has_id = true;
                true
            }
            ["EXAMINE", _] => {
                output += "* NO [ALERT] Mailbox is at 95% of quota\r\n";
                has_id
            }
            ["UID", "SEARCH", ..] => {
                output += "* SEARCH 1 2 3\r\n";
                true
            }
            ["UID", "FETCH", uids, ..] => {
                let uids: BTreeSet<u16> = uids.split(',').map(|uid| uid.parse().unwrap()).collect();
                uids.into_iter().all(|uid| {
                    let is_readable = usize::from(uid) != unreadable_uid.load(Ordering::Relaxed);
                    let mail = String::from_utf8(build_challenge(uid)).unwrap();
                    let size = mail.len();
                    let item =
                        format!("* {uid} FETCH (UID {uid} BODY[]<0> {{{size}}}\r\n{mail})\r\n");
                    output += if is_readable { &item } else { "" };
                    is_readable
                })
            }
            _ => false,
        };
        let output = format!("{output}{} {} done\r\n", words[0], if is_ok { "OK" } else { "NO" });
        writer.write_all(output.as_bytes()).await.ok()?;
    }
}

async fn connect(
    credential: ImapCredential,
    unreadable_uid: Arc<AtomicUsize>,
    login: (&'static str, &'static str),
) -> Result<ImapReader, ImapError> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        serve_session(listener.accept().await.unwrap().0, &unreadable_uid, login).await
    });
    connect_to_address(address, credential).await
}

async fn connect_to_address(
    address: SocketAddr,
    credential: ImapCredential,
) -> Result<ImapReader, ImapError> {
    let config = ImapConfig {
        host: "127.0.0.1".into(),
        port: address.port(),
        tls: TlsMode::None,
        ca_file: None,
        username: "ada".into(),
        credential,
        folders: Vec::new(),
    };
    ImapReader::connect(&config, TcpStream::connect(address)).await
}

#[tokio::test]
async fn message_whose_fetch_fails_hides_no_other_and_is_fetched_again() {
    let unreadable_uid = Arc::new(AtomicUsize::new(2));
    let mut reader =
        connect(Password("secret".to_owned().into()), unreadable_uid.clone(), ("", ""))
            .await
            .unwrap();
    assert_eq!(reader.read_new_codes().await.unwrap(), [1, 3].map(build_code).into());
    unreadable_uid.store(0, Ordering::Relaxed);
    assert_eq!(reader.read_new_codes().await.unwrap(), [build_code(2)].into());
    assert!(reader.read_new_codes().await.unwrap().is_empty());
}

#[tokio::test]
async fn tokens_and_non_ascii_passwords_log_in_with_sasl() {
    let log_in = async |credential, login| connect(credential, Arc::default(), login).await.err();
    for login in [
        ("XOAUTH2", "user=ada\x01auth=Bearer valid\x01\x01"),
        ("OAUTHBEARER", "n,a=ada,\x01auth=Bearer valid\x01\x01"),
    ] {
        assert!(log_in(Token("valid".to_owned().into()), login).await.is_none());
        let error = log_in(Token("expired".to_owned().into()), login).await;
        assert!(matches!(error, Some(ImapError::TokenRefused)), "{error:?}");
    }
    assert!(log_in(Password("clé".to_owned().into()), ("PLAIN", "\0ada\0clé")).await.is_none());
}

/// Serves one session in which the folders `INBOX`, `Spam` and `Ads (old)` hold codes 0, 1 and 2. A command
/// that starts with a key of `responses` gets its value, with `TAG` replaced. An empty value ends the session.
async fn start_scripted_server(greeting: &'static str, responses: &[(&str, &str)]) -> SocketAddr {
    let responses: Vec<_> =
        responses.iter().map(|&(key, value)| (key.to_owned(), value.to_owned())).collect();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        let (reader, mut writer) = listener.accept().await.unwrap().0.into_split();
        let (mut lines, mut code_index) = (BufReader::new(reader).lines(), None);
        writer.write_all(greeting.as_bytes()).await.ok()?;
        while let Some(line) = lines.next_line().await.ok()? {
            let (tag, command) = line.split_once(' ')?;
            if let Some(name) = command.strip_prefix("EXAMINE ") {
                let folders = ["INBOX", "Spam", "Ads (old)"];
                code_index = folders.iter().position(|&folder| folder == name.trim_matches('"'));
            }
            let response = match responses.iter().find(|(key, _)| command.starts_with(key)) {
                Some((_, response)) if response.is_empty() => break,
                Some((_, response)) => response.clone(),
                None if command.starts_with("UID SEARCH") => "* SEARCH 1\r\nTAG OK\r\n".to_owned(),
                None if command.starts_with("UID FETCH") => {
                    let code = build_code(code_index? as u16).to_text();
                    format!("* 1 FETCH (UID 1 BODY[] \"{code}\")\r\nTAG OK\r\n")
                }
                None => "TAG OK\r\n".to_owned(),
            };
            writer.write_all(response.replace("TAG ", &format!("{tag} ")).as_bytes()).await.ok()?;
        }
        Some(())
    });
    address
}

fn create_password() -> ImapCredential {
    Password("secret".to_owned().into())
}

#[tokio::test]
async fn extended_or_malformed_list_responses_hide_no_folder() {
    let list = "* LIST () \"/\" \"x\" (\"CHILDINFO\" (\"SUBSCRIBED\"))\r\n\
        * LIST malformed\r\n\
        * LIST () \"/\" {4}\r\nSpam (\"OLDNAME\" ({3}\r\nold))\r\n\
        * LIST (\\Junk) \"/\" \"Ads (old)\" (\"OLDNAME\" (\"Ads\"))\r\n\
        TAG OK\r\n";
    let address = start_scripted_server("* OK ready\r\n", &[("LIST", list)]).await;
    let mut reader = connect_to_address(address, create_password()).await.unwrap();
    assert_eq!(reader.read_new_codes().await.unwrap(), [0, 1, 2].map(build_code).into());
    assert!(reader.read_new_codes().await.unwrap().is_empty());
}

#[tokio::test]
async fn inbox_is_read_although_list_ends_the_session() {
    let address = start_scripted_server("* OK ready\r\n", &[("LIST", "")]).await;
    let mut reader = connect_to_address(address, create_password()).await.unwrap();
    assert_eq!(reader.read_new_codes().await.unwrap(), [build_code(0)].into());
    assert!(matches!(reader.read_new_codes().await, Err(ImapError::Connection(_))));
}

#[tokio::test]
async fn busy_server_is_distinguished_from_a_refused_credential() {
    for (text, is_temporary) in [
        ("[ALERT] Too many simultaneous connections. (Failure)", true),
        ("Maximum number of connections from user+IP exceeded", true),
        ("[INUSE] Mailbox is locked", true),
        ("[LIMIT] LOGIN Rate limit hit.", true),
        ("[SERVERBUG] Internal error", true),
        ("[UNAVAILABLE] Try later", true),
        ("[AUTHENTICATIONFAILED] Invalid credentials", false),
        ("[ALERT] Too many login failures", false),
    ] {
        let response = format!("TAG NO {text}\r\n");
        let create_token = || Token("valid".to_owned().into());
        for (credential, command) in [
            (create_password(), "LOGIN"),
            (create_token(), "AUTHENTICATE XOAUTH2"),
            (create_token(), "AUTHENTICATE OAUTHBEARER"),
        ] {
            let responses = [(command, &*response), ("AUTHENTICATE", "TAG NO unsupported\r\n")];
            let address = start_scripted_server("* OK ready\r\n", &responses).await;
            let error = connect_to_address(address, credential).await.err().unwrap();
            assert_eq!(error.is_temporary(), is_temporary, "{command}, {text}: {error}");
        }
    }
}

#[tokio::test]
async fn preauthenticated_session_is_not_reported_as_a_wrong_password() {
    let responses = ["LOGIN", "AUTHENTICATE"].map(|command| (command, "TAG BAD logged in\r\n"));
    let address = start_scripted_server("* PREAUTH ready\r\n", &responses).await;
    let error = connect_to_address(address, create_password()).await.err().unwrap();
    assert!(error.to_string().contains("PREAUTH") && !error.is_temporary(), "{error}");
}
