//! Does a seized server or relay hold an address, a value derived from one, a note or a client's
//! network address? The processes log at trace level, through successes and failures.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Result, ensure};
use base64::{Engine, engine::general_purpose::STANDARD_NO_PAD};
use qcf_client::{
    Core, FetchOptions, Note, Timing,
    register::{FixedCodes, Proof, Register, RegisterOptions},
    transport::{Pooling, RelayTransport},
};
use qcf_crypto::{hash::hash_parts, ibe::hash_identity};
use qcf_io::files::PathKind;
use qcf_protocol::{
    Address, Network, Parameters, RelayEntry, Request,
    registration::{Claim, RegistrationRequest, Step},
};
use serde::Serialize;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional},
    net::{TcpListener, TcpSocket, TcpStream},
};

use super::traffic::require_saved;
use crate::temporary_cluster::TemporaryCluster;

/// A loopback address that only the clients use.
const CLIENT_IP: Ipv4Addr = Ipv4Addr::new(127, 83, 141, 97);
const REPORTER: &str = "wilhelmina.reporter@gazette-audit.example";
const SOURCE: &str = "bartholomew.source@ministry-audit.example";
const UNREGISTERED: &str = "nobody.registered@vacant-audit.example";
const DESK: &str = "tips@desk.example";
const NOTE: &str = "The ledger is in locker 4471";

#[derive(Serialize)]
pub struct Seizure {
    pub scanned_bytes: usize,
    pub pattern_count: usize,
    /// Each secret that was found, with its location.
    pub findings: Vec<String>,
    /// The positive control: the scan finds the address in the mail sink's files, and every secret
    /// in a log that prints them.
    pub is_control_caught: bool,
}

/// A named value that no server or relay may hold.
type Secret = (String, Vec<u8>);

pub fn audit_seizure(runtime: &tokio::runtime::Runtime, base_port: Option<u16>) -> Result<Seizure> {
    let mut parameters = Parameters { challenge_difficulty: 8, ..Parameters::new(2) };
    parameters.layouts[0].desks.insert(Address::parse(DESK)?);
    parameters.dkim_domains.insert(Address::parse(SOURCE)?.get_domain().into());
    let cluster =
        TemporaryCluster::start(parameters, crate::send::FREE_SETTINGS, "trace", base_port)?;
    let (secrets, error_text) = runtime.block_on(run_workload(&cluster))?;

    let mut sources = vec![("the errors returned to clients".to_owned(), error_text.into_bytes())];
    for server in &cluster.cluster.get_topology().servers {
        for path in ["/status", "/metrics"] {
            let text = qcf::admin_client::fetch_text(server.admin, path)?;
            sources.push((format!("{}{path}", server.admin), text.into_bytes()));
        }
    }
    cluster.cluster.stop()?;
    let launcher = &cluster.cluster;
    for process in [launcher.list_servers(), launcher.list_relays()].concat() {
        read_files(process.get_directory(), &mut sources)?;
    }
    let mut mail = Vec::new();
    read_files(&cluster.cluster.get_layout().get_maildir_root(), &mut mail)?;
    let leaky_log = [("a leaky log".to_owned(), format!("{secrets:?}").into_bytes())];
    Ok(Seizure {
        scanned_bytes: sources.iter().map(|(_, content)| content.len()).sum(),
        pattern_count: secrets.iter().map(|(_, value)| list_encodings(value).len()).sum(),
        findings: find_secrets(&secrets, &sources),
        is_control_caught: !find_secrets(&secrets, &mail).is_empty()
            && find_secrets(&secrets, &leaky_log).len() == secrets.len(),
    })
}

/// Returns the secrets that the workload used, and the text of the errors that it caused.
async fn run_workload(cluster: &TemporaryCluster) -> Result<(Vec<Secret>, String)> {
    let network = &cluster.network;
    let topology = cluster.cluster.get_topology();
    let forwarder = start_forwarder(topology.relays[0].listen).await?;
    let relay = RelayEntry { address: forwarder.to_string(), ..network.get_relays()[0].clone() };
    let core = Core::new(
        network.clone(),
        Arc::new(RelayTransport::new(&[relay], Pooling::PerOperation)),
        Timing::default(),
    );
    let note = Note::new(NOTE)?;
    let mut secrets = vec![
        ("the note".to_owned(), NOTE.into()),
        ("the client's IP address".to_owned(), CLIENT_IP.to_string().into()),
    ];
    for text in [REPORTER, SOURCE, UNREGISTERED] {
        secrets.extend(derive_secrets(network, &Address::parse(text)?));
    }

    // The parameters list the source's domain for DKIM, which makes it public.
    secrets.retain(|(name, _)| *name != format!("the domain of {SOURCE}"));

    let source = cluster.create_client(&core, SOURCE)?;
    let certificate =
        cluster.register(&source, &Address::parse(SOURCE)?).await?.credential.certificate.clone();
    let claim = certificate.get_claim(&Address::parse(SOURCE)?);
    secrets.push(("the device key".into(), claim.device_key.0.into()));
    secrets.push(("the claim's digest".into(), claim.compute_digest(network).0.into()));
    secrets.push(("the claim's tag".into(), claim.compute_attempt_tag(network).into()));
    secrets.push(("the ownership certificate".into(), borsh::to_vec(&certificate.signature)?));
    for (text, is_desk) in [(REPORTER, false), (DESK, true)] {
        let (address, recipient) = (Address::parse(text)?, cluster.create_client(&core, text)?);
        cluster.register(&recipient, &address).await?;
        let id = require_saved(source.send(&address, &note).await?)?;
        let messages = recipient.fetch(&FetchOptions::default()).await?.messages;
        let desk_mailbox = network.get_config().parameters.get_layout(0).get_desk_mailbox();
        let is_delivered = messages.iter().any(|message| {
            message.note == NOTE && (message.log.mailbox == desk_mailbox) == is_desk
        });
        ensure!(is_delivered, "the request to {text} did not arrive in its mailbox");
        require_saved(recipient.reply(&id, &note).await?)?;
    }
    require_saved(source.send_named(&Address::parse(UNREGISTERED)?, &note).await?)?;

    let error_text = cause_failures(cluster, &core, claim).await?;
    Ok((secrets, error_text))
}

