//! The client side of TLS, for SMTP relays and IMAP servers.

use std::{fmt, io, path::Path, sync::Arc};

use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{
    TlsConnector,
    rustls::{
        ClientConfig, RootCertStore,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, ServerName, pem::PemObject},
    },
};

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
        let config = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .with_root_certificates(load_roots(ca_file)?)
            .with_no_client_auth();
        let server_name = ServerName::try_from(host.to_owned())
            .map_err(|_| io::Error::other(format!("{host:?} is not a host name or IP address")))?;
        Ok(Self { connector: Arc::new(config).into(), server_name })
    }

    pub async fn start_tls(&self, stream: Box<dyn Stream>) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(self.connector.connect(self.server_name.clone(), stream).await?))
    }
}

fn load_roots(ca_file: Option<&Path>) -> io::Result<RootCertStore> {
    let certificates = match ca_file {
        Some(path) => qcf_files::read_text_file(path, qcf_files::MAX_SETTINGS_FILE_SIZE)
            .and_then(|text| {
                CertificateDer::pem_slice_iter(text.as_bytes())
                    .collect::<Result<_, _>>()
                    .map_err(io::Error::other)
            })
            .map_err(|error| io::Error::other(format!("{}: {error}", path.display())))?,
        None => rustls_native_certs::load_native_certs().certs,
    };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    if roots.is_empty() {
        return Err(io::Error::other("no trusted certificate was found"));
    }
    Ok(roots)
}
