//! Receives the emails of one-email proofs over SMTP, and holds them in memory for their clients.

use std::{
    cmp::{Reverse, max_by_key},
    io,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use qcf_channel::gateway::WorkerPool;
use qcf_io::panics::catch_future_panic;
use qcf_mail::{
    attestation::{prepend_attestations, split_attestations},
    dkim::VerifiedProof,
    inbound::{self, Mail, Receiver, ServerOptions, load_tls_acceptor},
    proof::ProofText,
};
use qcf_protocol::{
    Address, Network,
    registration::{Claim, ProofError, Refusal, RegistrationResponse},
};
use tokio::net::TcpListener;

use super::{IntakeConfig, Registrar, expiring_map::ExpiringMap};

const EXPIRY_INTERVAL: Duration = Duration::from_secs(10);
/// The proofs of one sender that are kept, since several of her devices may register at once.
const MAX_SENDER_PROOF_COUNT: usize = 4;

/// The outcomes of recently received messages.
#[derive(Default)]
pub(super) struct ProofStore {
    /// A few messages of each sender, so that one account cannot displace the others'.
    proofs: Mutex<ExpiringMap<Address, Vec<VerifiedProof>>>,
    /// By the digest in the subject. Anyone can cause a refusal, so none displaces a proof.
    verdicts: Mutex<ExpiringMap<[u8; 32], Verdict>>,
}

/// What became of the last message that named a digest.
enum Verdict {
    /// The digest hides the claimed address, which may be another than this sender's.
    Accepted(Address),
    Refused(ProofError),
}

struct IntakeReceiver<F> {
    registrar: Registrar,
    get_network: F,
    /// A mail can take 0.1 s of CPU time or more, for which the clients' requests must not wait.
    worker_pool: WorkerPool,
}

impl Registrar {
    /// Loads the certificate, and returns the future that serves SMTP on `listener` until dropped.
    ///
    /// `get_network` returns the network at the server's latest checkpoint, if it has one.
    pub fn prepare_intake<F: Fn() -> Option<Arc<Network>> + Send + Sync + 'static>(
        &self,
        listener: TcpListener,
        config: &IntakeConfig,
        get_network: F,
    ) -> io::Result<impl Future<Output = ()> + use<F>> {
        let tls = match (&config.certificate_file, &config.key_file) {
            (Some(certificate_file), Some(key_file)) => {
                Some(load_tls_acceptor(certificate_file, key_file)?)
            }
            (None, None) => None,
            _ => {
                return Err(io::Error::other(
                    "mail.intake.certificate_file and key_file require each other",
                ));
            }
        };
        let options = ServerOptions {
            hostname: config.hostname.clone(),
            tls,
            max_connections: self.0.limits.intake_connection_count,
            ..ServerOptions::default()
        };
        // Each session has one mail at most, so none is refused.
        let worker_pool = WorkerPool::start(options.max_connections)?;
        let receiver =
            Arc::new(IntakeReceiver { registrar: self.clone(), get_network, worker_pool });
        let state = self.0.clone();
        let expire_entries = async move {
            while let Some(store) = &state.proof_store {
                tokio::time::sleep(EXPIRY_INTERVAL).await;
                store.proofs.lock().remove_expired();
                store.verdicts.lock().remove_expired();
            }
        };
        Ok(
            async move { tokio::join!(inbound::serve(listener, options, receiver), expire_entries).0 },
        )
    }
}

