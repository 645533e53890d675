//! A relay that ends the TLS itself: its certificates, and what others see of it.

use std::{
    fs,
    sync::Arc,
    time::{Duration, SystemTime},
};

use qcf_net::transport::{Pooling, Transport};
use serde_json::Value;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use tokio_rustls::{
    TlsAcceptor, TlsConnector,
    rustls::{
        ClientConfig, RootCertStore, ServerConfig,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};

use crate::{
    certificates::{AUTHORITY, Authority, Certificate, prepare_cluster},
    harness::{Cluster, read_records, wait_until},
    node::Node,
};

/// Returns the error of a cold read, if any.
pub async fn try_read(cluster: &Cluster) -> Result<(), String> {
    let (transport, context) =
        (cluster.create_transport(Pooling::PerOperation), cluster.create_context());
    let result = read_records(&transport, &cluster.get_server(0), &context, 256).await;
    result.map(drop).map_err(|error| error.to_string())
}

async fn get_status(admin: &Node) -> Value {
    let mut stream = TcpStream::connect(admin.get_address()).await.unwrap();
    stream.write_all(b"GET /status HTTP/1.0\r\n\r\n").await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap()
}

#[tokio::test]
async fn relay_with_a_certificate_serves_its_url_and_its_earlier_address() {
    let mut cluster = prepare_cluster(&AUTHORITY.issue_certificate("localhost", 3000));
    cluster.start_all();
    try_read(&cluster).await.unwrap();
    cluster.relay_entries[0].address = cluster.relays[0].get_address().to_string();
    try_read(&cluster).await.unwrap();
}

#[tokio::test]
async fn url_needs_a_current_certificate_for_its_name_from_a_trusted_authority_and_the_listed_key()
{
    for (certificate, expected) in [
        (Authority::new().issue_certificate("localhost", 3000), "UnknownIssuer"),
        (AUTHORITY.issue_certificate("other.example", 3000), "not valid for name"),
        (AUTHORITY.issue_certificate("localhost", 2001), "certificate expired"),
        (AUTHORITY.issue_certificate("localhost", 3000), "the greeting has another key"),
    ] {
        let mut cluster = prepare_cluster(&certificate);
        if expected.ends_with("key") {
            cluster.relay_entries[0].key = cluster.get_server(0).identity_key;
        }
        cluster.start_all();
        let error = try_read(&cluster).await.unwrap_err();
        assert!(error.contains(expected) && error.contains("intercepting"), "{error}");
    }
}

/// See `journal/bugs/fixed/transport/https-2.md`.
#[tokio::test]
async fn malformed_url_is_named_as_the_cause() {
    let mut cluster = Cluster::prepare(1);
    for address in ["http://localhost:9", "https://localhost:9/tips?a", "localhost:9/tips"] {
        cluster.relay_entries[0].address = address.into();
        let error = try_read(&cluster).await.unwrap_err();
        assert!(error.contains("HOST:PORT or https://HOST/PATH"), "{error}");
    }
}

/// The interceptor passes every byte on.
#[tokio::test]
async fn relay_that_is_listed_by_address_is_refused_behind_an_interceptor_with_a_trusted_certificate()
 {
    let mut cluster = prepare_cluster(&AUTHORITY.issue_certificate("localhost", 3000));
    cluster.start_all();
    let Certificate { chain, key } = AUTHORITY.issue_certificate("localhost", 3000);
    let chain = CertificateDer::pem_slice_iter(chain.as_bytes()).map(Result::unwrap).collect();
    let (provider, mut roots) = (Arc::new(aws_lc_rs::default_provider()), RootCertStore::empty());
    roots.add(AUTHORITY.root.der().clone()).unwrap();
    let mut server = ServerConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(chain, PrivateKeyDer::from_pem_slice(key.as_bytes()).unwrap())
        .unwrap();
    let mut client = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    (server.alpn_protocols, client.alpn_protocols) = (vec!["h2".into()], vec!["h2".into()]);
    let (acceptor, connector) =
        (TlsAcceptor::from(Arc::new(server)), TlsConnector::from(Arc::new(client)));
    let (listener, relay) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), cluster.relays[0].get_address());
    let port = listener.local_addr().unwrap().port();
    tokio::spawn(async move {
        loop {
            let mut inner = acceptor.accept(listener.accept().await.unwrap().0).await.unwrap();
            let outer = connector
                .connect("localhost".try_into().unwrap(), TcpStream::connect(relay).await.unwrap());
            let mut outer = outer.await.unwrap();
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut inner, &mut outer).await },
            );
        }
    });

    cluster.relay_entries[0].address = format!("localhost:{port}");
    let error = try_read(&cluster).await.unwrap_err();
    assert!(error.contains("its key signed another certificate"), "{error}");
    // Whoever has a valid certificate for a URL is that relay's operator.
    cluster.relay_entries[0].address = format!("https://localhost:{port}");
    try_read(&cluster).await.unwrap();
}