/// Sends invalid proofs and bytes that are not TLS, and requests mail that cannot be delivered.
async fn cause_failures(cluster: &TemporaryCluster, core: &Core, claim: Claim) -> Result<String> {
    let mut error_text = String::new();
    let email = format!("From: {SOURCE}\r\nSubject: {NOTE}\r\n\r\n{NOTE}\r\n");
    for step in [
        Step::RedeemCode(vec![[0; 12]]),
        Step::RedeemEmail(email.clone().into()),
        Step::CollectEmail,
    ] {
        let request = Request::Registration(Box::new(RegistrationRequest {
            epoch: 0,
            claim: claim.clone(),
            step,
            delegation: None,
        }));
        error_text += &format!("{:?}\n", core.start_operation().call(0, &request).await);
    }
    let topology = cluster.cluster.get_topology();
    let smtp = format!(
        "EHLO client.example\r\nMAIL FROM:<{SOURCE}>\r\nRCPT TO:<{REPORTER}>\r\nDATA\r\nQUIT\r\n"
    );
    let intakes = topology.servers.iter().filter_map(|server| server.intake.as_ref());
    for endpoint in [&topology.relays[0], &topology.servers[0].gateway].into_iter().chain(intakes) {
        let mut stream = connect_as_client(endpoint.listen).await?;
        stream.write_all(smtp.as_bytes()).await?;
        let mut answer = Vec::new();
        // A listener may reset the connection.
        let _ = stream.read_to_end(&mut answer).await;
        error_text += &String::from_utf8_lossy(&answer);
    }
    cluster.cluster.get_layout().get_mail_sink().kill()?;
    let (operation, mut codes) = (core.start_operation(), FixedCodes::default());
    let result = operation
        .register(
            &Address::parse(UNREGISTERED)?,
            Proof::Challenge(&mut codes),
            &RegisterOptions::default(),
            |_| {},
        )
        .await;
    ensure!(result.is_err(), "a registration succeeded without codes");
    // One more block leaves the servers time for their SMTP attempts.
    operation.get_fresh_checkpoint().await?;
    Ok(error_text)
}

/// Returns a local port whose connections reach `target` from [`CLIENT_IP`].
async fn start_forwarder(target: SocketAddr) -> Result<SocketAddr> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let address = listener.local_addr()?;
    tokio::spawn(async move {
        while let Ok((mut inbound, _)) = listener.accept().await {
            tokio::spawn(async move {
                copy_bidirectional(&mut inbound, &mut connect_as_client(target).await?).await
            });
        }
    });
    Ok(address)
}

async fn connect_as_client(target: SocketAddr) -> std::io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((CLIENT_IP, 0).into())?;
    socket.connect(target).await
}

fn derive_secrets(network: &Network, address: &Address) -> Vec<Secret> {
    let text = address.as_str();
    let identity = network.encode_identity(0, address);
    let values: [(_, Vec<u8>); 5] = [
        ("local part", text[..text.len() - address.get_domain().len() - 1].into()),
        ("domain", address.get_domain().into()),
        ("SHA-256 hash", hash_parts(&[text.as_bytes()]).0[..8].into()),
        ("mailbox hash", network.select_mailbox(address).hash.0[..8].into()),
        ("identity point", hash_identity(&identity).to_compressed()[..16].into()),
    ];
    values.map(|(name, value)| (format!("the {name} of {text}"), value)).into()
}

/// Returns `value` raw, in hexadecimal, as Rust prints bytes, and in Base64 at each alignment.
fn list_encodings(value: &[u8]) -> Vec<Vec<u8>> {
    let base64 = (0..3)
        .map(|offset| STANDARD_NO_PAD.encode(&value[offset..][..(value.len() - offset) / 3 * 3]));
    let texts = [
        hex::encode(value),
        hex::encode_upper(value),
        format!("{value:?}").replace(['[', ']'], ""),
    ];
    texts.into_iter().chain(base64).map(String::into_bytes).chain([value.to_vec()]).collect()
}

fn find_secrets(secrets: &[Secret], sources: &[(String, Vec<u8>)]) -> Vec<String> {
    let mut findings = Vec::new();
    for (name, value) in secrets {
        let patterns = list_encodings(value);
        for (location, content) in sources {
            if patterns.iter().any(|pattern| memchr::memmem::find(content, pattern).is_some()) {
                findings.push(format!("{name} is in {location}"));
            }
        }
    }
    findings
}

/// Appends the path and content of every file under `directory`. A path counts as content too.
fn read_files(directory: &Path, sources: &mut Vec<(String, Vec<u8>)>) -> Result<()> {
    for entry in std::fs::read_dir(directory)? {
        let path: PathBuf = entry?.path();
        if path.try_is_dir()? {
            read_files(&path, sources)?;
        } else {
            let name = path.display().to_string();
            sources.push((name.clone(), [name.into_bytes(), std::fs::read(&path)?].concat()));
        }
    }
    Ok(())
}
