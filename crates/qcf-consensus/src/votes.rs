//! The engine's messages on the wire: the epoch as 8 bytes, then the engine's own encoding.

use std::sync::Arc;

use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::{
    Viewable,
    simplex::types::{Finalization, Finalize, Notarize, Nullify, Proposal, Vote},
    types::{Epoch, Round, View},
};
use commonware_cryptography::sha256;
use commonware_utils::Participant;
use qcf_crypto::multisig::SigningKey;
use qcf_protocol::{Certificate, Digest, Network, ServerIndex, VoteSubject};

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

/// Reads a message of the vote channel.
pub fn decode_vote(bytes: &Bytes) -> Option<VoteSummary> {
    let (epoch, content) = split_epoch(bytes)?;
    Some(summarize_vote(epoch, &EngineVote::decode(content).ok()?))
}

/// Signs a vote in the latest epoch of `network` outside any engine, for tests of faulty servers.
pub fn encode_vote(
    network: Arc<Network>,
    index: ServerIndex,
    key: &SigningKey,
    view: u64,
    subject: VoteSubject,
) -> Bytes {
    let scheme = Scheme::new(network, Some((index, key.clone())), Some(0));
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

pub(crate) fn get_signer(vote: &EngineVote) -> Participant {
    match vote {
        Vote::Notarize(vote) => vote.attestation.signer,
        Vote::Nullify(vote) => vote.attestation.signer,
        Vote::Finalize(vote) => vote.attestation.signer,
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
