//! Verification of one-email proofs (RFC 6376, RFC 8301, RFC 8463).
//!
//! Whoever presents a message can add, change or remove its unsigned headers. Such a header can
//! therefore cause a refusal here, but no acceptance rests on its absence alone. If `To` is unsigned,
//! or a MIME header that decides how the body reads, the intake servers attest that the message
//! reached them unchanged.

mod body;
mod content;
mod decodings;
mod delivery;
mod encoded_words;
mod entity;
mod headers;
mod literal_body;
mod literal_html;
mod mailbox_list;
mod signed_data;
mod wording;

use std::{
    borrow::Borrow,
    cmp::Reverse,
    hash::Hash,
    time::{Instant, SystemTime},
};

use mail_auth::{
    AuthenticatedMessage, DkimResult, Error, MessageAuthenticator, Parameters, ResolverCache, Txt,
    common::{
        crypto::Algorithm,
        parse::TxtRecordParser,
        verify::{DomainKey, VerifySignature},
    },
    dkim::{Canonicalization, DkimError, Signature},
};
use mail_parser::parsers::MessageStream;
use qcf_protocol::address::{Address, canonicalize_domain};

use self::{headers::Headers, literal_body::get_required_coverage};
pub use crate::dns::{ResolverError, ResolverSettings};
use crate::{
    dns::Resolver,
    proof::{MAX_INTAKE_BYTES, MAX_PROOF_BYTES, ProofError, remove_white_space},
};

/// Signatures of the sender's domain that are tried. Providers add one for each algorithm.
const MAX_SIGNATURES: usize = 4;
/// Keys of one selector that are tried. RFC 6376 allows one, but a key rotation can leave two.
const MAX_KEYS: usize = 4;
/// The names in `h=`. A signer that lists each of 30 headers twice has 60.
const MAX_SIGNED_NAME_COUNT: usize = 128;
/// A claim lasts for a day. The rest allows for wrong clocks.
const MAX_SIGNATURE_AGE_S: u64 = 7 * 24 * 3600;
/// Microsoft 365 does not sign `To`.
const REQUIRED_HEADERS: [&str; 2] = ["from", "subject"];
/// Headers that are kept although unsigned: verification needs them, and some large providers do
/// not sign them.
const RETAINED_HEADERS: [&str; 5] =
    ["to", "cc", "message-id", "content-type", "content-transfer-encoding"];

/// A message that `address` really wrote, and that names `digest`. The caller checks that the
/// digest binds this address, the presenting device and a recent time.
#[non_exhaustive]
pub struct VerifiedProof {
    pub address: Address,
    pub digest: [u8; 32],
    /// The message without its unsigned headers. It has at most [`MAX_PROOF_BYTES`], and verifies
    /// like the original.
    pub message: Vec<u8>,
    /// The `Date` header in Unix seconds, if it is signed.
    pub date_s: Option<i64>,
    /// Whether the signature omits `To`, or a MIME header that could hide words. Then the message may
    /// be an automatic response whose holder has rewritten that header, and counts only with
    /// [`Self::check_attestations`].
    pub needs_attestation: bool,
}

/// The last header that a signature covers, together with all before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Coverage {
    Subject,
    To,
    ContentType,
    TransferEncoding,
}

/// Verifies proofs with its own DNS lookups, which it caches in memory for their time to live.
pub struct Verifier(Resolver);

impl Verifier {
    pub fn new(settings: &ResolverSettings) -> Result<Self, ResolverError> {
        Resolver::new(settings).map(Self)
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
        let domain = address.get_domain();
        let (message, signed_names) = self.verify_any_signature(raw_message, domain).await?;
        let coverage = get_coverage(&signed_names);
        if message.len() > MAX_PROOF_BYTES {
            return Err(ProofError::TooLarge);
        }
        Ok(VerifiedProof {
            digest: text.digest,
            date_s: parse_date_s(&message),
            needs_attestation: coverage < Coverage::TransferEncoding
                && coverage < get_required_coverage(&message, &signed_names, &text, domain),
            address,
            message,
        })
    }

    /// Returns the signed part of the message if a signature of `domain` is acceptable, and
    /// the header names that it covers.
    async fn verify_any_signature(
        &self,
        raw: &[u8],
        domain: &str,
    ) -> Result<(Vec<u8>, Vec<String>), ProofError> {
        let mut message = parse_signed_message(raw).ok_or(ProofError::MalformedMessage)?;
        let mut signatures = std::mem::take(&mut message.dkim_headers);
        signatures.sort_by_key(|header| Reverse(get_coverage(&header.header.h)));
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
            let (signed_names, signing_time_s) = (header.header.h.clone(), header.header.t);
            message.dkim_headers = vec![header];
            let result = self.verify_signature(&message).await.and_then(|()| {
                let signed_message = remove_unsigned_headers(&message);
                check_age(signing_time_s, &signed_message).map(|()| signed_message)
            });
            match result {
                Ok(signed_message) => return Ok((signed_message, signed_names)),
                Err(error) if !refusal.is_temporary() => refusal = error,
                Err(_) => {}
            }
        }
        Err(refusal)
    }

    /// Verifies the only signature of `message`.
    async fn verify_signature(&self, message: &AuthenticatedMessage<'_>) -> Result<(), ProofError> {
        let signature = &message.dkim_headers[0].header;
        check_tags(message.dkim_headers[0].value, signature)?;
        check_coverage(signature)?;
        check_self_reference(message, signature)?;
        let records = self.0.look_up_text(&signature.domain_key()).await;
        let records = records.map_err(|_| ProofError::DnsFailure)?;
        let keys: Vec<_> = records
            .iter()
            .filter_map(|record| Some((record, DomainKey::parse(record.as_bytes()).ok()?)))
            .take(MAX_KEYS)
            .collect();
        let authenticator = MessageAuthenticator(self.0.0[0].clone());
        let mut result = Err(ProofError::MissingKey);
        for (record, key) in keys {
            let cache = SingleKeyCache(key.into());
            let outputs =
                authenticator.verify_dkim(Parameters::new(message).with_txt_cache(&cache)).await;
            result = match outputs.first().map(|output| output.result()) {
                Some(DkimResult::Pass) => return check_key_flags(record),
                Some(DkimResult::Neutral(Error::Dkim(DkimError::SignatureExpired))) => {
                    Err(ProofError::ExpiredSignature)
                }
                _ => Err(ProofError::InvalidSignature),
            };
        }
        result
    }
}