#[tokio::test]
async fn renewed_certificate_is_loaded_and_unusable_files_leave_the_previous_one() {
    let (mut cluster, admin) =
        (prepare_cluster(&AUTHORITY.issue_certificate("localhost", 3000)), Node::reserve_port());
    cluster.relay_configs[0].admin_listen = Some(admin.get_address());
    cluster.start_all();
    let (transport, context) =
        (cluster.create_transport(Pooling::PerOperation), cluster.create_context());
    transport.connect(&context).await.unwrap();
    let get_value =
        async |name: &str| get_status(&admin).await["certificate"][name].as_i64().unwrap();
    let first_lifetime_s = get_value("expires_in_s").await;

    let (config, renewed) =
        (&cluster.relay_configs[0], AUTHORITY.issue_certificate("localhost", 3001));
    let chain_file = config.certificate_file.as_ref().unwrap();
    // The first has the wrong key, and the second ends inside the intermediate certificate.
    for (count, length) in [(1, renewed.chain.len()), (2, renewed.chain.len() - 100)] {
        fs::write(chain_file, &renewed.chain[..length]).unwrap();
        if count == 2 {
            fs::write(config.certificate_key_file.as_ref().unwrap(), &renewed.key).unwrap();
        }
        wait_until("the reload fails", async || get_value("reload_failures_total").await == count)
            .await;
        assert!(get_value("expires_in_s").await <= first_lifetime_s);
        try_read(&cluster).await.unwrap();
    }
    renewed.write_files(config);
    wait_until("it is renewed", async || get_value("expires_in_s").await > first_lifetime_s).await;
    try_read(&cluster).await.unwrap();

    AUTHORITY.issue_certificate("other.example", 3000).write_files(config);
    wait_until("clients get the new certificate", async || try_read(&cluster).await.is_err()).await;
    read_records(&transport, &cluster.get_server(0), &context, 1).await.unwrap();
}

/// Starts a relay with `certificate`, and returns it with its admin port.
async fn start_with_admin(certificate: &Certificate) -> (Cluster, Node) {
    let (mut cluster, admin) = (prepare_cluster(certificate), Node::reserve_port());
    cluster.relay_configs[0].admin_listen = Some(admin.get_address());
    cluster.start_all();
    let is_listening = async || TcpStream::connect(admin.get_address()).await.is_ok();
    wait_until("the admin port listens", is_listening).await;
    (cluster, admin)
}

async fn get_certificate_value(admin: &Node, name: &str) -> i64 {
    get_status(admin).await["certificate"][name].as_i64().unwrap()
}

/// journal/bugs/fixed/transport/https-104.md
#[tokio::test]
async fn renewal_that_clients_would_refuse_leaves_the_previous_certificate() {
    const BEGIN_LINE: &str = "-----BEGIN CERTIFICATE-----";
    // The relay cannot verify a chain of the second authority, so only its parser protects that.
    let (trusted, unknown) = (&*AUTHORITY, &Authority::new());
    let join_blocks: fn(&str) -> String = |chain| chain.replace("-----\n-----", "----------");
    let cut_in_line: fn(&str) -> String =
        |chain| chain[..chain.rfind(BEGIN_LINE).unwrap() + 8].into();
    let cut_after_leaf: fn(&str) -> String =
        |chain| chain[..chain.rfind(BEGIN_LINE).unwrap()].into();
    let cases = [
        (trusted, 3001, join_blocks),
        (unknown, 3001, join_blocks),
        (unknown, 3001, cut_in_line),
        (trusted, 3001, cut_after_leaf),
        (trusted, 2001, str::to_owned),
    ];
    let run_case = async |(authority, year, edit): (&Authority, _, fn(&str) -> String)| {
        let (cluster, admin) =
            start_with_admin(&authority.issue_certificate("localhost", 3000)).await;
        let lifetime_s = get_certificate_value(&admin, "expires_in_s").await;
        let Certificate { chain, key } = authority.issue_certificate("localhost", year);
        Certificate { chain: edit(&chain), key }.write_files(&cluster.relay_configs[0]);
        let is_replaced = async || {
            get_certificate_value(&admin, "expires_in_s").await.abs_diff(lifetime_s) > 86_400
        };
        wait_until("the relay has read the files", async || {
            is_replaced().await || get_certificate_value(&admin, "reload_failures_total").await > 0
        })
        .await;
        is_replaced().await
    };
    assert_eq!(futures::future::join_all(cases.map(run_case)).await, [false; 5]);
}

/// journal/bugs/fixed/transport/reclient-402.md
#[tokio::test]
async fn renewal_that_clients_would_refuse_does_not_replace_an_expired_certificate() {
    let expiry = SystemTime::now() + Duration::from_secs(20);
    let (cluster, admin) = start_with_admin(&AUTHORITY.issue_until("localhost", expiry)).await;
    let has_expired = async || get_certificate_value(&admin, "expires_in_s").await < 0;
    wait_until("the certificate has expired", has_expired).await;
    Authority::new().issue_certificate("localhost", 3000).write_files(&cluster.relay_configs[0]);
    wait_until("the relay has read the files", async || {
        !has_expired().await || get_certificate_value(&admin, "reload_failures_total").await > 0
    })
    .await;
    assert!(has_expired().await);
}

/// journal/bugs/fixed/transport/https-107.md
#[tokio::test]
async fn lifetime_is_that_of_the_certificates_that_clients_need() {
    let get_lifetime_years = async |certificate: &Certificate| {
        let (_cluster, admin) = start_with_admin(certificate).await;
        get_certificate_value(&admin, "expires_in_s").await / (365 * 86_400)
    };
    let expired = AUTHORITY.issue_with_new_intermediate(2001);
    assert!(get_lifetime_years(&expired).await < 0);
    let mut certificate = AUTHORITY.issue_with_new_intermediate(2500);
    certificate.chain = format!("subject=localhost\n{}\n{}", certificate.chain, expired.chain);
    assert!((300..500).contains(&get_lifetime_years(&certificate).await));
}
