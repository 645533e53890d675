use std::{sync::Arc, time::Duration};

use qcf_mail::{
    TlsMode,
    inbound::{ServerOptions, load_tls_acceptor},
    outbound::{SendError, SmtpClient, SmtpConfig},
};
use tokio_rustls::rustls::{
    ALL_VERSIONS, ServerConfig,
    crypto::aws_lc_rs::{default_provider, sign::any_supported_type},
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    sign::{CertifiedKey, SingleCertAndKey},
};

use crate::{
    programs::Workspace,
    support::{build_challenge, parse_address, start_recorder},
};

#[tokio::test]
async fn certificate_without_alternative_names_is_trusted_only_as_itself() {
    let workspace = Workspace::create();
    workspace.run("openssl req -x509 -subj /CN=mail -key key.pem -out nameless.pem", &[]);
    let tls =
        load_tls_acceptor(&workspace.get_path("nameless.pem"), &workspace.get_path("key.pem"));
    let (address, _) =
        start_recorder(ServerOptions { tls: Some(tls.unwrap()), ..Default::default() }, 0).await;
    for (ca_file, expected) in [("nameless.pem", Ok(())), ("certificate.pem", Err(SendError::Tls))]
    {
        let (tls, ca_file) = (TlsMode::Starttls, Some(workspace.get_path(ca_file)));
        let config = SmtpConfig { tls, ca_file, ..SmtpConfig::for_plaintext(address) };
        let (client, sender) =
            (SmtpClient::new(&config, "s.example").unwrap(), parse_address("a@s.example"));
        assert_eq!(client.send(&sender, &sender, &build_challenge(0)).await, expected);
    }
}

/// `openssl x509 -req` writes version 1 before OpenSSL 3.2.
#[tokio::test]
async fn version_1_certificate_is_trusted_only_as_itself_with_its_key_and_until_it_expires() {
    let workspace = Workspace::create();
    workspace.run("openssl genpkey -algorithm ed25519 -out small-key.pem", &[]);
    workspace.run("openssl genrsa -out other-key.pem 2048", &[]);
    for (name, key_file, day_count) in
        [("expired", "key.pem", 0), ("valid", "key.pem", 2), ("small", "small-key.pem", 2)]
    {
        workspace.run("openssl req -new -subj /CN=mail -out request.pem -key", &[key_file]);
        let command =
            format!("openssl x509 -req -in request.pem -days {day_count} -out {name}.pem -signkey");
        workspace.run(&command, &[key_file]);
    }
    tokio::time::sleep(Duration::from_millis(1100)).await;
    for (certificate_file, key_file, ca_file, expected) in [
        ("valid.pem", "key.pem", "valid.pem", Ok(())),
        ("small.pem", "small-key.pem", "small.pem", Ok(())),
        ("valid.pem", "key.pem", "small.pem", Err(SendError::Tls)),
        ("valid.pem", "other-key.pem", "valid.pem", Err(SendError::Tls)),
        ("expired.pem", "key.pem", "expired.pem", Err(SendError::Tls)),
    ] {
        let certificate = CertificateDer::from_pem_file(workspace.get_path(certificate_file));
        let key = PrivateKeyDer::from_pem_file(workspace.get_path(key_file)).unwrap();
        let key = CertifiedKey::new(vec![certificate.unwrap()], any_supported_type(&key).unwrap());
        for version in ALL_VERSIONS {
            let server_config = ServerConfig::builder_with_provider(default_provider().into())
                .with_protocol_versions(&[version])
                .unwrap()
                .with_no_client_auth()
                .with_cert_resolver(Arc::new(SingleCertAndKey::from(key.clone())));
            let tls = Some(Arc::new(server_config).into());
            let (address, _) = start_recorder(ServerOptions { tls, ..Default::default() }, 0).await;
            let mut config = SmtpConfig::for_plaintext(address);
            (config.tls, config.ca_file) = (TlsMode::Starttls, Some(workspace.get_path(ca_file)));
            let (client, sender) =
                (SmtpClient::new(&config, "s.example"), parse_address("a@s.example"));
            let result = client.unwrap().send(&sender, &sender, &build_challenge(0)).await;
            assert_eq!(result, expected, "{certificate_file}, {key_file}, {ca_file}, {version:?}");
        }
    }
}
