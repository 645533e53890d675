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
    /// One for each [`ProofClass`], created on first use: a network that lists no DKIM domain needs no resolver.
    verifiers: [Mutex<Option<Arc<Verifier>>>; 2],
    /// Verifications wait for DNS, so they have their own limit and cannot hold up other steps.
    slots: Semaphore,
}

/// The thread of a verification. A resolver's tasks run on the thread of its first lookup, so a shared
/// one would make a client's request wait behind the intake's mail.
#[derive(Clone, Copy)]
enum ProofClass {
    Gateway,
    Intake,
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
            verifiers: Default::default(),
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
        let result =
            timeout(LOOKUP_TIMEOUT, self.verify_message(ProofClass::Gateway, message, network))
                .await;
        let result = result
            .map_err(|_| ProofError::DnsFailure)
            .inspect_err(|error| self.handle_failure(ProofClass::Gateway, *error));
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
        let mut proof = self.verify_message(ProofClass::Intake, &mail.message, network).await?;
        if proof.needs_attestation {
            proof.check_attestability(network)?;
            let (verifier, sender) = (self.get_verifier(ProofClass::Intake)?, mail.sender.as_ref());
            let result = verifier.check_delivery(&proof.address, sender, mail.peer_ip).await;
            result.inspect_err(|error| self.handle_failure(ProofClass::Intake, *error))?;
            let attestation = Attestation::sign(&self.identity_key, &proof.address, &proof.digest);
            proof.message = prepend_attestations(&[attestation], &proof.message);
        }
        Ok(proof)
    }

    /// Verifies `message` under the latest parameters of `network`.
    async fn verify_message(
        &self,
        class: ProofClass,
        message: &[u8],
        network: &Network,
    ) -> Result<VerifiedProof, ProofError> {
        let parameters = &network.get_config().parameters;
        let domains: Vec<_> = parameters.dkim_domains.iter().collect();
        let intakes: Vec<_> = parameters.intake_addresses.iter().map(Address::as_str).collect();
        let result = self.get_verifier(class)?.verify(message, &domains, &intakes).await;
        result.inspect_err(|error| self.handle_failure(class, *error))
    }

    fn get_verifier(&self, class: ProofClass) -> Result<Arc<Verifier>, ProofError> {
        let mut verifier = self.verifiers[class as usize].lock();
        if verifier.is_none() {
            *verifier = (self.create_verifier)().map(Arc::new);
        }
        verifier.clone().ok_or(ProofError::DnsFailure)
    }

    /// After a failed lookup, the next proof of `class` gets a new resolver, which reads `resolv.conf` again.
    fn handle_failure(&self, class: ProofClass, error: ProofError) {
        if error == ProofError::DnsFailure {
            *self.verifiers[class as usize].lock() = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        sync::atomic::{AtomicUsize, Ordering::Relaxed},
        time::SystemTime,
    };

    use qcf_mail::proof::ProofText;
    use qcf_protocol::{Parameters, Schedule, testing::TestNetwork};
    use tokio::{net::UdpSocket, runtime::Builder};

    use super::*;

    /// Answers each DNS query with NXDOMAIN.
    async fn serve_empty_zone(socket: UdpSocket) {
        let mut packet = [0; 1500];
        while let Ok((size, peer)) = socket.recv_from(&mut packet).await {
            packet[2..4].copy_from_slice(&[0x81, 0x83]);
            socket.send_to(&packet[..size], peer).await.unwrap();
        }
    }

    #[test]
    fn lookup_for_a_claim_does_not_need_the_runtime_of_the_intake() {
        let [dns_runtime, intake_runtime, claim_runtime] = [
            Builder::new_multi_thread(),
            Builder::new_current_thread(),
            Builder::new_current_thread(),
        ]
        .map(|mut builder| builder.worker_threads(1).enable_all().build().unwrap());
        let socket = dns_runtime.block_on(UdpSocket::bind("127.0.0.1:0")).unwrap();
        let settings = ResolverSettings { name_servers: vec![socket.local_addr().unwrap()] };
        dns_runtime.spawn(serve_empty_zone(socket));
        let address = Address::parse("ada@news.example").unwrap();
        let create_intake = |index| Address::parse(&format!("register@server-{index}.example"));
        let parameters = Parameters {
            dkim_domains: ["news.example".to_owned()].into(),
            intake_addresses: (0..3).map(|index| create_intake(index).unwrap()).collect(),
            ..Parameters::new(2)
        };
        let (text, intakes) = (ProofText { digest: [7; 32] }, parameters.intake_addresses.clone());
        let build_message = |selector: &str| {
            let signature = format!(
                "DKIM-Signature: v=1; a=rsa-sha256; d=news.example; s={selector};\r\n \
                 h=from:to:subject:date; bh=AAAA; b=AAAA\r\n"
            );
            [signature.into_bytes(), text.build_message(&address, &intakes, SystemTime::now())]
                .concat()
        };
        let schedule =
            Schedule { start_ms: 0, period_ms: qcf_protocol::constants::DEFAULT_PERIOD_MS };
        let network = TestNetwork::with_parameters(4, parameters, schedule, 1).network;
        let key = ed25519::SigningKey::from_bytes(&[1; 32]);
        let claim = Claim {
            address: address.clone(),
            device_key: key.get_public_key(),
            time_s: 0,
            scope: Default::default(),
        };
        let verifier = EmailVerifier::new(settings, key, 1);
        let mail = Mail {
            peer_ip: [127, 0, 0, 1].into(),
            sender: None,
            recipients: intakes.clone(),
            message: build_message("first"),
        };
        let result = intake_runtime.block_on(verifier.verify_mail(&mail, &network));
        assert_eq!(result.err(), Some(ProofError::MissingKey));

        // Nothing polls the tasks of `intake_runtime` now, as behind a long queue of mail.
        let message = build_message("second");
        let result = claim_runtime.block_on(verifier.check_claim(&claim, &message, &network));
        assert!(matches!(result, Err(Failure::Refused(Refusal::Email(ProofError::MissingKey)))));
    }

    #[tokio::test]
    async fn resolver_is_created_again_after_each_failure_and_only_then() {
        let settings = ResolverSettings { name_servers: vec![([127, 0, 0, 1], 53).into()] };
        let identity_key = ed25519::SigningKey::from_bytes(&[1; 32]);
        let mut verifier = EmailVerifier::new(settings.clone(), identity_key, 1);
        let attempt_count = AtomicUsize::new(0);
        verifier.create_verifier = Box::new(move || {
            Verifier::new(&settings).ok().filter(|_| attempt_count.fetch_add(1, Relaxed) > 0)
        });
        assert_eq!(verifier.get_verifier(ProofClass::Gateway).err(), Some(ProofError::DnsFailure));
        let first = verifier.get_verifier(ProofClass::Gateway).unwrap();
        verifier.handle_failure(ProofClass::Gateway, ProofError::InvalidSignature);
        assert!(Arc::ptr_eq(&first, &verifier.get_verifier(ProofClass::Gateway).unwrap()));
        verifier.handle_failure(ProofClass::Gateway, ProofError::DnsFailure);
        assert!(!Arc::ptr_eq(&first, &verifier.get_verifier(ProofClass::Gateway).unwrap()));
    }
}
