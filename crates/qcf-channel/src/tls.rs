//! TLS towards a gateway: version 1.3, with Ed25519 raw public keys (RFC 7250) in place of X.509 certificates.
//!
//! The dialer pins the listener's key, so there is no authority, host name or validity period, and
//! the dialer's clock plays no part. Session resumption is disabled: a ticket would link two
//! connections of one client.

use std::sync::Arc;

use qcf_crypto::ed25519::{PublicKey, SigningKey};
use qcf_protocol::version::VersionMismatch;
use tokio_rustls::{
    TlsConnector,
    rustls::{
        CertificateError, ClientConfig, DigitallySignedStruct, Error, PeerIncompatible,
        ServerConfig, SignatureScheme,
        client::{
            Resumption,
            danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        },
        crypto::{aws_lc_rs, verify_tls13_signature_with_raw_key},
        pki_types::{
            CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime,
        },
        server::AlwaysResolvesServerRawPublicKeys,
        sign::CertifiedKey,
        version::TLS13,
    },
};
use zeroize::Zeroizing;

use crate::tls_provider::PINNED_PROVIDER as PROVIDER;

/// The ALPN value of every wire protocol version from 3 on. The greeting holds the version.
pub const APPLICATION_PROTOCOL: &[u8] = b"qcf";
/// The ALPN values of versions 1 and 2. They are negotiated only to report the mismatch: the alert
/// of a failed negotiation is not authenticated.
const RETIRED_PROTOCOLS: [&[u8]; 2] = [b"qcf/1", VERSION_2_PROTOCOL];
pub const VERSION_2_PROTOCOL: &[u8] = b"qcf/2";
/// The DER bytes before an Ed25519 key in a SubjectPublicKeyInfo (RFC 8410, section 4).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// The DER bytes before an Ed25519 seed in a PKCS #8 document (RFC 8410, section 7).
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub fn create_listener_config(
    key: &SigningKey,
    accepts_version_2: bool,
) -> Result<Arc<ServerConfig>, Error> {
    let document = Zeroizing::new([PRIVATE_KEY_PREFIX, key.to_bytes().as_slice()].concat());
    let signer = aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(document.as_slice()))?;
    let certified =
        CertifiedKey::new(vec![encode_public_key(&key.get_public_key()).into()], signer);
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(Arc::new(certified))));
    config.alpn_protocols = vec![APPLICATION_PROTOCOL.to_vec()];
    config.alpn_protocols.extend(accepts_version_2.then(|| VERSION_2_PROTOCOL.to_vec()));
    config.send_tls13_tickets = 0;
    config.send_half_rtt_data = true;
    Ok(Arc::new(config))
}

pub fn create_connector(pinned_key: &PublicKey) -> Result<TlsConnector, Error> {
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(PinnedKeyVerifier(encode_public_key(
            pinned_key,
        ))))
        .with_no_client_auth();
    config.alpn_protocols = vec![APPLICATION_PROTOCOL.to_vec()];
    config.alpn_protocols.extend(RETIRED_PROTOCOLS.map(<[u8]>::to_vec));
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    Ok(Arc::new(config).into())
}

pub fn check_application_protocol(negotiated: Option<&[u8]>) -> Result<(), VersionMismatch> {
    match (1..).zip(RETIRED_PROTOCOLS).find(|(_, protocol)| negotiated == Some(protocol)) {
        Some((remote_version, _)) => Err(VersionMismatch { remote_version }),
        None => Ok(()),
    }
}

fn encode_public_key(key: &PublicKey) -> Vec<u8> {
    [PUBLIC_KEY_PREFIX, &key.0].concat()
}

/// Accepts exactly one SubjectPublicKeyInfo.
#[derive(Debug)]
struct PinnedKeyVerifier(Vec<u8>);

impl ServerCertVerifier for PinnedKeyVerifier {
    fn verify_server_cert(
        &self,
        presented_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if presented_key.as_ref() != self.0 {
            return Err(CertificateError::ApplicationVerificationFailure.into());
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _presented_key: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        _presented_key: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = SubjectPublicKeyInfoDer::from(self.0.as_slice());
        verify_tls13_signature_with_raw_key(
            message,
            &key,
            signature,
            &PROVIDER.signature_verification_algorithms,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}
