use std::{io::ErrorKind, time::Duration};

use qcf_mail::{
    TlsMode,
    inbound::ServerOptions,
    outbound::{MailQueue, QueueStatistics, SendError, SmtpClient, SmtpConfig},
    read::extract_codes_from_message,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};

use crate::support::{build_challenge, build_code, parse_address, start_recorder};

fn create_queue(config: SmtpConfig) -> MailQueue {
    MailQueue::new(&config, parse_address("qcf@s.example")).unwrap()
}

async fn wait_until_empty(queue: &MailQueue) -> QueueStatistics {
    while queue.get_statistics().pending > 0 {
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    queue.get_statistics()
}

async fn send_once(client: &SmtpClient, recipient: &str) -> Result<(), SendError> {
    client
        .send(&parse_address("qcf@s.example"), &parse_address(recipient), b"A: b\r\n\r\n.\r\n")
        .await
}

/// Like [`send_after_hello`], with a server that offers `extensions`.
async fn send_to_script(extensions: &str, dialogue: &[(&str, &str)]) -> Result<(), SendError> {
    send_after_hello(TlsMode::None, &format!("250-relay\r\n{extensions}250 SIZE\r\n"), dialogue)
        .await
}

/// Sends one mail to a server that answers `EHLO` with `hello_reply`, and then gives each reply of
/// `dialogue` only when it has read the whole request beside it. It closes the connection after the last.
async fn send_after_hello(
    tls: TlsMode,
    hello_reply: &str,
    dialogue: &[(&str, &str)],
) -> Result<(), SendError> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut config = SmtpConfig::for_plaintext(listener.local_addr().unwrap());
    config.tls = tls;
    let serve = async {
        let mut stream = listener.accept().await.unwrap().0;
        let handshake = [("", "220 relay\r\n"), ("EHLO s.example\r\n", hello_reply)];
        for (expected, reply) in handshake.iter().chain(dialogue) {
            let mut request = vec![0; expected.len()];
            stream.read_exact(&mut request).await.unwrap();
            assert_eq!(String::from_utf8_lossy(&request), *expected);
            assert!(stream.try_read(&mut [0]).is_err(), "the client did not wait for {reply:?}");
            stream.write_all(reply.as_bytes()).await.unwrap();
        }
    };
    let client = SmtpClient::new(&config, "s.example").unwrap();
    tokio::join!(send_once(&client, "ada@news.example"), serve).0
}

#[tokio::test]
async fn transaction_takes_the_fewest_round_trips_that_the_relay_allows() {
    let (mail, recipient) = ("MAIL FROM:<qcf@s.example>\r\n", "RCPT TO:<ada@news.example>\r\n");
    let (ok, data) = ("250 OK\r\n", ("A: b\r\n\r\n..\r\n.\r\n", "250 OK\r\n"));
    let dialogue = [(mail, ok), (recipient, ok), ("DATA\r\n", "354 Go\r\n"), data];
    assert_eq!(send_to_script("", &dialogue).await, Ok(()));

    let request = format!("{mail}{recipient}DATA\r\n");
    let dialogue = [(request.as_str(), "250-a\r\n250 b\r\n251 OK\r\n354 Go\r\n"), data];
    assert_eq!(send_to_script("250-PIPELINING\r\n", &dialogue).await, Ok(()));

    let request = format!("{mail}{recipient}BDAT 11 LAST\r\nA: b\r\n\r\n.\r\n");
    for (replies, expected) in [
        ("250 OK\r\n250 OK\r\n250 OK\r\n", Ok(())),
        ("250 OK\r\n451 Later\r\n554 No recipient\r\n", Err(SendError::Deferred(451))),
        ("250 OK\r\n550 Closing\r\n", Err(SendError::Refused(550))),
        ("250 OK\r\n250 OK\r\n", Err(SendError::Connection(ErrorKind::UnexpectedEof))),
    ] {
        let extensions = "250-PIPELINING\r\n250-CHUNKING\r\n";
        assert_eq!(send_to_script(extensions, &[(&request, replies)]).await, expected);
    }
}

