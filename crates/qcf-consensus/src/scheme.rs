//! qcf's votes and certificates as a signing scheme of the engine.
//!
//! The engine numbers servers by the order of their keys. That number stays inside this crate:
//! certificates name signers by roster index.

use std::{collections::BTreeSet, sync::Arc};

use commonware_consensus::simplex::types::Subject;
use commonware_cryptography::{
    Digest as EngineDigest,
    certificate::{self, AssemblyError, Attestation, Membership, Verification, Verifier},
    ed25519,
};
use commonware_parallel::Strategy;
use commonware_utils::{N3f1, Participant, iter::NonEmpty, ordered::Set, sequence::FixedBytes};
use parking_lot::{Mutex, MutexGuard};
use qcf_crypto::multisig::{self, Signature, SigningKey};
use qcf_protocol::{Digest, Network, ServerIndex, Signers, VoteSubject, codec::encode};
use rand::CryptoRng;

use crate::{
    PeerKey,
    cast_votes::CastVotes,
    certificates::CertificateCache,
    finalize_bound::FinalizeBound,
    p2p::{to_engine_key, to_peer_key},
};

/// The borsh encoding of ([`Signers`], [`Signature`]).
pub(crate) type EngineCertificate = FixedBytes<64>;

/// The latest epoch of a network, and this server's part in it.
#[derive(Clone)]
pub(crate) struct Scheme(Arc<Inner>);

struct Inner {
    network: Arc<Network>,
    participants: Set<ed25519::PublicKey>,
    /// The roster index of each of `participants`.
    indexes: Vec<ServerIndex>,
    signer: Option<(ServerIndex, SigningKey)>,
    /// The fence: no vote is signed for an earlier view, or at all if this is `None`.
    first_signable_view: Option<u64>,
    finalize_bound: FinalizeBound,
    cast_votes: CastVotes,
    certificates: Mutex<CertificateCache>,
    /// The signers of votes that failed verification, until they are blocked.
    forgers: Mutex<BTreeSet<ServerIndex>>,
}

impl Scheme {
    pub(crate) fn new(
        network: Arc<Network>,
        signer: Option<(ServerIndex, SigningKey)>,
        first_signable_view: Option<u64>,
        (finalize_bound, cast_votes): (FinalizeBound, CastVotes),
    ) -> Self {
        let roster = &network.get_config().roster;
        let keys = roster
            .members
            .iter()
            .filter_map(|member| to_engine_key(&member.descriptor.identity_key));
        let participants = Set::from_iter_dedup(keys);
        let indexes =
            participants.iter().filter_map(|key| roster.find_index(&to_peer_key(key))).collect();
        Self(Arc::new(Inner {
            network,
            participants,
            indexes,
            signer,
            first_signable_view,
            finalize_bound,
            cast_votes,
            certificates: Mutex::default(),
            forgers: Mutex::default(),
        }))
    }

    pub(crate) fn is_fenced(&self) -> bool {
        self.0.first_signable_view.is_none()
    }

    pub(crate) fn can_sign(&self, view: u64) -> bool {
        self.0.first_signable_view.is_some_and(|first_view| view >= first_view)
    }

    pub(crate) fn get_finalize_bound(&self) -> &FinalizeBound {
        &self.0.finalize_bound
    }

    pub(crate) fn get_cast_votes(&self) -> &CastVotes {
        &self.0.cast_votes
    }

    pub(crate) fn get_network(&self) -> &Network {
        &self.0.network
    }

    pub(crate) fn get_epoch(&self) -> u64 {
        self.0.network.get_config().epoch
    }

    pub(crate) fn get_index(&self, participant: Participant) -> Option<ServerIndex> {
        self.0.indexes.get(usize::from(participant)).copied()
    }

    /// `index` is in the roster.
    pub(crate) fn get_participant(&self, index: ServerIndex) -> Participant {
        Participant::from_usize(
            self.0
                .indexes
                .iter()
                .position(|&known| known == index)
                .expect("the index is in the roster"),
        )
    }

    /// `index` is in the roster.
    pub(crate) fn get_key(&self, index: ServerIndex) -> ed25519::PublicKey {
        self.0.participants[usize::from(self.get_participant(index))].clone()
    }

