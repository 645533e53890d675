//! Verification of one-email proofs (RFC 6376, RFC 8301, RFC 8463).
//!
//! Whoever presents a message can add, change or remove its unsigned headers. Such a header can
//! therefore cause a refusal here, but no acceptance rests on its absence alone.

mod content;

use std::{net::SocketAddr, time::Duration};

use mail_auth::{
    AuthenticatedMessage, DkimResult, DnsError, Error, MessageAuthenticator,
    common::{crypto::Algorithm, verify::VerifySignature},
    dkim::{Canonicalization, DkimError, Signature},
    hickory_resolver::config::{ConnectionConfig, NameServerConfig, ResolverConfig, ResolverOpts},
};
use qcf_protocol::address::{Address, canonicalize_domain};
use serde::{Deserialize, Serialize};

use crate::proof::{MAX_INTAKE_BYTES, MAX_PROOF_BYTES, ProofError, remove_white_space};

/// Signatures of the sender's domain that are tried. Providers add one for each algorithm.
const MAX_SIGNATURES: usize = 4;
const DNS_TIMEOUT: Duration = Duration::from_secs(5);
const REQUIRED_HEADERS: [&str; 3] = ["from", "to", "subject"];
/// Headers that are kept although unsigned: the body cannot be decoded without them, and some
/// large providers do not sign them.
const MIME_HEADERS: [&str; 2] = ["content-type", "content-transfer-encoding"];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ResolverSettings {
    /// Recursive DNS servers. If empty, the system's are used.
    pub name_servers: Vec<SocketAddr>,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot create the DNS resolver: {0}")]
pub struct ResolverError(String);

/// A message that `address` really wrote, and that names `digest`. The caller checks that the
/// digest binds this address, the presenting device and a recent time.
#[non_exhaustive]
pub struct VerifiedProof {
    pub address: Address,
    pub digest: [u8; 32],
    /// The message without its unsigned headers. It has at most [`MAX_PROOF_BYTES`], and verifies
    /// like the original.
    pub message: Vec<u8>,
}

/// Verifies proofs with its own DNS lookups, which it caches in memory for their time to live.
pub struct Verifier(MessageAuthenticator);

impl Verifier {
    pub fn new(settings: &ResolverSettings) -> Result<Self, ResolverError> {
        let authenticator = if settings.name_servers.is_empty() {
            MessageAuthenticator::new_system_conf()
        } else {
            let servers = settings.name_servers.iter().map(describe_name_server).collect();
            let config = ResolverConfig::from_parts(None, Vec::new(), servers);
            MessageAuthenticator::new(config, ResolverOpts::default())
        };
        authenticator.map(Self).map_err(|error| ResolverError(error.to_string()))
    }

    /// Verifies that `raw_message` is a proof from an address in one of the canonical `domains` to
    /// some of the `intakes`. No other domain's DNS is queried.
    pub async fn verify(
        &self,
        raw_message: &[u8],
        domains: &[impl AsRef<str>],
        intakes: &[impl AsRef<str>],
    ) -> Result<VerifiedProof, ProofError> {
        if raw_message.len() > MAX_INTAKE_BYTES {
            return Err(ProofError::TooLarge);
        }
        let (address, text) = content::check_message(raw_message, intakes)?;
        if !domains.iter().any(|domain| domain.as_ref() == address.get_domain()) {
            return Err(ProofError::UnlistedDomain);
        }
        let message = self.verify_any_signature(raw_message, address.get_domain()).await?;
        if message.len() > MAX_PROOF_BYTES {
            return Err(ProofError::TooLarge);
        }
        Ok(VerifiedProof { address, digest: text.digest, message })
    }

    /// Returns the signed part of the message if a signature of `domain` is acceptable.
    async fn verify_any_signature(&self, raw: &[u8], domain: &str) -> Result<Vec<u8>, ProofError> {
        let mut message = parse_signed_message(raw).ok_or(ProofError::MalformedMessage)?;
        let signatures = std::mem::take(&mut message.dkim_headers);
        let mut refusal = match (signatures.is_empty(), message.has_dkim_errors) {
            (true, false) => ProofError::MissingSignature,
            (true, true) => ProofError::InvalidSignature,
            (false, _) => ProofError::UnalignedSigner,
        };
        message.errors.clear();
        let aligned = signatures
            .into_iter()
            .filter(|header| canonicalize_domain(&header.header.d).is_ok_and(|d| d == domain));
        for mut header in aligned.take(MAX_SIGNATURES) {
            // Failure reports and third-party signatures would query further DNS names.
            (header.header.r, header.header.atps) = (false, None);
            message.dkim_headers = vec![header];
            match self.verify_signature(&message).await {
                Ok(()) => return Ok(remove_unsigned_headers(&message)),
                Err(error) if !refusal.is_temporary() => refusal = error,
                Err(_) => {}
            }
        }
        Err(refusal)
    }

    /// Verifies the only signature of `message`.
    async fn verify_signature(&self, message: &AuthenticatedMessage<'_>) -> Result<(), ProofError> {
        let signature = &message.dkim_headers[0].header;
        check_coverage(signature)?;
        let verify = async {
            let outputs = self.0.verify_dkim(message).await;
            match outputs.first().map(|output| output.result()) {
                Some(DkimResult::Pass) => self.check_key_flags(signature).await,
                Some(
                    DkimResult::Neutral(error)
                    | DkimResult::Fail(error)
                    | DkimResult::PermError(error)
                    | DkimResult::TempError(error),
                ) => Err(classify_error(error)),
                Some(DkimResult::None) | None => Err(ProofError::InvalidSignature),
            }
        };
        tokio::time::timeout(DNS_TIMEOUT, verify).await.unwrap_or(Err(ProofError::DnsFailure))
    }

    /// Applies the key record's `t=y`, `h=` and `s=` tags (RFC 6376, 3.6.1), which the library
    /// parses but does not enforce.
    async fn check_key_flags(&self, signature: &Signature) -> Result<(), ProofError> {
        let lookup = self.0.txt_raw_lookup(signature.domain_key()).await;
        let record = lookup.map_err(|error| classify_error(&error))?;
        let record = remove_white_space(&String::from_utf8_lossy(&record));
        for (tag, values) in record.split(';').filter_map(|entry| entry.split_once('=')) {
            let contains = |expected| values.split(':').any(|value| value == expected);
            match tag {
                "t" if contains("y") => return Err(ProofError::WeakSignature),
                "h" if !contains("sha256") => return Err(ProofError::MissingKey),
                "s" if !contains("*") && !contains("email") => return Err(ProofError::MissingKey),
                _ => {}
            }
        }
        Ok(())
    }
}

/// Relaxed canonicalization ignores trailing lines of white space (RFC 6376, 3.4.4), but the
/// library hashes them as empty lines. So relaxed body hashes are taken from a trimmed copy.
fn parse_signed_message(raw: &[u8]) -> Option<AuthenticatedMessage<'_>> {
    let parse = |bytes| AuthenticatedMessage::parse_with_opts(bytes, None, false);
    let (mut message, trimmed) = (parse(raw)?, parse(raw.trim_ascii_end())?);
    for (entry, trimmed_entry) in message.body_hashes.iter_mut().zip(trimmed.body_hashes) {
        if entry.0 == Canonicalization::Relaxed {
            *entry = trimmed_entry;
        }
    }
    Some(message)
}