#[tokio::test]
async fn relay_without_ehlo_gets_helo_and_no_mail_that_requires_starttls() {
    let (unknown, ok) = ("502 Command not implemented\r\n", "250 OK\r\n");
    let hello = ("HELO s.example\r\n", ok);
    let dialogue = [
        hello,
        ("MAIL FROM:<qcf@s.example>\r\n", ok),
        ("RCPT TO:<ada@news.example>\r\n", ok),
        ("DATA\r\n", "354 Go\r\n"),
        ("A: b\r\n\r\n..\r\n.\r\n", ok),
    ];
    assert_eq!(send_after_hello(TlsMode::None, unknown, &dialogue).await, Ok(()));
    let dialogue = [hello, ("STARTTLS\r\n", unknown)];
    assert_eq!(send_after_hello(TlsMode::Starttls, unknown, &dialogue).await, Err(SendError::Tls));
    let result = send_after_hello(TlsMode::None, "421 Closing\r\n", &[]).await;
    assert_eq!(result, Err(SendError::Deferred(421)));
}

#[tokio::test]
async fn refusal_with_a_long_text_is_permanent() {
    let reply = format!("550-{}\r\n", "text ".repeat(90)).repeat(12) + "550 Refused\r\n";
    let dialogue = [("MAIL FROM:<qcf@s.example>\r\n", reply.as_str())];
    assert_eq!(send_to_script("", &dialogue).await, Err(SendError::Refused(550)));
}

#[tokio::test(start_paused = true)]
async fn mail_greylisted_for_ten_minutes_arrives_with_its_code() {
    let (address, recorder) = start_recorder(ServerOptions::default(), 600).await;
    let queue = create_queue(SmtpConfig::for_plaintext(address));
    assert!(queue.enqueue(parse_address("greylisted@news.example"), build_challenge(4)));
    let statistics = wait_until_empty(&queue).await;
    assert_eq!(statistics.sent, 1);
    assert!((10..=18).contains(&statistics.retried), "{statistics:?}");
    let codes = extract_codes_from_message(&recorder.mails.lock()[0].message);
    assert_eq!(codes, [build_code(4)].into());
}