    /// Returns the keys by roster index.
    pub(crate) fn list_identity_keys(&self) -> Vec<PeerKey> {
        let members = &self.0.network.get_config().roster.members;
        members.iter().map(|member| member.descriptor.identity_key).collect()
    }

    pub(crate) fn lock_certificates(&self) -> MutexGuard<'_, CertificateCache> {
        self.0.certificates.lock()
    }

    /// Returns the signers whose votes have failed the engine's verification since the last call.
    pub(crate) fn take_forgers(&self) -> BTreeSet<ServerIndex> {
        std::mem::take(&mut self.0.forgers.lock())
    }

    /// Returns whether `certificate` is a quorum's signature of `subject` in `view`.
    pub(crate) fn verify_quorum(
        &self,
        view: u64,
        subject: VoteSubject,
        certificate: &EngineCertificate,
    ) -> bool {
        if self.lock_certificates().get_certificate(view, &subject) == Some(certificate) {
            return true;
        }
        let (signers, signature) = unpack_certificate(certificate);
        let message = self.encode_message(view, subject);
        let is_valid =
            self.0.network.verify_quorum(self.get_epoch(), signers, &message, &signature).is_ok();
        if is_valid {
            self.lock_certificates().insert(view, subject, certificate);
        }
        is_valid
    }

    /// Returns whether `attestation` is its signer's signature of `subject` in `view`.
    pub(crate) fn verify_vote(
        &self,
        view: u64,
        subject: VoteSubject,
        attestation: &Attestation<Self>,
    ) -> bool {
        let verify = || {
            let keys = self.0.network.get_signing_keys(self.get_epoch()).ok()?;
            let key = &keys[usize::from(self.get_index(attestation.signer)?)];
            multisig::verify(
                [key],
                &self.encode_message(view, subject),
                &get_signature(attestation)?,
            )
            .ok()
        };
        verify().is_some()
    }

    fn encode_message(&self, view: u64, subject: VoteSubject) -> Vec<u8> {
        subject.encode_message(self.0.network.get_id(), self.get_epoch(), view)
    }

    /// Returns the view of `subject` and what it says, unless it belongs to another epoch.
    fn convert_subject<D: EngineDigest>(
        &self,
        subject: Subject<'_, D>,
    ) -> Option<(u64, VoteSubject)> {
        let to_digest = |payload: &D| payload.as_ref().try_into().ok().map(Digest);
        let (round, subject) = match subject {
            Subject::Notarize { proposal } => (
                proposal.round,
                VoteSubject::Notarize {
                    parent_view: proposal.parent.get(),
                    block: to_digest(&proposal.payload)?,
                },
            ),
            Subject::Nullify { round } => (round, VoteSubject::Nullify),
            Subject::Finalize { proposal } => (
                proposal.round,
                VoteSubject::Finalize {
                    parent_view: proposal.parent.get(),
                    block: to_digest(&proposal.payload)?,
                },
            ),
        };
        (round.epoch().get() == self.get_epoch()).then_some((round.view().get(), subject))
    }
}

pub(crate) fn pack_certificate(signers: Signers, signature: Signature) -> EngineCertificate {
    FixedBytes::new(encode(&(signers, signature)).try_into().expect("16 and 48 bytes are 64 bytes"))
}

pub(crate) fn unpack_certificate(certificate: &EngineCertificate) -> (Signers, Signature) {
    borsh::from_slice(certificate).expect("every 64 bytes are a signer set and a signature")
}

fn get_signature(attestation: &Attestation<Scheme>) -> Option<Signature> {
    Some(Signature(attestation.signature.get()?.as_ref().try_into().ok()?))
}

impl std::fmt::Debug for Scheme {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Scheme(epoch {})", self.get_epoch())
    }
}

impl Verifier for Scheme {
    type Subject<'a, D: EngineDigest> = Subject<'a, D>;
    type Faults = N3f1;
    type PublicKey = ed25519::PublicKey;
    type Certificate = EngineCertificate;

