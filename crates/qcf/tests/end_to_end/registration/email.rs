//! The one-email proof.

use std::{fs, net::SocketAddr, time::Duration};

use data_encoding::BASE64;
use mail_auth::{
    common::{crypto::Ed25519Key, headers::HeaderWriter},
    dkim::DkimSigner,
};
use qcf_mail::outbound::{SendError, SmtpClient, SmtpConfig};
use qcf_protocol::Address;
use qcf_server::config::LogLevel;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{TcpListener, TcpStream, UdpSocket},
    runtime::Runtime,
    time::sleep,
};

use super::{REPORTER, assert_address_is_not_stored, list_files};
use crate::harness::{Output, SlowProxy, TestClient, TestCluster};

const ALIAS: &str = "tips@news.example";

/// A cluster whose servers look up DKIM keys at a DNS server of the test.
struct Fixture {
    cluster: TestCluster,
    key_document: Vec<u8>,
    runtime: Runtime,
}

fn create_cluster(server_count: usize) -> TestCluster {
    TestCluster::create(server_count, |spec| {
        spec.parameters.dkim_domains = ["news.example".to_owned()].into()
    })
}

/// Starts a registration of `address`, and returns its prefilled message.
fn prepare_email(cluster: &TestCluster, client: &TestClient, address: &str) -> String {
    let file = cluster.get_path("proof.eml");
    let command = client.build_command(&["register", address, "--email", "--timeout-s", "0"]);
    let output = command.with_option("--email-file", &file).run_json();
    output.expect_error(1, "has not reached an intake server");
    assert!(output.stderr.contains("mailto:register@server-0.example,"), "{output:?}");
    fs::read_to_string(file).unwrap()
}

async fn send_message(
    server: SocketAddr,
    intake: &Address,
    message: &str,
) -> Result<(), SendError> {
    let client = SmtpClient::new(&SmtpConfig::for_plaintext(server), "localhost").unwrap();
    client.send(&Address::parse(REPORTER).unwrap(), intake, message.as_bytes()).await
}

impl Fixture {
    fn launch() -> Self {
        let (runtime, key_document) =
            (Runtime::new().unwrap(), Ed25519Key::generate_pkcs8().unwrap());
        let key = BASE64.encode(&Ed25519Key::from_pkcs8_der(&key_document).unwrap().public_key());
        let records = ["news.example", "tenant.example"].map(|domain| {
            (format!("main._domainkey.{domain}."), format!("v=DKIM1; k=ed25519; p={key}"))
        });
        let socket = runtime.block_on(UdpSocket::bind("127.0.0.1:0")).unwrap();
        let name_server = socket.local_addr().unwrap();
        runtime.spawn(async move {
            qcf_mailsink::dns::serve_text_records(&socket, &records.into()).await
        });
        let cluster = create_cluster(4);
        for index in 0..4 {
            cluster
                .edit_server_config(index, |config| {
                    config.log_level = LogLevel::Trace;
                    config.mail.dns.name_servers = vec![name_server];
                })
                .unwrap();
        }
        cluster.start_all();
        Self { cluster, key_document, runtime }
    }

    fn sign(&self, domain: &str, has_length_tag: bool, message: &str) -> String {
        let signer = DkimSigner::from_key(Ed25519Key::from_pkcs8_der(&self.key_document).unwrap())
            .domain(domain)
            .selector("main")
            .headers(["From", "To", "Subject", "Date"])
            .body_length(has_length_tag);
        signer.sign(message.as_bytes()).unwrap().to_header() + message
    }

    /// Delivers `message` to every intake server, and resumes the registration of `address`.
    fn deliver_and_resume(&self, client: &TestClient, address: &str, message: &str) -> Output {
        let intakes = self.cluster.get_spec().parameters.intake_addresses.iter();
        for (server, intake) in self.cluster.get_topology().servers.iter().zip(intakes) {
            let result = self.runtime.block_on(send_message(
                server.intake.as_ref().unwrap().listen,
                intake,
                message,
            ));
            assert!(matches!(result, Ok(()) | Err(SendError::Refused(550))), "{result:?}");
        }
        client.run(&["register", address, "--timeout-s", "0"])
    }
}

#[test]
fn one_email_through_the_sink_registers_although_intake_servers_are_down() {
    let cluster = create_cluster(7);
    cluster.start_all();
    cluster.kill_servers(&[0, 1]);
    let owner = cluster.create_client("owner");
    let message = prepare_email(&cluster, &owner, REPORTER);
    let (sink, intake) = (
        cluster.get_topology().sink_smtp.listen,
        &cluster.get_spec().parameters.intake_addresses[3],
    );
    Runtime::new().unwrap().block_on(send_message(sink, intake, &message)).unwrap();
    assert_eq!(owner.run(&["register", REPORTER]).expect_json(0)["valid_shares"], 5);

    cluster.create_client("source").send(REPORTER, "hello");
    assert_eq!(owner.fetch_notes(), ["hello"]);
    assert!(
        list_files(&cluster.get_layout().get_maildir_root()).is_empty(),
        "a challenge was mailed"
    );
    assert_address_is_not_stored(&cluster);
}

