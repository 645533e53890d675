use std::{fs, net::SocketAddr, sync::Arc, time::SystemTime};

use qcf_mail::{
    challenge::build_challenge_mail,
    code::Code,
    dkim::{ResolverSettings, Verifier},
    inbound::{self, Mail, Receiver, Refusal, ServerOptions},
    outbound::{SendError, SmtpClient, SmtpConfig},
    proof::ProofText,
    read::{MaildirReader, get_maildir_path},
};
use qcf_mailsink::{MailSink, SinkConfig};
use qcf_protocol::address::Address;
use tokio::{net::TcpListener, sync::mpsc};

fn parse_address(text: &str) -> Address {
    Address::parse(text).unwrap()
}

async fn start_sink(config: SinkConfig) -> (SmtpClient, Option<SocketAddr>) {
    let sink = MailSink::bind(config).await.unwrap();
    let smtp_config = SmtpConfig::for_plaintext(sink.get_smtp_address());
    let dns_address = sink.get_dns_address();
    tokio::spawn(sink.serve());
    (SmtpClient::new(&smtp_config, "s.example").unwrap(), dns_address)
}

#[tokio::test]
async fn each_recipient_gets_its_own_maildir_directly_under_the_root() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().join("mail");
    let (client, _) = start_sink(SinkConfig::new(([127, 0, 0, 1], 0).into(), root.clone())).await;
    let longest = format!("{}@{1}.{1}.{1}.ex", "/".repeat(64), "d".repeat(61));
    let recipients =
        ["ada@n.example", "/a/b@n.example", "%2Fa/b@n.example", "m\u{131}ra@n.example"];
    for (index, recipient) in recipients.into_iter().chain([longest.as_str()]).enumerate() {
        let (sender, recipient) = (parse_address("qcf@s.example"), parse_address(recipient));
        let code = Code { server_index: index as u16, tag: [1; 8], mac: [2; 12] };
        let message = build_challenge_mail(&sender, &recipient, &code, 40, SystemTime::now());
        client.send(&sender, &recipient, &message).await.unwrap();
        let mut reader = MaildirReader::new(get_maildir_path(&root, &recipient));
        assert_eq!(reader.read_new_codes().unwrap(), [code].into());
        assert_eq!(fs::read_dir(&root).unwrap().count(), index + 1);
    }
}

#[tokio::test]
async fn maildir_that_has_only_its_new_directory_is_completed() {
    let directory = tempfile::tempdir().unwrap();
    let (root, address) = (directory.path().to_owned(), parse_address("ada@n.example"));
    let new_directory = get_maildir_path(&root, &address).join("new");
    fs::create_dir_all(&new_directory).unwrap();
    let (client, _) = start_sink(SinkConfig::new(([127, 0, 0, 1], 0).into(), root)).await;
    client.send(&address, &address, b"A: b\r\n\r\n").await.unwrap();
    assert_eq!(fs::read_dir(new_directory).unwrap().count(), 1);
}

#[tokio::test]
async fn port_in_use_is_named() {
    let directory = tempfile::tempdir().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let error = qcf_mailsink::run(SinkConfig::new(address, directory.path().into())).await;
    assert!(error.unwrap_err().to_string().starts_with(&format!("cannot listen on {address}")));
}

struct Intake(mpsc::Sender<Vec<u8>>);

impl Receiver for Intake {
    fn check_recipient(&self, _: &Address) -> Result<(), Refusal> {
        Ok(())
    }

    async fn receive(&self, mail: Mail) -> Result<(), Refusal> {
        self.0.send(mail.message).await.map_err(|_| Refusal::temporary("closed"))
    }
}

#[tokio::test]
async fn provider_signs_forwards_and_serves_its_key() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("sink.toml");
    let text = format!(
        "\u{feff}listen = '127.0.0.1:0'\r\nmaildir_root = 'mail'\r\n[provider]\n\
         dns_listen = '127.0.0.1:0'\ndomains = ['News.Example']\n\
         routes = {{ 'proof@intake.example' = '{}' }}",
        listener.local_addr().unwrap()
    );
    fs::write(&path, text).unwrap();
    let (message_sender, mut messages) = mpsc::channel(1);
    tokio::spawn(inbound::serve(
        listener,
        ServerOptions::default(),
        Arc::new(Intake(message_sender)),
    ));
    let (client, dns_address) = start_sink(SinkConfig::load(&path).unwrap()).await;

    let (author, intake) =
        (parse_address("ada@news.example"), parse_address("proof@intake.example"));
    let text = ProofText { digest: [3; 32] };
    let intakes = [intake.clone(), parse_address("proof@second.example")];
    let message = text.build_message(&author, &intakes, SystemTime::now());
    let unknown_sender = parse_address("bo@other.example");
    assert_eq!(client.send(&unknown_sender, &intake, &message).await, Err(SendError::Refused(550)));
    client.send(&author, &intake, &message).await.unwrap();

    let verifier = Verifier::new(&ResolverSettings { name_servers: vec![dns_address.unwrap()] });
    let (verifier, signed) = (verifier.unwrap(), messages.recv().await.unwrap());
    let intakes = intakes.each_ref().map(|intake| intake.as_str());
    let proof = verifier.verify(&signed, &["news.example"], &intakes).await.unwrap();
    assert_eq!((proof.address, proof.digest), (author, text.digest));
    assert_eq!(fs::read_dir(directory.path().join("mail")).unwrap().count(), 0);
}
