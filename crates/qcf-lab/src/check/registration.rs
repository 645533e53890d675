//! P4 and P8: a registration yields the right keys, and leaves a notice that its owner can read.

use anyhow::{Context, Result, ensure};
use qcf_crypto::{
    ibe::IdentityKey,
    threshold::{PublicPolynomial, ShareVerifier},
};
use qcf_protocol::{RecordKind, registration::verify_notice};

use super::{
    availability::is_service_expected,
    evidence::{Evidence, parse_address},
    verdict::Findings,
};
use crate::history::{Call, CredentialEvidence};

pub fn check_keys(evidence: &Evidence) -> Findings {
    let mut findings = Findings::default();
    findings.check_lines(&evidence.registrations, |entry| {
        let Some(credential) = &entry.credential else {
            let cause = entry.call.error.as_deref().unwrap_or("no cause is recorded");
            ensure!(
                !is_service_expected(evidence, &entry.call),
                "the registration failed although at most f servers were faulty: {cause}"
            );
            return Ok(());
        };
        let (count, quorum) =
            (credential.valid_shares, evidence.network.get_config().roster.get_quorum());
        ensure!(count >= quorum, "it finished on {count} shares, and a quorum is {quorum}");
        for &server in &credential.rejected_servers {
            ensure!(!evidence.is_honest(server.into()), "it rejected honest server {server}");
        }
        verify_keys(evidence, &entry.call, credential)
    });
    findings
}

pub fn check_notices(evidence: &Evidence) -> Findings {
    let mut findings = Findings::default();
    let registered = evidence.registrations.iter().filter(|line| line.entry.credential.is_some());
    findings.check_lines(registered, |entry| {
        let mut credentials = entry.credential.iter();
        credentials.try_for_each(|credential| check_notice(evidence, &entry.call, credential))
    });
    findings
}

/// A key is a share under the constant polynomial of the master key, so one batch verifies them
/// all.
fn verify_keys(evidence: &Evidence, call: &Call, credential: &CredentialEvidence) -> Result<()> {
    let (network, address, keys) = (&evidence.network, parse_address(call)?, &credential.keys.0);
    ensure!(!keys.is_empty(), "the credential has no key");
    let identities: Vec<_> =
        keys.iter().map(|(period, _)| network.encode_identity(*period, &address)).collect();
    let master_key = PublicPolynomial::decode(&network.get_config().roster.polynomial[..1])?;
    let verifier = ShareVerifier::new(master_key, &identities, &mut rand::rng());
    let bytes: Vec<_> = keys.iter().flat_map(|(_, key)| *key).collect();
    let share = verifier.decode_share(0, &bytes).context("a key is not a valid point")?;
    let (_, invalid) = verifier.verify_shares(vec![share], &mut rand::rng());
    ensure!(invalid.is_empty(), "a key is not the address's key under the master public key");
    Ok(())
}

fn check_notice(evidence: &Evidence, call: &Call, credential: &CredentialEvidence) -> Result<()> {
    let (network, address, keys) = (&evidence.network, parse_address(call)?, &credential.keys.0);
    let (record, log) = (&credential.notice.0, credential.notice_receipt.log);
    evidence.verify_receipt(call, &credential.notice_receipt, record)?;
    let key = keys.iter().find(|(period, _)| *period == log.period);
    let (_, key) = key.context("the notice is in a period for which no key was issued")?;
    let key = IdentityKey::from_bytes(key)?.prepare(&network.encode_identity(log.period, &address));
    let (plaintext, _) = record.decrypt(&key, log).context("the notice does not decrypt")?;
    ensure!(plaintext.get_kind() == RecordKind::Notice, "the record is not a notice");
    let ownership = verify_notice(network, &address, plaintext.get_body())
        .context("the notice's certificate is invalid")?;
    for (period, _) in keys {
        ensure!(ownership.get_periods().contains(period), "the notice omits period {period}");
    }
    Ok(())
}