#[test]
fn each_false_proof_is_refused_with_its_reason_and_the_true_one_still_works() {
    let fixture = Fixture::launch();
    let owner = fixture.cluster.create_client("owner");
    let message = prepare_email(&fixture.cluster, &owner, REPORTER);
    let sign = |message: &str| fixture.sign("news.example", false, message);
    let quoted = message.replace("\r\n\r\n", "\r\n\r\nI am away. You wrote:\r\n");
    for (false_proof, cause) in [
        (sign(&format!("Auto-Submitted: auto-replied\r\n{message}")), "an automatic message"),
        (sign(&quoted), "differs from the prefilled text"),
        (sign(&message.replace("Subject: ", "Subject: Re: ")), "differs from the prefilled text"),
        (sign(&format!("List-Id: <desk.news.example>\r\n{message}")), "a mailing list copy"),
        (format!("From: {ALIAS}\r\n{}", sign(&message)), "repeated header"),
        (fixture.sign("news.example", true, &message) + "-- \r\nappended\r\n", "l= tag"),
        (
            fixture.sign("tenant.example", false, &message),
            "another domain than the From address; use the challenge proof",
        ),
        (message.clone(), "no DKIM signature"),
    ] {
        fixture.deliver_and_resume(&owner, REPORTER, &false_proof).expect_error(1, cause);
    }
    owner.run(&["fetch"]).expect_error(2, "no mailbox");
    fixture.deliver_and_resume(&owner, REPORTER, &sign(&message)).expect_json(0);

    // The intake servers still hold the first device's email.
    prepare_email(&fixture.cluster, &fixture.cluster.create_client("other"), REPORTER);
    assert_address_is_not_stored(&fixture.cluster);
}

/// journal/bugs/fixed/revocation/desk-106.md
#[test]
fn one_email_revokes_in_a_later_call_and_earns_an_earlier_copy_of_the_profile_no_keys() {
    let fixture = Fixture::launch();
    let [owner, thief] = ["owner", "thief"].map(|name| fixture.cluster.create_client(name));
    let (file, arguments) = (
        fixture.cluster.get_path("proof.eml"),
        ["register", REPORTER, "--email", "--revoke-others", "--yes", "--timeout-s", "0"],
    );
    let output = owner.build_command(&arguments).with_option("--email-file", &file).run_json();
    output.expect_error(1, "has not reached an intake server");
    let message = fixture.sign("news.example", false, &fs::read_to_string(file).unwrap());
    fixture.deliver_and_resume(&owner, REPORTER, &message).expect_error(2, "--revoke-others");
    fs::create_dir_all(&thief.profile).unwrap();
    fs::copy(owner.profile.join("profile.db"), thief.profile.join("profile.db")).unwrap();

    assert_eq!(owner.run(&arguments).expect_json(0)["has_revoked_others"], true);
    thief.run(&arguments).expect_error(1, "has not reached an intake server");
    thief.run(&["fetch"]).expect_error(2, "no mailbox");
}

#[test]
fn alias_that_only_receives_needs_the_challenge_proof() {
    let fixture = Fixture::launch();
    let desk = fixture.cluster.create_client("desk");
    let message = prepare_email(&fixture.cluster, &desk, ALIAS).replace(ALIAS, REPORTER);
    let output =
        fixture.deliver_and_resume(&desk, ALIAS, &fixture.sign("news.example", false, &message));
    output.expect_error(1, "another address than the one to register");
    assert_eq!(desk.register(ALIAS)["address"], ALIAS);
}

/// Forwards each connection to `target`, with 32 kbit/s in that direction.
async fn limit_uplink(listener: TcpListener, target: String) -> std::io::Result<()> {
    loop {
        let (mut from_client, mut to_client) = listener.accept().await?.0.into_split();
        let (mut from_target, mut to_target) = TcpStream::connect(&target).await?.into_split();
        tokio::spawn(async move { copy(&mut from_target, &mut to_client).await });
        tokio::spawn(async move {
            let mut buffer = [0; 1000];
            while let Ok(size @ 1..) = from_client.read(&mut buffer).await {
                sleep(Duration::from_secs(size as u64) / 4000).await;
                to_target.write_all(&buffer[..size]).await?;
            }
            std::io::Result::Ok(())
        });
    }
}

#[test]
fn email_with_a_footer_registers_at_the_lowest_bandwidth() {
    let (fixture, proxy) = (Fixture::launch(), SlowProxy::start(Duration::ZERO));
    let owner = fixture.cluster.create_client("owner");
    let message = prepare_email(&fixture.cluster, &owner, REPORTER) + &"Secret\r\n".repeat(1000);
    let listener = fixture.runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let owner = owner.with_proxy(listener.local_addr().unwrap().to_string());
    fixture.runtime.spawn(limit_uplink(listener, proxy.get_address()));
    let signed = fixture.sign("news.example", false, &message);
    fixture.deliver_and_resume(&owner, REPORTER, &signed).expect_json(0);
}
