//! The relay's certificate from an authority, and its renewal.

use std::{
    convert::Infallible,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use anyhow::{Context, anyhow, ensure};
use qcf_channel::{Website, verify_certificate_chain};
use qcf_io::{
    blocking::run_blocking,
    files::{MAX_SETTINGS_FILE_SIZE, read_text_file},
};
use rustls_pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use serde::Serialize;
use x509_cert::{Certificate, der::Decode};
use zeroize::Zeroizing;

/// Changed files count once they are the same in two successive reads, so that a chain which is
/// written one certificate at a time is not taken in part.
const READ_INTERVAL: Duration = Duration::from_secs(1);

/// The texts of `certificate_file` and `certificate_key_file`, or why they cannot be read.
type Texts = Result<[Zeroizing<String>; 2], String>;

pub struct CertificateFiles {
    paths: [PathBuf; 2],
    website: Arc<Website>,
    /// Whether a chain that was in use has verified. Until then, the clients may have an authority that this
    /// process lacks.
    knows_authority: AtomicBool,
    /// The Unix time after which the chain in use has expired.
    expiry_time_s: AtomicU64,
    reload_failure_count: AtomicU64,
    initial_texts: Texts,
}

#[derive(Serialize)]
pub struct CertificateStatus {
    /// Negative once the certificate has expired.
    expires_in_s: i64,
    reload_failures_total: u64,
}

impl CertificateFiles {
    /// Gives `website` the certificate chain and the private key at `paths`.
    pub fn load(paths: [PathBuf; 2], website: Arc<Website>) -> anyhow::Result<Arc<Self>> {
        let initial_texts = read_texts(&paths);
        let [expiry_time_s, reload_failure_count] = Default::default();
        let knows_authority = AtomicBool::new(false);
        let files = Self {
            paths,
            website,
            knows_authority,
            expiry_time_s,
            reload_failure_count,
            initial_texts,
        };
        files.apply_texts(&files.initial_texts)?;
        Ok(Arc::new(files))
    }

    pub fn get_status(&self) -> CertificateStatus {
        let now_s = get_unix_time().as_secs();
        CertificateStatus {
            expires_in_s: self.expiry_time_s.load(Relaxed) as i64 - now_s as i64,
            reload_failures_total: self.reload_failure_count.load(Relaxed),
        }
    }

    /// Applies each change of the files, and keeps the previous certificate while they are invalid. Files
    /// are tried again, since a certificate may not be valid yet.
    pub async fn follow_renewals(&self) -> Infallible {
        let [mut applied, mut handled, mut previous] = [(); 3].map(|()| self.initial_texts.clone());
        loop {
            tokio::time::sleep(READ_INTERVAL).await;
            let paths = self.paths.clone();
            let texts = run_blocking(move || read_texts(&paths)).await;
            if texts == previous && (texts != handled || texts != applied) {
                match self.apply_texts(&texts) {
                    Ok(()) => {
                        applied = texts.clone();
                        tracing::info!("loaded a new certificate");
                    }
                    Err(_) if texts == handled => {}
                    Err(error) => {
                        self.reload_failure_count.fetch_add(1, Relaxed);
                        tracing::warn!("keeping the previous certificate: {error:#}");
                    }
                }
                handled = texts.clone();
            }
            previous = texts;
        }
    }

    fn apply_texts(&self, texts: &Texts) -> anyhow::Result<()> {
        let [chain_text, key_text] = texts.as_ref().map_err(|error| anyhow!("{error}"))?;
        let [chain_path, key_path] = self.paths.each_ref().map(|path| path.display());
        let chain = parse_chain(chain_text).with_context(|| {
            format!("certificate_file {chain_path} is no PEM certificate chain")
        })?;
        let now = get_unix_time();
        let verified = verify_certificate_chain(&chain, now);
        let is_verified = verified.is_ok();
        if self.knows_authority.load(Relaxed) {
            verified.with_context(|| format!("clients would refuse the chain in {chain_path}"))?;
        }
        // The parser's error may quote the key.
        let private_key = (PrivateKeyDer::from_pem_slice(key_text.as_bytes()).ok())
            .with_context(|| format!("certificate_key_file {key_path} holds no PEM private key"))?;
        self.website.set_certificate(chain.clone(), private_key).with_context(|| {
            format!("the key in {key_path} does not suit the first certificate in {chain_path}")
        })?;
        self.expiry_time_s.store(find_expiry_time(&chain, now).as_secs(), Relaxed);
        self.knows_authority.store(is_verified, Relaxed);
        if self.get_status().expires_in_s < 0 {
            tracing::warn!("the certificate has expired, so clients refuse the relay's URL");
        }
        Ok(())
    }
}

fn read_texts(paths: &[PathBuf; 2]) -> Texts {
    let read_text = |path: &Path| {
        read_text_file(path, MAX_SETTINGS_FILE_SIZE)
            .map_err(|error| format!("cannot read {}: {error}", path.display()))
    };
    Ok([read_text(&paths[0])?, read_text(&paths[1])?])
}

fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn parse_chain(text: &str) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    const BEGIN_LINE: &str = "-----BEGIN CERTIFICATE-----";
    let chain: Vec<_> =
        CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>()?;
    Certificate::from_der(chain.first().context("it holds no certificate")?)?;
    // The parser takes whatever it does not recognize for a comment.
    ensure!(
        text.matches(BEGIN_LINE).count() == chain.len(),
        "a BEGIN CERTIFICATE marker is not on a line of its own"
    );
    let last_line = text.trim_end().lines().next_back().unwrap_or_default();
    ensure!(!BEGIN_LINE.starts_with(last_line), "it ends inside a BEGIN CERTIFICATE marker");
    Ok(chain)
}

/// Returns the first expiry among the certificates of `chain` after which it does not verify. Clients ignore
/// a certificate that they do not need, such as an expired cross-signature.
fn find_expiry_time(chain: &[CertificateDer<'_>], now: Duration) -> Duration {
    let certificates = chain.iter().filter_map(|it| Certificate::from_der(it).ok());
    let times = certificates.map(|it| it.tbs_certificate().validity().not_after.to_unix_duration());
    let is_refused_after = |time: &Duration| {
        verify_certificate_chain(chain, now.max(*time + Duration::from_secs(1))).is_err()
    };
    times.filter(is_refused_after).min().unwrap_or_default()
}
