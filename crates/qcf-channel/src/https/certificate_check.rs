//! Which certificates a client accepts from a relay.
//!
//! The roots are Mozilla's, and never the operating system's: an employer that intercepts TLS installs
//! its authority there, and would then be every relay at once.

use std::{
    path::{Path, PathBuf},
    sync::{Arc, LazyLock, OnceLock},
    time::Duration,
};

use parking_lot::RwLock;
use tokio_rustls::rustls::{
    CertificateError, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
    client::{
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_cert_signed_by_trust_anchor, verify_server_name,
    },
    crypto::{verify_tls12_signature, verify_tls13_signature},
    pki_types::{CertificateDer, ServerName, UnixTime, pem::PemObject},
    server::ParsedCertificate,
};

use crate::{ChannelError, tls_provider::CLIENT_PROVIDER};

/// Names a PEM file of further authorities, such as that of a test site.
pub const CA_FILE_VARIABLE: &str = "QCF_CA_FILE";
/// Each attempt moves the time into the validity period of one more certificate of the chain.
const MAX_TIME_ATTEMPT_COUNT: usize = 4;

/// Trust anchors and not certificates, which lack the name constraints that Mozilla adds.
static ROOTS: LazyLock<RwLock<RootCertStore>> =
    LazyLock::new(|| RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.to_vec() }.into());

#[derive(Clone, Debug, thiserror::Error)]
#[error("cannot read the certificate authorities in {}: {cause}", path.display())]
pub struct CertificateFileError {
    path: PathBuf,
    cause: String,
}

/// Makes this process accept relay certificates from the authorities in the PEM file at `path` too.
pub fn trust_authorities(path: &Path) -> Result<(), CertificateFileError> {
    let fail =
        |cause: &dyn ToString| CertificateFileError { path: path.into(), cause: cause.to_string() };
    let text = qcf_io::files::read_text_file(path, qcf_io::files::MAX_SETTINGS_FILE_SIZE)
        .map_err(|error| fail(&error))?;
    let certificates: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(text.as_bytes()).collect();
    match ROOTS.write().add_parsable_certificates(certificates.map_err(|error| fail(&error))?) {
        (0, _) => Err(fail(&"the file holds no certificate")),
        _ => Ok(()),
    }
}

/// Adds the authorities of [`CA_FILE_VARIABLE`], once.
pub fn apply_ca_file_variable() -> Result<(), CertificateFileError> {
    static RESULT: OnceLock<Result<(), CertificateFileError>> = OnceLock::new();
    let path = || std::env::var_os(CA_FILE_VARIABLE).filter(|path| !path.is_empty());
    let trust_file = |path: PathBuf| match qcf_io::files::expand_home(path.clone()) {
        Ok(path) => trust_authorities(&path),
        Err(error) => Err(CertificateFileError { path, cause: error.to_string() }),
    };
    RESULT.get_or_init(|| path().map_or(Ok(()), |path| trust_file(path.into()))).clone()
}

/// Fails unless a client with this process's authorities accepts `chain` for its names at Unix time `time`.
pub fn verify_certificate_chain(
    chain: &[CertificateDer<'_>],
    time: Duration,
) -> Result<(), ChannelError> {
    apply_ca_file_variable()?;
    let (leaf, intermediates) = chain.split_first().ok_or(Error::NoCertificatesPresented)?;
    Ok(verify_chain(&leaf.try_into()?, intermediates, UnixTime::since_unix_epoch(time))?)
}

/// The verifier of one connection.
#[derive(Debug)]
pub struct CertificateCheck {
    /// False for a relay that is listed by address. Its key then signs the certificate, in the greeting.
    needs_authority: bool,
    /// A chain that is valid, but not at the device's time.
    undated_chain: OnceLock<Vec<CertificateDer<'static>>>,
}

impl CertificateCheck {
    pub fn new(needs_authority: bool) -> Arc<Self> {
        Arc::new(Self { needs_authority, undated_chain: OnceLock::new() })
    }

    /// Returns whether the device's clock may be wrong, so that [`Self::check_time`] has to decide.
    pub fn needs_relay_time(&self) -> bool {
        self.undated_chain.get().is_some()
    }

    /// `time_s` is what the relay has signed for this connection.
    pub fn check_time(&self, time_s: u64) -> Result<(), Error> {
        let Some([leaf, intermediates @ ..]) = self.undated_chain.get().map(Vec::as_slice) else {
            return Ok(());
        };
        let time = UnixTime::since_unix_epoch(Duration::from_secs(time_s));
        verify_chain(&leaf.try_into()?, intermediates, time)
    }
}

fn verify_chain(
    leaf: &ParsedCertificate<'_>,
    intermediates: &[CertificateDer<'_>],
    time: UnixTime,
) -> Result<(), Error> {
    let algorithms = CLIENT_PROVIDER.signature_verification_algorithms.all;
    verify_server_cert_signed_by_trust_anchor(leaf, &ROOTS.read(), intermediates, time, algorithms)
}

impl ServerCertVerifier for CertificateCheck {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if !self.needs_authority {
            return Ok(ServerCertVerified::assertion());
        }
        let parsed_leaf = leaf.try_into()?;
        let mut result = verify_chain(&parsed_leaf, intermediates, now);
        for _ in 0..MAX_TIME_ATTEMPT_COUNT {
            let Err(Error::InvalidCertificate(
                CertificateError::ExpiredContext { not_after: time, .. }
                | CertificateError::NotValidYetContext { not_before: time, .. },
            )) = result
            else {
                break;
            };
            let chain = [leaf].into_iter().chain(intermediates);
            self.undated_chain.get_or_init(|| chain.map(|it| it.clone().into_owned()).collect());
            result = verify_chain(&parsed_leaf, intermediates, time);
        }
        result?;
        verify_server_name(&parsed_leaf, name).map(|()| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &CLIENT_PROVIDER.signature_verification_algorithms;
        verify_tls12_signature(message, leaf, signature, algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &CLIENT_PROVIDER.signature_verification_algorithms;
        verify_tls13_signature(message, leaf, signature, algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        CLIENT_PROVIDER.signature_verification_algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn root_that_mozilla_limits_to_one_country_has_its_name_constraints() {
        let roots = ROOTS.read();
        let contains = |bytes: &[u8], part: &[u8]| bytes.windows(part.len()).any(|it| it == part);
        let root = roots.roots.iter().find(|root| contains(&root.subject, b"TUBITAK Kamu SM SSL"));
        assert!(contains(root.unwrap().name_constraints.as_ref().unwrap(), b".tr"));
    }
}