#[tokio::test(start_paused = true)]
async fn mail_is_dropped_after_its_queue_time() {
    let (address, _) = start_recorder(ServerOptions::default(), 600).await;
    let config = SmtpConfig { max_queue_time_ms: 30_000, ..SmtpConfig::for_plaintext(address) };
    let queue = create_queue(config);
    queue.enqueue(parse_address("greylisted@news.example"), build_challenge(4));
    let statistics = wait_until_empty(&queue).await;
    assert_eq!((statistics.expired, statistics.sent), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn mails_expire_while_they_wait_for_a_relay_that_never_greets() {
    // With 2 connections, mails wait for the pool. With 48, they wait for a greeting of another.
    for max_connections in [2, 48] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let config = SmtpConfig::for_plaintext(listener.local_addr().unwrap());
        let queue =
            create_queue(SmtpConfig { max_queue_time_ms: 90_000, max_connections, ..config });
        for index in 0..40 {
            queue.enqueue(parse_address("ada@news.example"), build_challenge(index));
        }
        tokio::time::sleep(Duration::from_secs(200)).await;
        let statistics = queue.get_statistics();
        assert_eq!((statistics.pending, statistics.expired), (0, 40), "{max_connections}");
    }
}

#[tokio::test]
async fn mails_wait_for_their_first_attempt_if_the_queue_time_is_zero() {
    let (address, _) = start_recorder(ServerOptions::default(), 0).await;
    let config = SmtpConfig::for_plaintext(address);
    let queue = create_queue(SmtpConfig { max_queue_time_ms: 0, max_connections: 1, ..config });
    for index in 0..50 {
        queue.enqueue(parse_address("ada@news.example"), build_challenge(index));
    }
    assert_eq!(wait_until_empty(&queue).await, QueueStatistics { sent: 50, ..Default::default() });
}

#[tokio::test]
async fn permanent_refusal_is_not_retried_and_quotes_no_address() {
    let (address, recorder) = start_recorder(ServerOptions::default(), 0).await;
    let config = SmtpConfig::for_plaintext(address);
    let queue = create_queue(config.clone());
    queue.enqueue(parse_address("unknown@news.example"), build_challenge(0));
    assert_eq!(
        wait_until_empty(&queue).await,
        QueueStatistics { refused: 1, ..Default::default() }
    );
    assert_eq!(*recorder.attempt_count.lock(), 1);
    let client = SmtpClient::new(&config, "s.example").unwrap();
    assert_eq!(send_once(&client, "unknown@news.example").await, Err(SendError::Refused(550)));
}

#[tokio::test]
async fn full_queue_refuses_and_pool_stays_within_its_limit() {
    let options = ServerOptions { max_connections: 2, ..ServerOptions::default() };
    let (address, _) = start_recorder(options, 0).await;
    let config = SmtpConfig::for_plaintext(address);
    let queue = create_queue(SmtpConfig { queue_capacity: 50, max_connections: 2, ..config });
    for index in 0..=50 {
        let recipient = parse_address("j\u{f6}rg@news.example");
        assert_eq!(queue.enqueue(recipient, build_challenge(index)), index < 50);
    }
    let expected = QueueStatistics { sent: 50, overflowed: 1, ..Default::default() };
    assert_eq!(wait_until_empty(&queue).await, expected);
}

#[tokio::test]
async fn connection_closed_while_idle_is_replaced() {
    let (address, recorder) = start_recorder(ServerOptions::default(), 0).await;
    let client = SmtpClient::new(&SmtpConfig::for_plaintext(address), "s.example").unwrap();
    assert_eq!(send_once(&client, "ada@news.example").await, Ok(()));
    tokio::time::pause();
    tokio::time::sleep(2 * ServerOptions::default().timeout).await;
    tokio::time::resume();
    assert_eq!(send_once(&client, "ada@news.example").await, Ok(()));
    assert_eq!(recorder.mails.lock()[1].message, b"A: b\r\n\r\n.\r\n");
}

#[tokio::test]
async fn nothing_is_sent_in_plaintext_unless_configured() {
    let (address, recorder) = start_recorder(ServerOptions::default(), 0).await;
    let plaintext = SmtpConfig::for_plaintext(address);
    let config = SmtpConfig { tls: TlsMode::Starttls, ..plaintext.clone() };
    let client = SmtpClient::new(&config, "s.example").unwrap();
    assert_eq!(send_once(&client, "ada@news.example").await, Err(SendError::Tls));
    assert_eq!(*recorder.attempt_count.lock(), 0);
    let (username, password_file) = (Some("qcf".into()), Some("password".into()));
    let error = SmtpClient::new(&SmtpConfig { username, password_file, ..plaintext }, "s.example");
    assert!(error.err().unwrap().to_string().contains("requires tls"));
}

#[tokio::test]
async fn connection_carries_at_most_ten_mails_by_default() {
    let (relay, recorder) = start_recorder(ServerOptions::default(), 0).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (host, port) = ("127.0.0.1".into(), listener.local_addr().unwrap().port());
    let (connection_sender, connections) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            connection_sender.send(()).unwrap();
            let mut server = tokio::net::TcpStream::connect(relay).await.unwrap();
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut client, &mut server).await },
            );
        }
    });
    let config = SmtpConfig { host, port, tls: TlsMode::None, ..SmtpConfig::default() };
    let client = SmtpClient::new(&config, "s.example").unwrap();
    for _ in 0..21 {
        send_once(&client, "ada@news.example").await.unwrap();
    }
    assert_eq!((connections.len(), recorder.mails.lock().len()), (3, 21));
}

#[test]
fn repeated_challenge_has_a_new_message_id() {
    let build_id = || {
        let mail = String::from_utf8(build_challenge(0)).unwrap();
        mail.lines().find(|line| line.starts_with("Message-ID: ")).unwrap().to_owned()
    };
    assert_ne!(build_id(), build_id());
}
