//! The engine's messages on the wire: the epoch as 8 bytes, then the engine's own encoding.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::{
    Viewable,
    simplex::types::{
        Certificate as EngineCertificate, Finalization, Finalize, Notarization, Notarize,
        Nullification, Nullify, Proposal, Vote,
    },
    types::{Epoch, Round, View},
};
use commonware_cryptography::{certificate::Attestation, sha256};
use commonware_utils::sequence::FixedBytes;
use qcf_crypto::multisig::{Signature, SigningKey};
use qcf_protocol::{Certificate, Digest, Network, ServerIndex, Signers, VerifyError, VoteSubject};

use crate::scheme::{Scheme, pack_certificate, unpack_certificate};

pub(crate) type EngineVote = Vote<Scheme, sha256::Digest>;
pub(crate) type EngineFinalization = Finalization<Scheme, sha256::Digest>;

/// What a message on the vote channel says. Its signature is not checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VoteSummary {
    pub epoch: u64,
    pub view: u64,
    pub subject: VoteSubject,
}

/// Two votes that one server has sent for one view. Their signatures are not checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DoubleVote {
    pub signer: ServerIndex,
    pub view: u64,
    pub votes: [(VoteSubject, Signature); 2],
}

impl DoubleVote {
    pub fn is_conflicting(&self) -> bool {
        are_conflicting(self.votes[0].0, self.votes[1].0)
    }

    /// Verifies both signatures for the latest epoch of `network`.
    pub fn verify(&self, network: &Network) -> Result<(), VerifyError> {
        self.votes.iter().try_for_each(|(subject, signature)| {
            let message =
                subject.encode_message(network.get_id(), network.get_config().epoch, self.view);
            network.verify_server_signature(self.signer, &message, signature)
        })
    }
}

/// Returns whether no honest server casts both votes in one view.
pub(crate) fn are_conflicting(first: VoteSubject, second: VoteSubject) -> bool {
    use VoteSubject::{Finalize, Notarize, Nullify};
    match (first, second) {
        (Notarize { .. }, Notarize { .. }) | (Finalize { .. }, Finalize { .. }) => first != second,
        (Finalize { .. }, Nullify) | (Nullify, Finalize { .. }) => true,
        _ => false,
    }
}

/// Reads a message of the vote channel.
pub fn decode_vote(bytes: &Bytes) -> Option<VoteSummary> {
    let (epoch, content) = split_epoch(bytes)?;
    Some(summarize_vote(epoch, &EngineVote::decode(content).ok()?))
}

/// Returns the signature of a message that [`decode_vote`] reads. A vote ends with it.
pub fn get_vote_signature(bytes: &[u8]) -> Option<Signature> {
    bytes.last_chunk().copied().map(Signature)
}

/// Encodes a message of the certificate channel without checking it, for tests of faulty servers.
pub fn encode_certificate(
    epoch: u64,
    view: u64,
    subject: VoteSubject,
    signers: Signers,
    signature: Signature,
) -> Bytes {
    let certificate = pack_certificate(signers, signature);
    let message: EngineCertificate<Scheme, sha256::Digest> = match subject {
        VoteSubject::Notarize { parent_view, block } => {
            let proposal = create_proposal(epoch, view, parent_view, &block);
            EngineCertificate::Notarization(Notarization { proposal, certificate })
        }
        VoteSubject::Nullify => {
            let round = create_round(epoch, view);
            EngineCertificate::Nullification(Nullification { round, certificate })
        }
        VoteSubject::Finalize { parent_view, block } => {
            let proposal = create_proposal(epoch, view, parent_view, &block);
            EngineCertificate::Finalization(Finalization { proposal, certificate })
        }
    };
    prefix_epoch(epoch, &message.encode())
}

/// Signs a vote in the latest epoch of `network` outside any engine, for tests of faulty servers.
pub fn encode_vote(
    network: Arc<Network>,
    index: ServerIndex,
    key: &SigningKey,
    view: u64,
    subject: VoteSubject,
) -> Bytes {
    let scheme = Scheme::new(network, Some((index, key.clone())), Some(0), Default::default());
    let epoch = scheme.get_epoch();
    let vote = match subject {
        VoteSubject::Notarize { parent_view, block } => {
            Notarize::sign(&scheme, create_proposal(epoch, view, parent_view, &block))
                .map(Vote::Notarize)
        }
        VoteSubject::Nullify => {
            Nullify::sign::<sha256::Digest>(&scheme, create_round(epoch, view)).map(Vote::Nullify)
        }
        VoteSubject::Finalize { parent_view, block } => {
            Finalize::sign(&scheme, create_proposal(epoch, view, parent_view, &block))
                .map(Vote::Finalize)
        }
    };
    prefix_epoch(epoch, &vote.expect("the scheme has a key and no fence").encode())
}

/// Returns an unsigned vote for a view that the engine never reaches. It only makes the engine count
/// `signer` as active.
pub(crate) fn encode_activity_marker(scheme: &Scheme, signer: ServerIndex) -> Bytes {
    let signature = FixedBytes::new([0; 48]).into();
    let attestation = Attestation { signer: scheme.get_participant(signer), signature };
    let round = create_round(scheme.get_epoch(), u64::MAX);
    EngineVote::Nullify(Nullify { round, attestation }).encode()
}

pub(crate) fn summarize_vote(epoch: u64, vote: &EngineVote) -> VoteSummary {
    let subject = match vote {
        Vote::Notarize(Notarize { proposal, .. }) => VoteSubject::Notarize {
            parent_view: proposal.parent.get(),
            block: Digest(proposal.payload.0),
        },
        Vote::Nullify(_) => VoteSubject::Nullify,
        Vote::Finalize(Finalize { proposal, .. }) => VoteSubject::Finalize {
            parent_view: proposal.parent.get(),
            block: Digest(proposal.payload.0),
        },
    };
    VoteSummary { epoch, view: vote.view().get(), subject }
}

pub(crate) fn get_attestation(vote: &EngineVote) -> &Attestation<Scheme> {
    match vote {
        Vote::Notarize(vote) => &vote.attestation,
        Vote::Nullify(vote) => &vote.attestation,
        Vote::Finalize(vote) => &vote.attestation,
    }
}

pub(crate) fn prefix_epoch(epoch: u64, content: &[u8]) -> Bytes {
    [&epoch.to_le_bytes(), content].concat().into()
}

pub(crate) fn split_epoch(bytes: &Bytes) -> Option<(u64, Bytes)> {
    Some((u64::from_le_bytes(*bytes.first_chunk()?), bytes.slice(8..)))
}

pub(crate) fn to_finalization(
    epoch: u64,
    block: &Digest,
    certificate: &Certificate,
) -> EngineFinalization {
    Finalization {
        proposal: create_proposal(epoch, certificate.view, certificate.parent_view, block),
        certificate: pack_certificate(certificate.signers, certificate.signature),
    }
}

pub(crate) fn to_certificate(finalization: &EngineFinalization) -> Certificate {
    let (signers, signature) = unpack_certificate(&finalization.certificate);
    Certificate {
        view: finalization.view().get(),
        parent_view: finalization.proposal.parent.get(),
        signers,
        signature,
    }
}

fn create_round(epoch: u64, view: u64) -> Round {
    Round::new(Epoch::new(epoch), View::new(view))
}

fn create_proposal(
    epoch: u64,
    view: u64,
    parent_view: u64,
    block: &Digest,
) -> Proposal<sha256::Digest> {
    Proposal::new(create_round(epoch, view), View::new(parent_view), sha256::Digest(block.0))
}