/// Makes the library verify with one key, in place of its own lookup.
struct SingleKeyCache(Txt);

impl ResolverCache<Box<str>, Txt> for SingleKeyCache {
    fn get<Q: Hash + Eq + ?Sized>(&self, _: &Q) -> Option<Txt>
    where
        Box<str>: Borrow<Q>,
    {
        Some(self.0.clone())
    }

    fn remove<Q: Hash + Eq + ?Sized>(&self, _: &Q) -> Option<Txt>
    where
        Box<str>: Borrow<Q>,
    {
        None
    }

    fn insert(&self, _: Box<str>, _: Txt, _: Instant) {}
}

/// Applies the key record's `t=y`, `h=` and `s=` tags (RFC 6376, 3.6.1), which the library
/// parses but does not enforce.
fn check_key_flags(record: &str) -> Result<(), ProofError> {
    for (tag, values) in iterate_tags(&remove_white_space(record)) {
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

/// The library reads an `l=` or `x=` that is zero or malformed as absent.
fn check_tags(header_value: &[u8], signature: &Signature) -> Result<(), ProofError> {
    let text = remove_white_space(&String::from_utf8_lossy(header_value)).to_ascii_lowercase();
    iterate_tags(&text).try_for_each(|(tag, _)| match tag {
        "l" => Err(ProofError::PartialSignature),
        "x" if signature.x == 0 => Err(ProofError::ExpiredSignature),
        _ => Ok(()),
    })
}

/// A digest can name any future time, so only the time of the signature ends a proof that someone has kept.
/// That is `signing_time_s`, the `t=` tag, or else the `Date` of `signed_message` if the tag is zero.
fn check_age(signing_time_s: u64, signed_message: &[u8]) -> Result<(), ProofError> {
    let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let time_s = match signing_time_s {
        0 => parse_date_s(signed_message).map(|it| u64::try_from(it).unwrap_or_default()),
        time_s => Some(time_s),
    };
    let is_recent = time_s.is_none_or(|it| it.abs_diff(now_s) <= MAX_SIGNATURE_AGE_S);
    is_recent.then_some(()).ok_or(ProofError::ExpiredSignature)
}

/// Splits a tag list (RFC 6376, 3.2) that has no white space.
fn iterate_tags(text: &str) -> impl Iterator<Item = (&str, &str)> {
    text.split(';').filter_map(|entry| entry.split_once('='))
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

fn parse_date_s(message: &[u8]) -> Option<i64> {
    let value = Headers::parse(message).ok()?.get_value("date")?;
    Some(MessageStream::new(value).parse_date().as_datetime()?.to_timestamp())
}

fn get_coverage(signed_names: &[String]) -> Coverage {
    let names = ["to", "content-type", "content-transfer-encoding"];
    match names.map(|name| contains_name(signed_names, name.as_bytes())) {
        [false, ..] => Coverage::Subject,
        [true, false, _] => Coverage::To,
        [true, true, false] => Coverage::ContentType,
        [true, true, true] => Coverage::TransferEncoding,
    }
}

fn check_coverage(signature: &Signature) -> Result<(), ProofError> {
    if signature.l != 0 {
        return Err(ProofError::PartialSignature);
    }
    if signature.h.len() > MAX_SIGNED_NAME_COUNT {
        return Err(ProofError::MalformedMessage);
    }
    if signature.a == Algorithm::RsaSha1 {
        return Err(ProofError::WeakSignature);
    }
    if !REQUIRED_HEADERS.iter().all(|name| contains_name(&signature.h, name.as_bytes())) {
        return Err(ProofError::UnsignedHeader);
    }
    Ok(())
}

/// A presenter could set an unsigned Message-ID to the signed In-Reply-To of a reply.
fn check_self_reference(
    message: &AuthenticatedMessage,
    signature: &Signature,
) -> Result<(), ProofError> {
    let has_signed_parent = message.headers.iter().any(|(name, value)| {
        name.eq_ignore_ascii_case(b"in-reply-to")
            && !value.trim_ascii().is_empty()
            && contains_name(&signature.h, name)
    });
    if has_signed_parent && !contains_name(&signature.h, b"message-id") {
        return Err(ProofError::NotOriginal);
    }
    Ok(())
}

fn remove_unsigned_headers(message: &AuthenticatedMessage) -> Vec<u8> {
    let signature = &message.dkim_headers[0];
    let mut output = Vec::new();
    for &(name, value) in &message.headers {
        let is_signature = std::ptr::eq(value, signature.value);
        let is_signed = contains_name(&signature.header.h, name);
        if is_signature || is_signed || contains_name(&RETAINED_HEADERS, name) {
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
