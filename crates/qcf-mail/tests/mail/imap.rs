use std::{
    collections::BTreeSet,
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
