use std::{net::SocketAddr, time::Duration};

use qcf_mail::inbound::ServerOptions;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
};

use crate::support::{parse_address, start_recorder};

const ENVELOPE: &str = "EHLO c\r\nMAIL FROM:<a@c.example>\r\nRCPT TO:<b@s.example>\r\nDATA\r\n";

struct RawClient(BufReader<TcpStream>);

impl RawClient {
    async fn connect(address: SocketAddr, expected_greeting: u16) -> Self {
        let mut client = Self(BufReader::new(TcpStream::connect(address).await.unwrap()));
        client.exchange("", &[expected_greeting]).await;
        client
    }

    async fn exchange(&mut self, text: &str, expected_codes: &[u16]) {
        self.0.write_all(text.as_bytes()).await.unwrap();
        for expected in expected_codes {
            let mut line = String::new();
            while line.as_bytes().get(3) != Some(&b' ') {
                line.clear();
                assert_ne!(self.0.read_line(&mut line).await.unwrap(), 0, "closed after {text:?}");
            }
            assert_eq!(line[..3], expected.to_string(), "reply {line:?} to {text:?}");
        }
    }
}

#[tokio::test]
async fn commands_get_the_replies_of_rfc_5321() {
    let (address, recorder) = start_recorder(ServerOptions::default(), 0).await;
    let mut client = RawClient::connect(address, 220).await;
    for (command, expected) in [
        ("MAIL FROM:<>", 503),
        ("EHLO", 501),
        ("helo c", 250),
        ("RCPT TO:<b@s.example>", 503),
        ("MAIL FROM:<> COLOR=red", 555),
        ("MAIL FROM:<> SIZE=256001", 552),
        ("MAIL FR\u{d6}M:<>", 501),
        ("mail from:<> size=10 BODY=8BITMIME SMTPUTF8", 250),
        ("MAIL FROM:<>", 503),
        ("DATA", 503),
        ("RCPT TO:<unknown@s.example>", 550),
        ("RCPT TO:<../b@s.example>", 553),
        ("RCPT TO:<@hop.example:J\u{f6}rg@S.example>", 250),
        ("RCPT TO:<j\u{f6}rg@s.example>", 250),
        (&"N".repeat(5000), 500),
        ("VRFY b", 252),
        ("STARTTLS", 502),
        ("DATA", 354),
        (".", 250),
        ("QUIT", 221),
    ] {
        client.exchange(&format!("{command}\r\n"), &[expected]).await;
    }
    let mails = recorder.mails.lock();
    assert_eq!(mails[0].sender, None);
    assert_eq!(mails[0].recipients, [parse_address("j\u{f6}rg@s.example")]);
}

#[tokio::test]
async fn envelope_sender_is_not_read_as_pasted_text() {
    let (address, recorder) = start_recorder(ServerOptions::default(), 0).await;
    let mut client = RawClient::connect(address, 220).await;
    for sender in ["A@c.example", "mailto:a%40c.example?@tenant.example", "b@tenant <a@c.example>"]
    {
        client.exchange(&ENVELOPE.replace("a@c.example", sender), &[250, 250, 250, 354]).await;
        client.exchange(".\r\n", &[250]).await;
    }
    let senders = Vec::from_iter(recorder.mails.lock().iter().map(|mail| mail.sender.clone()));
    assert_eq!(senders, [Some(parse_address("a@c.example")), None, None]);
}

#[tokio::test]
async fn only_crlf_dot_crlf_ends_a_message() {
    let (address, recorder) = start_recorder(ServerOptions::default(), 0).await;
    let mut client = RawClient::connect(address, 220).await;
    client.exchange(ENVELOPE, &[250, 250, 250, 354]).await;
    // The CRLF of this line straddles two reads.
    let long_line = "x".repeat(8191);
    client.exchange(&format!("..a\r\nb\n.\r\nQUIT\r\n{long_line}\r\n.\r\n"), &[250]).await;
    let expected = format!(".a\r\nb\r\n.\r\nQUIT\r\n{long_line}\r\n");
    assert_eq!(recorder.mails.lock()[0].message, expected.as_bytes());
}

