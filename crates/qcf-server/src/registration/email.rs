//! The one-email proof, which every server verifies for itself with its own DNS lookup.

use std::sync::Arc;

use parking_lot::Mutex;
use qcf_crypto::ed25519;
use qcf_mail::{
    attestation::{Attestation, prepend_attestations, split_attestations},
    dkim::{ResolverSettings, VerifiedProof, Verifier},
    dns::LOOKUP_TIMEOUT,
    inbound::Mail,
};
use qcf_protocol::{
    Address, Network, Rejection,
    registration::{Claim, ProofError, Refusal},
};
use tokio::{sync::Semaphore, time::timeout};

use super::Failure;

pub(super) struct EmailVerifier {
    create_verifier: Box<dyn Fn() -> Option<Verifier> + Send + Sync>,
    identity_key: ed25519::SigningKey,
    /// Created on first use: a network that lists no DKIM domain needs no resolver.
    verifier: Mutex<Option<Arc<Verifier>>>,
    /// Verifications wait for DNS, so they have their own limit and cannot hold up other steps.
    slots: Semaphore,
}

impl EmailVerifier {
    pub fn new(
        settings: ResolverSettings,
        identity_key: ed25519::SigningKey,
        max_verification_count: usize,
    ) -> Self {
        let create_verifier = move || {
            let report = |error: &_| tracing::error!(%error, "a one-email proof cannot be verified; set mail.dns");
            Verifier::new(&settings).inspect_err(report).ok()
        };
        Self {
            create_verifier: Box::new(create_verifier),
            identity_key,
            verifier: Mutex::default(),
            slots: Semaphore::new(max_verification_count),
        }
    }

    /// Checks that the address of `claim` sent `message` and named this claim in it.
    pub async fn check_claim(
        &self,
        claim: &Claim,
        message: &[u8],
        network: &Network,
    ) -> Result<(), Failure> {
        let _slot = self.slots.try_acquire().map_err(|_| Rejection::Overloaded)?;
        let (attestations, message) = split_attestations(message);
        // An honest intake passes on only the signature that it has verified. The lookups of several
        // would outlast the client's call, and the client would count this server as silent.
        let result = timeout(LOOKUP_TIMEOUT, self.verify_message(message, network)).await;
        let result = result
            .map_err(|_| ProofError::DnsFailure)
            .inspect_err(|error| self.handle_failure(*error));
        let proof = result.flatten().map_err(Refusal::Email)?;
        if proof.digest != claim.compute_digest(network).0 {
            return Err(Refusal::Email(ProofError::OtherRegistration).into());
        }
        if proof.address != claim.address {
            return Err(Refusal::Email(ProofError::OtherSender).into());
        }
        Ok(proof.check_attestations(&attestations, network).map_err(Refusal::Email)?)
    }

    /// Verifies a mail that this intake server received, and adds its attestation if that is needed.
    pub async fn verify_mail(
        &self,
        mail: &Mail,
        network: &Network,
    ) -> Result<VerifiedProof, ProofError> {
        let mut proof = self.verify_message(&mail.message, network).await?;
        if proof.needs_attestation {
            proof.check_attestability(network)?;
            let (verifier, sender) = (self.get_verifier()?, mail.sender.as_ref());
            let result = verifier.check_delivery(&proof.address, sender, mail.peer_ip).await;
            result.inspect_err(|error| self.handle_failure(*error))?;
            let attestation = Attestation::sign(&self.identity_key, &proof.address, &proof.digest);
            proof.message = prepend_attestations(&[attestation], &proof.message);
        }
        Ok(proof)
    }

    /// Verifies `message` under the latest parameters of `network`.
    async fn verify_message(
        &self,
        message: &[u8],
        network: &Network,
    ) -> Result<VerifiedProof, ProofError> {
        let parameters = &network.get_config().parameters;
        let domains: Vec<_> = parameters.dkim_domains.iter().collect();
        let intakes: Vec<_> = parameters.intake_addresses.iter().map(Address::as_str).collect();
        let result = self.get_verifier()?.verify(message, &domains, &intakes).await;
        result.inspect_err(|error| self.handle_failure(*error))
    }

    fn get_verifier(&self) -> Result<Arc<Verifier>, ProofError> {
        let mut verifier = self.verifier.lock();
        if verifier.is_none() {
            *verifier = (self.create_verifier)().map(Arc::new);
        }
        verifier.clone().ok_or(ProofError::DnsFailure)
    }

    /// After a failed lookup, the next proof gets a new resolver, which reads `resolv.conf` again.
    fn handle_failure(&self, error: ProofError) {
        if error == ProofError::DnsFailure {
            *self.verifier.lock() = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[tokio::test]
    async fn resolver_is_created_again_after_each_failure_and_only_then() {
        let settings = ResolverSettings { name_servers: vec![([127, 0, 0, 1], 53).into()] };
        let identity_key = ed25519::SigningKey::from_bytes(&[1; 32]);
        let mut verifier = EmailVerifier::new(settings.clone(), identity_key, 1);
        let attempt_count = AtomicUsize::new(0);
        verifier.create_verifier = Box::new(move || {
            Verifier::new(&settings).ok().filter(|_| attempt_count.fetch_add(1, Relaxed) > 0)
        });
        assert_eq!(verifier.get_verifier().err(), Some(ProofError::DnsFailure));
        let first = verifier.get_verifier().unwrap();
        verifier.handle_failure(ProofError::InvalidSignature);
        assert!(Arc::ptr_eq(&first, &verifier.get_verifier().unwrap()));
        verifier.handle_failure(ProofError::DnsFailure);
        assert!(!Arc::ptr_eq(&first, &verifier.get_verifier().unwrap()));
    }
}
