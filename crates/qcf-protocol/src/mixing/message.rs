//! What a sender asks a server that mixes.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_mixnet::EncryptionKey;

use super::{
    Acceptance, BatchId, EnvelopeSubmission, KeyAnnouncement, MixingError, MixingProof,
    MixingReport, PaddedUpload, ProofKind, SlotKey, UploadAnswer, UploadOffer, VerifiedMixingView,
};
use crate::{
    Checkpoint, HeadProof, Network, Nonce, NonceProof, ServerIndex, VerifiedCheckpoint,
    VerifyError,
    error::require,
    registration::{Revocation, RevocationList, RevocationPage, RevocationSuffix},
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MixingRequest {
    /// Answered with [`MixingResponse::Terms`] once a checkpoint holds the nonce.
    Terms(TermsRequest),
    /// Answered with [`MixingResponse::Accepted`] once a checkpoint holds the envelopes. Repeating it
    /// is safe.
    Submit(EnvelopeSubmission),
    /// Asks where the manifests of the batches `first..=last` of one slot are. Answered at once with
    /// [`MixingResponse::Manifests`].
    FindManifests { first: BatchId, last: BatchId },
    /// Answered at once with [`MixingResponse::Report`], by a server whose latest epoch is this one.
    Report(u64),
    /// Asks for the revocations after this many. Answered at once with [`MixingResponse::Revocations`].
    ListRevocations(u32),
    /// Answered like [`Self::ListRevocations`] of `start`, once the list no longer takes `revocation`: it
    /// holds it, or refuses it for a reason that the client can compute. Repeating it is safe.
    Revoke { revocation: Box<Revocation>, start: u32 },
    /// Asks for the evidence file of a fault in a report, from `offset` on.
    Evidence { server: ServerIndex, kind: ProofKind, offset: u64 },
    /// The upload of a sync, with envelopes or as padding. Both have one size, and are answered at the
    /// time that they name with [`MixingResponse::Uploaded`].
    Upload(PaddedUpload),
    /// Asks for a page of the revocations after this many. Answered at once with
    /// [`MixingResponse::RevocationPage`].
    RevocationPage(u32),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MixingResponse {
    Terms(SendTerms),
    Accepted(Acceptance),
    Manifests(ManifestRange),
    Report(MixingReport),
    Revocations(Checkpoint, RevocationSuffix),
    /// `size` is that of the whole file.
    Evidence {
        bytes: Vec<u8>,
        size: u64,
    },
    Uploaded(UploadAnswer),
    RevocationPage(RevocationPage),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TermsRequest {
    pub nonce: Nonce,
    /// The revocations that the terms may omit.
    pub revocation_start: u32,
    /// If more revocations follow those, the terms have none.
    pub max_revocation_count: u32,
}

impl TermsRequest {
    /// A direct send takes any number of revocations. A sync does not, with a note or without.
    pub fn is_for_sync(&self) -> bool {
        self.max_revocation_count != u32::MAX
    }
}

/// What a sender needs to create an envelope. It is the same for every recipient.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SendTerms {
    pub checkpoint: Checkpoint,
    pub nonce_proof: NonceProof,
    pub state: MixingProof,
    /// One for each announcement of `state`.
    pub keys: Vec<EncryptionKey>,
    pub revocations: RevocationSuffix,
    pub offer: UploadOffer,
}

#[derive(Clone, Debug)]
pub struct VerifiedSendTerms {
    view: VerifiedMixingView,
    keys: Vec<EncryptionKey>,
    revocations: RevocationList,
}

/// The server's latest state, and its claim of where the requested manifests are. A reader checks that
/// claim against the records before and after `start..end`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ManifestRange {
    pub checkpoint: Checkpoint,
    pub state: MixingProof,
    /// `None` if the slot's period has no log of manifests.
    pub head: Option<HeadProof>,
    pub start: u64,
    pub end: u64,
}

impl SendTerms {
    /// Verifies that the terms are newer than `nonce`, and omit no revocation.
    pub fn verify(
        self,
        network: &Network,
        nonce: &Nonce,
    ) -> Result<VerifiedSendTerms, VerifyError> {
        let checkpoint = self.checkpoint.clone().verify(network)?;
        self.verify_under(checkpoint, nonce, &RevocationList::default())
    }

    /// Like [`Self::verify`]. `checkpoint` is the verified form of these terms' own. They
    /// may omit the `known` revocations.
    pub fn verify_under(
        self,
        checkpoint: VerifiedCheckpoint,
        nonce: &Nonce,
        known: &RevocationList,
    ) -> Result<VerifiedSendTerms, VerifyError> {
        self.nonce_proof.verify(nonce, &checkpoint)?;
        let revocations = known.join_suffix(&self.revocations, checkpoint.get_header())?;
        let view = self.state.verify(checkpoint)?;
        let announced = view.get_view().keys.iter().map(|announcement| announcement.key_digest);
        let is_announced = announced.eq(self.keys.iter().map(KeyAnnouncement::hash_key));
        require(is_announced, MixingError::WrongSubject)?;
        Ok(VerifiedSendTerms { view, keys: self.keys, revocations })
    }
}

impl VerifiedSendTerms {
    pub fn get_view(&self) -> &VerifiedMixingView {
        &self.view
    }

    pub fn get_revocations(&self) -> &RevocationList {
        &self.revocations
    }

    /// Returns the slots whose keys these terms fix.
    pub fn get_open_slots(&self, network: &Network) -> Range<u64> {
        network.get_open_slots(self.view.get_checkpoint().get_header().time_ms)
    }

    /// Returns the open slot `number` with its key.
    pub fn get_slot_key(&self, network: &Network, number: u64) -> Result<SlotKey, VerifyError> {
        MixingError::check_open(number, &self.get_open_slots(network))?;
        let mut keys = self.view.get_view().keys.iter().zip(&self.keys);
        let (announcement, key) = keys
            .rfind(|(announcement, _)| announcement.first_slot <= number)
            .ok_or(MixingError::NoKey { slot: number })?;
        Ok(SlotKey {
            slot: network.get_mixing_slot(number)?,
            key_number: announcement.number,
            key: *key,
        })
    }
}

impl MixingError {
    pub fn check_open(slot: u64, open_slots: &Range<u64>) -> Result<(), Self> {
        match slot {
            _ if slot < open_slots.start => Err(Self::SlotClosed { slot }),
            _ if slot >= open_slots.end => Err(Self::SlotNotOpen { slot }),
            _ => Ok(()),
        }
    }
}