    fn verify_certificate<R: CryptoRng, D: EngineDigest>(
        &self,
        _rng: &mut R,
        subject: Subject<'_, D>,
        certificate: &EngineCertificate,
        _strategy: &impl Strategy,
    ) -> bool {
        let Some((view, subject)) = self.convert_subject(subject) else { return false };
        let is_valid = self.verify_quorum(view, subject, certificate);
        // The engine processes each certificate that it verifies, but not each that the inbox does.
        if is_valid && matches!(subject, VoteSubject::Finalize { .. }) {
            self.lock_certificates().mark_view_decided(view);
        }
        is_valid
    }

    fn is_batchable() -> bool {
        true
    }

    fn max_certificate_size(_participants: u32) -> usize {
        size_of::<EngineCertificate>()
    }

    fn certificate_codec_config(&self) {}

    fn certificate_codec_config_unbounded() {}
}

impl certificate::Scheme for Scheme {
    type Signature = FixedBytes<48>;

    fn me(&self) -> Option<Membership> {
        self.0.signer.as_ref().map(|(index, _)| Membership::Signer(self.get_participant(*index)))
    }

    fn participants(&self) -> &Set<ed25519::PublicKey> {
        &self.0.participants
    }

    fn sign<D: EngineDigest>(&self, subject: Subject<'_, D>) -> Option<Attestation<Self>> {
        // The engine asks for no vote until it has replayed its journal.
        self.0.finalize_bound.mark_journal_replayed();
        let (index, key) = self.0.signer.as_ref()?;
        let (view, subject) = self.convert_subject(subject)?;
        if !self.can_sign(view) || !self.0.cast_votes.permits(view, subject) {
            return None;
        }
        // With a sync for each needless vote, a server with a slow disk would never catch up.
        if self.lock_certificates().is_decided(view) {
            return None;
        }
        if matches!(subject, VoteSubject::Finalize { .. }) {
            self.0.finalize_bound.include_view(view);
        }
        Some(Attestation {
            signer: self.get_participant(*index),
            signature: FixedBytes::new(key.sign(&self.encode_message(view, subject)).0).into(),
        })
    }

    fn verify_attestation<R: CryptoRng, D: EngineDigest>(
        &self,
        _rng: &mut R,
        subject: Subject<'_, D>,
        attestation: &Attestation<Self>,
        _strategy: &impl Strategy,
    ) -> bool {
        let is_valid = self
            .convert_subject(subject)
            .is_some_and(|(view, subject)| self.verify_vote(view, subject, attestation));
        // The engine receives a vote only from its signer.
        if !is_valid {
            self.0.forgers.lock().extend(self.get_index(attestation.signer));
        }
        is_valid
    }

    fn optimistic_assemble<'a, R, D, I, J>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        pending: I,
        verified: J,
        strategy: &impl Strategy,
    ) -> Result<EngineCertificate, Verification<Self>>
    where
        R: CryptoRng,
        D: EngineDigest,
        I: IntoIterator<Item = Attestation<Self>, IntoIter: ExactSizeIterator + Send>,
        J: IntoIterator<Item = &'a Attestation<Self>, IntoIter: Send>,
    {
        certificate::optimistic_assemble(self, rng, subject, pending, verified, strategy)
    }

    fn assemble<I>(
        &self,
        attestations: NonEmpty<I>,
        _strategy: &impl Strategy,
    ) -> Result<EngineCertificate, AssemblyError>
    where
        I: Iterator<Item = Attestation<Self>> + Send,
    {
        let (mut signers, mut signatures) = (Signers::default(), Vec::new());
        for attestation in attestations {
            let index = self
                .get_index(attestation.signer)
                .ok_or(AssemblyError::UnknownSigner(attestation.signer))?;
            if signers.contains(index) {
                return Err(AssemblyError::DuplicateSigner(attestation.signer));
            }
            signers.insert(index);
            signatures.push(
                get_signature(&attestation)
                    .ok_or(AssemblyError::MalformedSignature(attestation.signer))?,
            );
        }
        let quorum = self.0.network.get_config().roster.get_quorum();
        if signatures.len() < quorum {
            return Err(AssemblyError::InsufficientAttestations(
                quorum as u32,
                signatures.len() as u32,
            ));
        }
        Ok(pack_certificate(
            signers,
            multisig::aggregate(&signatures).map_err(|_| AssemblyError::RecoveryFailed)?,
        ))
    }

    fn is_attributable() -> bool {
        true
    }
}
