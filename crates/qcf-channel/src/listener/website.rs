//! What a relay's listener shows as a web server: its certificate, and its page for visitors.

use std::{sync::Arc, time::SystemTime};

use bytes::Bytes;
use http::{Method, StatusCode, request::Parts};
use parking_lot::Mutex;
use qcf_crypto::{Digest, ed25519::SigningKey};
use tokio_rustls::rustls::{
    Error, ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer},
    server::NoServerSessionStorage,
};

use crate::{
    ChannelError, HttpResponse,
    https::{APPLICATION_PROTOCOLS, RelayProof, SESSION_HEADER, SessionId, hash_certificate},
    tls_provider::SERVER_PROVIDER,
};

const DEFAULT_PAGE: &str = "<!DOCTYPE html>\n<html>\n<head><title>Welcome</title></head>\n\
    <body>\n<h1>Welcome</h1>\n<p>There is nothing here yet.</p>\n</body>\n</html>\n";
const METHOD_ERROR_PAGE: &str = "<!DOCTYPE html>\n<html>\n<head><title>405 Method Not Allowed</title>\
    </head>\n<body>\n<h1>Method Not Allowed</h1>\n</body>\n</html>\n";

pub struct Website {
    pub(super) key: SigningKey,
    page: Bytes,
    certificate: Mutex<Arc<SiteCertificate>>,
}

/// A connection keeps the one with which it started.
pub(super) struct SiteCertificate {
    pub tls_config: Arc<ServerConfig>,
    pub early_proof: RelayProof,
}

impl Website {
    /// Starts with a new self-signed certificate, which suits clients that list the relay by address.
    pub fn new(key: SigningKey, page: Option<Bytes>) -> Result<Arc<Self>, Error> {
        let rcgen::CertifiedKey { cert, signing_key } =
            create_self_signed_certificate().map_err(|error| Error::General(error.to_string()))?;
        let certificate = SiteCertificate::new(&key, vec![cert.into()], signing_key.into())?;
        let page = page.unwrap_or(DEFAULT_PAGE.into());
        Ok(Arc::new(Self { key, page, certificate: certificate.into() }))
    }

    /// Gives later connections `chain`, unless `private_key` is not that of its first certificate.
    pub fn set_certificate(
        &self,
        chain: Vec<CertificateDer<'static>>,
        private_key: PrivateKeyDer<'static>,
    ) -> Result<(), Error> {
        *self.certificate.lock() = SiteCertificate::new(&self.key, chain, private_key)?;
        Ok(())
    }

    pub(super) fn get_certificate(&self) -> Arc<SiteCertificate> {
        self.certificate.lock().clone()
    }

    /// Every path has the page, since only a web server in front knows the relay's.
    pub(super) fn answer_visitor(&self, method: &Method) -> HttpResponse {
        match *method {
            Method::GET | Method::HEAD => HttpResponse::from_body(self.page.clone()),
            _ => HttpResponse {
                status: StatusCode::METHOD_NOT_ALLOWED,
                body: METHOD_ERROR_PAGE.into(),
            },
        }
    }

    pub(super) fn sign_greeting(
        &self,
        certificate: Digest,
        session: &SessionId,
        content: &[u8],
    ) -> Result<Vec<u8>, ChannelError> {
        let time_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        RelayProof::sign(&self.key, certificate, session, time_s).encode_greeting(content)
    }
}

impl SiteCertificate {
    fn new(
        key: &SigningKey,
        chain: Vec<CertificateDer<'static>>,
        private_key: PrivateKeyDer<'static>,
    ) -> Result<Arc<Self>, Error> {
        let digest = hash_certificate(chain.first().ok_or(Error::NoCertificatesPresented)?);
        let mut config = ServerConfig::builder_with_provider(SERVER_PROVIDER.clone())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, private_key)?;
        config.alpn_protocols = APPLICATION_PROTOCOLS.map(<[u8]>::to_vec).into();
        config.ignore_client_order = true;
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        config.send_half_rtt_data = true;
        let early_proof = RelayProof::sign(key, digest, &RelayProof::NO_SESSION, 0);
        Ok(Arc::new(Self { tls_config: Arc::new(config), early_proof }))
    }
}

/// Every handshake signs with its key, and P-384, the default of `rcgen`, takes four times as long.
fn create_self_signed_certificate() -> Result<rcgen::CertifiedKey<rcgen::KeyPair>, rcgen::Error> {
    let signing_key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    let cert =
        rcgen::CertificateParams::new(["localhost".to_owned()])?.self_signed(&signing_key)?;
    Ok(rcgen::CertifiedKey { cert, signing_key })
}

/// Returns `None` for a visitor's request.
pub(super) fn read_session(head: &Parts) -> Option<SessionId> {
    let mut session = SessionId::default();
    hex::decode_to_slice(head.headers.get(SESSION_HEADER)?, &mut session).ok()?;
    (head.method == Method::POST && session != RelayProof::NO_SESSION).then_some(session)
}