#[tokio::test]
async fn chunks_form_one_message_and_refused_ones_are_never_read_as_commands() {
    let (address, recorder) = start_recorder(ServerOptions::default(), 0).await;
    let mut client = RawClient::connect(address, 220).await;
    let envelope = ENVELOPE.strip_suffix("DATA\r\n").unwrap();
    client.exchange("BDAT 6 LAST\r\nQUIT\r\n", &[503]).await;
    client.exchange(&format!("{envelope}BDAT 256006\r\n"), &[250, 250, 250, 552]).await;
    client.exchange(&format!("{}QUIT\r\nBDAT 0 LAST\r\n", "x".repeat(256_000)), &[503]).await;
    let line_feeds = format!("{envelope}BDAT 160000 LAST\r\n{}", "\n".repeat(160_000));
    client.exchange(&line_feeds, &[250, 250, 250, 552]).await;
    client.exchange(&format!("{envelope}BDAT 5\r\n.\r\na\r"), &[250; 4]).await;
    client.exchange("DATA\r\nbdat 3 last\r\n\nb\n", &[503, 250]).await;
    client.exchange("BDAT x\r\nNOOP\r\n", &[421]).await;
    assert_eq!(client.0.read_line(&mut String::new()).await.unwrap(), 0);
    let mails = recorder.mails.lock();
    let messages: Vec<_> = mails.iter().map(|mail| mail.message.as_slice()).collect();
    assert_eq!(messages, [b".\r\na\r\nb\r\n"]);
}

#[tokio::test]
async fn oversized_message_is_refused_before_it_ends() {
    let (address, recorder) = start_recorder(ServerOptions::default(), 0).await;
    let mut client = RawClient::connect(address, 220).await;
    client.exchange(ENVELOPE, &[250, 250, 250, 354]).await;
    client.exchange(&"x".repeat(280_000), &[552]).await;
    client.exchange("\r\n.\r\nQUIT\r\n", &[221]).await;
    assert!(recorder.mails.lock().is_empty());
}

#[tokio::test]
async fn connections_recipients_commands_and_idle_time_are_bounded() {
    let options = ServerOptions { max_connections: 1, ..ServerOptions::default() };
    let (address, _) = start_recorder(options, 0).await;
    let mut client = RawClient::connect(address, 220).await;
    RawClient::connect(address, 421).await;
    client.exchange("EHLO c\r\nMAIL FROM:<>\r\n", &[250, 250]).await;
    for index in 0..=100 {
        let expected = if index < 100 { 250 } else { 452 };
        client.exchange(&format!("RCPT TO:<u{index}@s.example>\r\n"), &[expected]).await;
    }
    client.exchange(&"NOOP\r\n".repeat(197), &[vec![250; 197], vec![421]].concat()).await;

    let options = ServerOptions { timeout: Duration::from_millis(50), ..ServerOptions::default() };
    let (address, _) = start_recorder(options, 0).await;
    RawClient::connect(address, 220).await.exchange("", &[421]).await;
}

/// The test's only thread accepts nothing while it connects, so each connection waits in the
/// backlog.
#[tokio::test]
async fn burst_of_connections_fits_the_backlog() {
    let options = ServerOptions::default();
    let (address, _) = start_recorder(options.clone(), 0).await;
    RawClient::connect(address, 220).await;
    for _ in 0..options.max_connections {
        std::net::TcpStream::connect_timeout(&address, Duration::from_secs(30)).unwrap();
    }
}

#[tokio::test]
async fn idle_connections_of_one_host_do_not_keep_out_another() {
    let options = ServerOptions { max_connections: 4, ..ServerOptions::default() };
    let (address, _) = start_recorder(options, 0).await;
    let mut idle_streams = Vec::new();
    for _ in 0..4 {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
        idle_streams.push(socket.connect(address).await.unwrap());
    }
    RawClient::connect(address, 220).await.exchange("EHLO c\r\n", &[250]).await;
}