impl ProofStore {
    /// Returns the message that proves `claim`, or else why the last one that named it does not. Of a
    /// message of more than `max_bytes`, returns only the attestation.
    pub fn collect(
        &self,
        claim: &Claim,
        max_bytes: usize,
        network: &Network,
    ) -> Result<RegistrationResponse, Refusal> {
        let digest = claim.compute_digest(network).0;
        if let Some(proof) = self
            .proofs
            .lock()
            .get(&claim.address)
            .into_iter()
            .flatten()
            .find(|it| it.digest == digest)
        {
            let (attestations, message) = split_attestations(&proof.message);
            let message = if message.len() > max_bytes { &[] } else { message };
            let email = prepend_attestations(&attestations, message);
            return Ok(RegistrationResponse::Email(Some(email)));
        }
        // A refusal is reported once, so that a resumed registration waits for the corrected
        // message.
        match self.verdicts.lock().remove(&digest) {
            Some(Verdict::Accepted(sender)) if sender == claim.address => {
                Err(Refusal::Email(ProofError::Displaced))
            }
            Some(Verdict::Accepted(_)) => Err(Refusal::Email(ProofError::OtherSender)),
            Some(Verdict::Refused(error)) => Err(Refusal::Email(error)),
            None => Ok(RegistrationResponse::Email(None)),
        }
    }

    /// Displaces the sender's proof with the earliest date, because every server has seen her earlier
    /// ones and can mail them again. Of two for one claim and date, the larger may be a padded copy.
    fn insert_proof(&self, proof: VerifiedProof) {
        let (address, digest) = (proof.address.clone(), proof.digest);
        let mut proofs = self.proofs.lock();
        self.verdicts.lock().insert(digest, Verdict::Accepted(address.clone()), 0);
        let mut kept = proofs.remove(&address).unwrap_or_default();
        let copies = kept.extract_if(.., |stored| stored.digest == digest);
        let rank = |it: &VerifiedProof| (it.date_s, Reverse(it.message.len()));
        let proof = copies.fold(proof, |first, second| max_by_key(second, first, rank));
        if kept.len() == MAX_SENDER_PROOF_COUNT {
            kept.sort_by_key(|stored| stored.date_s);
            kept.remove(0);
        }
        kept.push(proof);
        let heap_bytes = kept.iter().map(|it| size_of_val(it) + it.message.capacity()).sum();
        proofs.insert(address, kept, heap_bytes);
    }
}

impl<F: Fn() -> Option<Arc<Network>>> IntakeReceiver<F> {
    fn get_network(&self) -> Result<Arc<Network>, inbound::Refusal> {
        (self.get_network)().ok_or_else(|| inbound::Refusal::temporary("The server is starting"))
    }
}

impl<F: Fn() -> Option<Arc<Network>> + Send + Sync + 'static> Receiver for IntakeReceiver<F> {
    async fn isolate_session(session: impl Future<Output = ()> + Send + 'static) {
        catch_future_panic(session).await;
    }

    fn check_recipient(&self, recipient: &Address) -> Result<(), inbound::Refusal> {
        let is_intake =
            self.get_network()?.get_config().parameters.intake_addresses.contains(recipient);
        is_intake.then_some(()).ok_or_else(|| inbound::Refusal::permanent("No such intake address"))
    }

    async fn receive(&self, mail: Mail) -> Result<(), inbound::Refusal> {
        let (registrar, network) = (self.registrar.clone(), self.get_network()?);
        let result =
            self.worker_pool.run(async move { registrar.store_mail(&mail, &network).await });
        result
            .await
            .unwrap_or_else(|| Err(inbound::Refusal::temporary("The mail was not verified")))
    }
}

impl Registrar {
    /// Verifies `mail`, and keeps the proof or the reason for its refusal.
    async fn store_mail(&self, mail: &Mail, network: &Network) -> Result<(), inbound::Refusal> {
        let state = &self.0;
        let store = state
            .proof_store
            .as_ref()
            .ok_or_else(|| inbound::Refusal::permanent("No intake is configured"))?;
        match state.email_verifier.verify_mail(mail, network).await {
            Ok(proof) => {
                store.insert_proof(proof);
                Ok(())
            }
            Err(error) => {
                if let Some(text) =
                    ProofText::find_in_subject(&mail.message).filter(|_| !error.is_temporary())
                {
                    store.verdicts.lock().insert(text.digest, Verdict::Refused(error), 0);
                }
                Err(error.into())
            }
        }
    }
}