fn check_coverage(signature: &Signature) -> Result<(), ProofError> {
    // The library reads `l=0` as no limit, and then hashes the whole body, which is safe.
    if signature.l != 0 {
        return Err(ProofError::PartialSignature);
    }
    if signature.a == Algorithm::RsaSha1 {
        return Err(ProofError::WeakSignature);
    }
    if !REQUIRED_HEADERS.iter().all(|name| contains_name(&signature.h, name.as_bytes())) {
        return Err(ProofError::UnsignedHeader);
    }
    Ok(())
}

fn remove_unsigned_headers(message: &AuthenticatedMessage) -> Vec<u8> {
    let signature = &message.dkim_headers[0];
    let mut output = Vec::new();
    for &(name, value) in &message.headers {
        let is_signature = std::ptr::eq(value, signature.value);
        let is_signed = contains_name(&signature.header.h, name);
        if is_signature || is_signed || contains_name(&MIME_HEADERS, name) {
            output.extend([name, b":", value].concat());
        }
    }
    output.extend_from_slice(b"\r\n");
    output.extend_from_slice(message.raw_body());
    output
}

fn contains_name(names: &[impl AsRef<str>], name: &[u8]) -> bool {
    names.iter().any(|listed| listed.as_ref().as_bytes().eq_ignore_ascii_case(name))
}

fn classify_error(error: &Error) -> ProofError {
    match error {
        Error::Dns(DnsError::Resolver(_)) => ProofError::DnsFailure,
        Error::Dns(_) | Error::Dkim(DkimError::RevokedPublicKey) => ProofError::MissingKey,
        Error::Dkim(DkimError::SignatureExpired) => ProofError::ExpiredSignature,
        _ => ProofError::InvalidSignature,
    }
}

fn describe_name_server(address: &SocketAddr) -> NameServerConfig {
    let mut connections = vec![ConnectionConfig::udp(), ConnectionConfig::tcp()];
    connections.iter_mut().for_each(|connection| connection.port = address.port());
    NameServerConfig::new(address.ip(), true, connections)
}
