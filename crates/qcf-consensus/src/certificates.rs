//! Verifies each certified subject once, however many peers send a certificate for it.

use std::collections::BTreeMap;

use bytes::Bytes;
use commonware_codec::{Decode, Encode};
use commonware_consensus::{Epochable, Viewable, simplex::types::Certificate};
use commonware_cryptography::sha256;
use qcf_protocol::{Digest, VoteSubject};

use crate::{
    blocklist::Misbehavior,
    scheme::{EngineCertificate, Scheme},
};

/// One valid certificate for each certified subject above the engine's last finalization. Only a
/// quorum can add an entry.
#[derive(Default)]
pub(crate) struct CertificateCache {
    finalized_view: u64,
    /// The highest view with a finalization that the engine has accepted, and may not have processed yet.
    decided_view: u64,
    by_view: BTreeMap<u64, Vec<(VoteSubject, EngineCertificate)>>,
}

impl CertificateCache {
    pub(crate) fn get_certificate(
        &self,
        view: u64,
        subject: &VoteSubject,
    ) -> Option<&EngineCertificate> {
        let entry = self.by_view.get(&view)?.iter().find(|(known, _)| known == subject);
        entry.map(|(_, certificate)| certificate)
    }

    /// `certificate` is verified.
    pub(crate) fn insert(
        &mut self,
        view: u64,
        subject: VoteSubject,
        certificate: &EngineCertificate,
    ) {
        if view > self.finalized_view && self.get_certificate(view, &subject).is_none() {
            self.by_view.entry(view).or_default().push((subject, certificate.clone()));
        }
    }

    pub(crate) fn get_finalized_view(&self) -> u64 {
        self.finalized_view
    }

    pub(crate) fn mark_view_decided(&mut self, view: u64) {
        self.decided_view = view.max(self.decided_view);
    }

    /// Once true, it stays true.
    pub(crate) fn is_decided(&self, view: u64) -> bool {
        view <= self.decided_view
    }

    pub(crate) fn record_finalization(&mut self, view: u64) {
        self.finalized_view = view.max(self.finalized_view);
        self.by_view = self.by_view.split_off(&self.finalized_view);
    }
}

/// Returns the encoding of a valid certificate for the subject of `content`, or `None` if the
/// engine has finalized that view. It takes one pairing check if the subject is not yet certified.
pub(crate) fn verify_certificate(
    scheme: &Scheme,
    content: Bytes,
) -> Result<Option<Bytes>, Misbehavior> {
    let malformed = Misbehavior::Malformed { size: content.len() };
    let mut message = Certificate::<Scheme, sha256::Digest>::decode_cfg(content, &())
        .ok()
        .filter(|message| message.epoch().get() == scheme.get_epoch())
        .ok_or(malformed)?;
    let view = message.view().get();
    let (subject, certificate) = match &mut message {
        Certificate::Notarization(notarization) => {
            let proposal = &notarization.proposal;
            let (parent_view, block) = (proposal.parent.get(), Digest(proposal.payload.0));
            (VoteSubject::Notarize { parent_view, block }, &mut notarization.certificate)
        }
        Certificate::Nullification(nullification) => {
            (VoteSubject::Nullify, &mut nullification.certificate)
        }
        Certificate::Finalization(finalization) => {
            let proposal = &finalization.proposal;
            let (parent_view, block) = (proposal.parent.get(), Digest(proposal.payload.0));
            (VoteSubject::Finalize { parent_view, block }, &mut finalization.certificate)
        }
    };
    let known = {
        let cache = scheme.lock_certificates();
        if view <= cache.finalized_view {
            return Ok(None);
        }
        cache.get_certificate(view, &subject).cloned()
    };
    match known {
        // The engine may still lack it: it ignores a resolver response that it did not request.
        Some(known) => *certificate = known,
        None if scheme.verify_quorum(view, subject, certificate) => {}
        None => return Err(Misbehavior::ForgedCertificate { view }),
    }
    Ok(Some(message.encode()))
}
