//! The client side of TLS, for SMTP relays and IMAP servers.

use std::{fmt, io, path::Path, sync::Arc};

use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{
    TlsConnector,
    rustls::{
        CertificateError::{self, NotValidForNameContext},
        ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
        client::{
            WebPkiServerVerifier,
            danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
            verify_server_name,
        },
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, ServerName, UnixTime, pem::PemObject},
        server::ParsedCertificate,
    },
};

const SEQUENCE_TAG: u8 = 0x30;
const VERSION_3_FIELD: &[u8] = &[0xa0, 3, 2, 1, 2];

/// A TCP stream, with or without TLS.
pub(crate) trait Stream: AsyncRead + AsyncWrite + Unpin + Send + fmt::Debug {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send + fmt::Debug> Stream for T {}

/// Starts TLS sessions with one host, and verifies its certificate.
pub(crate) struct TlsClient {
    connector: TlsConnector,
    server_name: ServerName<'static>,
}

impl TlsClient {
    /// Trusts the PEM certificates in `ca_file`, or else the system's.
    pub fn new(host: &str, ca_file: Option<&Path>) -> io::Result<Self> {
        let provider = Arc::new(aws_lc_rs::default_provider());
        let trusted_certificates = load_certificates(ca_file)?;
        let roots = create_root_store(&trusted_certificates, ca_file.is_none());
        let inner = WebPkiServerVerifier::builder_with_provider(Arc::new(roots), provider.clone())
            .build()
            .map_err(|_| io::Error::other("no trusted certificate was found"))?;
        let config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Verifier { inner, trusted_certificates }))
            .with_no_client_auth();
        let server_name = ServerName::try_from(host.to_owned())
            .map_err(|_| io::Error::other(format!("{host:?} is not a host name or IP address")))?;
        Ok(Self { connector: Arc::new(config).into(), server_name })
    }

    pub async fn start_tls(&self, stream: Box<dyn Stream>) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(self.connector.connect(self.server_name.clone(), stream).await?))
    }
}

/// Also accepts a server that presents a trusted CA certificate as its own, as Proton Bridge and
/// the certificates of `openssl req -x509` do. Its validity period still applies, as do its
/// subject alternative names, if it has any.
#[derive(Debug)]
struct Verifier {
    inner: Arc<WebPkiServerVerifier>,
    trusted_certificates: Vec<CertificateDer<'static>>,
}

impl Verifier {
    /// If `certificate` is trusted and of X.509 version 1, which the library refuses to read, returns it
    /// with the version field of version 3.
    fn convert_trusted_certificate(
        &self,
        certificate: &CertificateDer,
    ) -> Option<CertificateDer<'static>> {
        let (fields, signature) = split_sequence(split_sequence(certificate)?.0)?;
        if fields.first()? == &VERSION_3_FIELD[0]
            || !self.trusted_certificates.contains(certificate)
        {
            return None;
        }
        Some(encode_sequence([&encode_sequence([VERSION_3_FIELD, fields])?, signature])?.into())
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if let Some(converted) = self.convert_trusted_certificate(certificate) {
            // The conversion breaks only the issuer's signature, which is checked after the dates.
            return match self.inner.verify_server_cert(&converted, &[], name, &[], now) {
                Err(Error::InvalidCertificate(CertificateError::BadSignature)) => {
                    Ok(ServerCertVerified::assertion())
                }
                result => result,
            };
        }
        match self.inner.verify_server_cert(certificate, intermediates, name, ocsp_response, now) {
            // The library reports a CA certificate as `Other`. It checks the dates before both errors.
            Err(Error::InvalidCertificate(
                CertificateError::Other(_) | NotValidForNameContext { .. },
            )) if self.trusted_certificates.contains(certificate) => {
                match verify_server_name(&ParsedCertificate::try_from(certificate)?, name) {
                    Err(Error::InvalidCertificate(NotValidForNameContext {
                        presented, ..
                    })) if presented.is_empty() => {}
                    result => result?,
                }
                Ok(ServerCertVerified::assertion())
            }
            result => result,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let converted = self.convert_trusted_certificate(certificate);
        self.inner.verify_tls12_signature(
            message,
            converted.as_ref().unwrap_or(certificate),
            signature,
        )
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let converted = self.convert_trusted_certificate(certificate);
        self.inner.verify_tls13_signature(
            message,
            converted.as_ref().unwrap_or(certificate),
            signature,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.inner.supported_verify_schemes()
    }
}

/// Returns the content of a DER sequence of 128 to 65,535 bytes, and the input after it.
fn split_sequence(input: &[u8]) -> Option<(&[u8], &[u8])> {
    match *input {
        [SEQUENCE_TAG, 0x81, size, ref rest @ ..] => rest.split_at_checked(size.into()),
        [SEQUENCE_TAG, 0x82, high, low, ref rest @ ..] => {
            rest.split_at_checked(u16::from_be_bytes([high, low]).into())
        }
        _ => None,
    }
}

/// `parts` have at least 128 bytes together.
fn encode_sequence(parts: [&[u8]; 2]) -> Option<Vec<u8>> {
    let content = parts.concat();
    let header = match u16::try_from(content.len()).ok()?.to_be_bytes() {
        [0, size] => vec![SEQUENCE_TAG, 0x81, size],
        [high, low] => vec![SEQUENCE_TAG, 0x82, high, low],
    };
    Some([header, content].concat())
}

fn load_certificates(ca_file: Option<&Path>) -> io::Result<Vec<CertificateDer<'static>>> {
    Ok(match ca_file {
        Some(path) => qcf_io::files::read_text_file(path, qcf_io::files::MAX_SETTINGS_FILE_SIZE)
            .and_then(|text| {
                CertificateDer::pem_slice_iter(text.as_bytes())
                    .collect::<Result<_, _>>()
                    .map_err(io::Error::other)
            })
            .map_err(|error| io::Error::other(format!("{}: {error}", path.display())))?,
        None => rustls_native_certs::load_native_certs().certs,
    })
}

/// iOS and some Android versions show an app no certificate files, so Mozilla's roots are built in.
fn create_root_store(
    certificates: &[CertificateDer<'static>],
    are_of_system: bool,
) -> RootCertStore {
    let mut store = RootCertStore::empty();
    store.add_parsable_certificates(certificates.to_vec());
    if are_of_system && certificates.is_empty() {
        store.roots = webpki_roots::TLS_SERVER_ROOTS.to_vec();
    }
    store
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn built_in_roots_are_trusted_only_if_the_system_has_none() {
        let store = create_root_store(&[], true);
        assert!(store.len() > 50, "{}", store.len());
        assert!(store.roots.iter().any(|root| root.name_constraints.is_some()));
        let system_root = rcgen::generate_simple_self_signed(["system.example".into()]).unwrap();
        assert_eq!(create_root_store(&[system_root.cert.into()], true).len(), 1);
        assert!(create_root_store(&[], false).is_empty());
    }
}
