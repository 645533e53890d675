//! A running reshare: announcements, then dealings, and then the members' verdicts on those.
//!
//! If every member announces, the first attempt has dealings without proofs, and needs every member's
//! confirmation. An attempt with proofs needs only a quorum, and has no timeout.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{
    hash::hash_labeled,
    ibe::G1Bytes,
    multisig::PublicKeyBytes,
    reshare::{Dealing, Reshare},
};
use qcf_protocol::{
    ChangeError, Descriptor, Digest, Member, Roster, ServerIndex, Signers, VerifyError,
    change::reshare::{
        Announcement, ReshareStage, ReshareStep, SignedReshareStep, count_required_members,
        create_reshare, permits_proofs,
    },
    error::require,
    roster::{get_fault_limit, get_quorum},
};

use super::{ReshareContext, ReshareRequest, ReshareResult};
use crate::ledger::mixing::Hashed;

/// The timeout of an attempt without proofs doubles with each failure, this often at most.
const MAX_DOUBLING_COUNT: u32 = 3;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attempt {
    pub request: Hashed<ReshareRequest>,
    /// 0 during the announcements, and one more for each set of dealings.
    number: u32,
    pub reshare: Reshare,
    /// The members that the current roster lacks. They have no signing key to keep, so all must announce.
    new_members: Signers,
    /// When the last new member announced, dealing began, or the last dealing arrived.
    progress_ms: Option<u64>,
    announcements: BTreeMap<ServerIndex, Hashed<Announcement>>,
    pub dealings: BTreeMap<ServerIndex, Hashed<Dealing>>,
    /// The members that have rejected each dealer's dealing. A dealer with an entry cannot deal again.
    rejections: BTreeMap<ServerIndex, Signers>,
    /// The digest of the polynomial that each member has computed from `dealings`.
    confirmations: BTreeMap<ServerIndex, Digest>,
}

impl Attempt {
    pub(super) fn new(request: Hashed<ReshareRequest>, current: &Roster) -> Self {
        let members = (0..).zip(&request.descriptors);
        let new_members = members.filter(|(_, it)| current.find_index(&it.identity_key).is_none());
        let member_count = request.descriptors.len();
        let has_proofs = permits_proofs(current, member_count);
        Self {
            reshare: create_reshare(request.compute_attempt_id(0), member_count, has_proofs),
            new_members: new_members.map(|(index, _)| index).collect(),
            request,
            number: 0,
            progress_ms: None,
            announcements: BTreeMap::new(),
            dealings: BTreeMap::new(),
            rejections: BTreeMap::new(),
            confirmations: BTreeMap::new(),
        }
    }

    pub fn takes_announcement(&self, member: ServerIndex) -> bool {
        self.number == 0 && !self.announcements.contains_key(&member)
    }

    pub fn takes_dealing(&self, current: &Roster, dealer: ServerIndex) -> bool {
        self.lacks_dealing(current, dealer) && !self.excludes_dealer(current, dealer)
    }

    fn lacks_dealing(&self, current: &Roster, dealer: ServerIndex) -> bool {
        self.number > 0
            && self.dealings.len() < current.get_quorum()
            && !self.dealings.contains_key(&dealer)
            && !self.rejections.contains_key(&dealer)
    }

    /// Rosters that are too large for proofs cannot identify a false dealing. So every other attempt, from the
    /// first, excludes the departing servers if a quorum continues. The attempts between them admit all, in
    /// case a continuing server has lost its share.
    fn excludes_dealer(&self, current: &Roster, dealer: ServerIndex) -> bool {
        let descriptors = &self.request.descriptors;
        let is_departing = |member: &Member| {
            descriptors.iter().all(|it| it.identity_key != member.descriptor.identity_key)
        };
        self.number % 2 == 1
            && !permits_proofs(current, descriptors.len())
            && descriptors.len() - self.new_members.get_count() >= current.get_quorum()
            && current.members.get(usize::from(dealer)).is_some_and(is_departing)
    }

    pub fn takes_confirmation(&self, current: &Roster, member: ServerIndex) -> bool {
        self.dealings.len() == current.get_quorum() && !self.confirmations.contains_key(&member)
    }

    /// Returns what a confirmation refers to.
    pub fn hash_dealings(&self) -> Digest {
        hash_entries(&self.dealings)
    }

    /// Returns each dealing with its dealer's old share index.
    pub fn list_dealings(&self, current: &Roster) -> Vec<(u16, &Dealing)> {
        let get_share_index = |dealer| current.members[usize::from(dealer)].share_index;
        self.dealings.iter().map(|(&dealer, it)| (get_share_index(dealer), &**it)).collect()
    }

    /// Returns the signing keys of the next roster, once dealing has begun.
    pub fn list_member_keys(&self, current: &Roster) -> Vec<PublicKeyBytes> {
        self.create_roster(current, Vec::new()).members.iter().map(|it| it.signing_key).collect()
    }

    /// Dealing must have begun. A member that has not announced a signing key keeps that of `current`.
    pub fn create_roster(&self, current: &Roster, polynomial: Vec<G1Bytes>) -> Roster {
        let create_member = |(share_index, descriptor): (u16, &Descriptor)| {
            let (signing_key, proof_of_possession) = match self.announcements.get(&share_index) {
                Some(it) => (it.signing_key, it.proof_of_possession),
                None => {
                    let index = current.find_index(&descriptor.identity_key);
                    let old = &current.members[usize::from(index.expect("the member continues"))];
                    (old.signing_key, old.proof_of_possession)
                }
            };
            Member { descriptor: descriptor.clone(), signing_key, proof_of_possession, share_index }
        };
        let members = (0..).zip(&self.request.descriptors).map(create_member).collect();
        Roster { version: current.version + 1, polynomial, members }
    }

    pub(super) fn get_stage(&self, current: &Roster) -> ReshareStage {
        if self.number == 0 {
            ReshareStage::Announcing(self.announcements.keys().copied().collect())
        } else if self.dealings.len() < current.get_quorum() {
            ReshareStage::Dealing(self.dealings.keys().copied().collect())
        } else {
            ReshareStage::Confirming(self.confirmations.keys().copied().collect())
        }
    }

    /// Runs the cheap checks of a step of this attempt.
    pub(super) fn check_step(
        &self,
        current: &Roster,
        header_version: u8,
        signed: &SignedReshareStep,
    ) -> Result<ReshareContext, VerifyError> {
        let (server, index) = (signed.server, usize::from(signed.server));
        let descriptor = match signed.step {
            ReshareStep::Dealing(_) => current.members.get(index).map(|it| &it.descriptor),
            _ => self.request.descriptors.get(index),
        };
        let identity_key = descriptor.ok_or(ChangeError::WrongReshareStep)?.identity_key;
        let is_next = match &signed.step {
            ReshareStep::Announcement(Announcement { signing_key, .. }) => {
                let announced_keys = self.announcements.values().map(|it| it.signing_key);
                let mut keys =
                    current.members.iter().map(|it| it.signing_key).chain(announced_keys);
                self.takes_announcement(server) && keys.all(|key| key != *signing_key)
            }
            ReshareStep::Dealing(_) if header_version == 1 => self.lacks_dealing(current, server),
            ReshareStep::Dealing(_) => self.takes_dealing(current, server),
            ReshareStep::Rejection { dealer, dealing_digest } => {
                self.reshare.has_proofs
                    && self.dealings.get(dealer).map(Hashed::get_digest) == Some(*dealing_digest)
                    && self.rejections.get(dealer).is_none_or(|members| !members.contains(server))
            }
            ReshareStep::Confirmation { dealings_digest, polynomial } => {
                self.takes_confirmation(current, server)
                    && *dealings_digest == self.hash_dealings()
                    && polynomial.len() == usize::from(self.reshare.threshold)
            }
        };
        require(is_next, ChangeError::WrongReshareStep)?;
        Ok(ReshareContext { reshare: self.reshare, identity_key })
    }

    /// Returns the result once enough members have confirmed the same polynomial.
    pub(super) fn apply_step(
        &mut self,
        current: &Roster,
        time_ms: u64,
        signed: &SignedReshareStep,
    ) -> Option<ReshareResult> {
        let (server, member_count) = (signed.server, self.request.descriptors.len());
        match &signed.step {
            ReshareStep::Announcement(it) => {
                _ = self.announcements.insert(server, Hashed::new(*it))
            }
            ReshareStep::Dealing(dealing) => {
                self.dealings.insert(server, Hashed::new(dealing.clone()));
                self.progress_ms = Some(time_ms);
            }
            ReshareStep::Rejection { dealer, .. } => {
                let members = self.rejections.entry(*dealer).or_default();
                members.insert(server);
                if members.get_count() > get_fault_limit(member_count) {
                    self.dealings.remove(dealer);
                    self.confirmations.clear();
                }
            }
            ReshareStep::Confirmation { polynomial, .. } => {
                let digest = hash_labeled("qcf-v3-reshare-polynomial", polynomial);
                self.confirmations.insert(server, digest);
                let agreeing = self.confirmations.iter().filter(|(_, it)| **it == digest);
                let holders: Signers = agreeing.map(|(member, _)| *member).collect();
                if holders.get_count()
                    >= count_required_members(member_count, self.reshare.has_proofs)
                {
                    return Some(self.create_result(current, polynomial.clone(), holders));
                }
            }
        }
        None
    }

    /// Copying the logs may take a new member hours, so no timeout runs before it has announced.
    pub(super) fn advance_time(&mut self, current: &Roster, time_ms: u64, grace_ms: u64) {
        if !self.new_members.iter().all(|member| self.announcements.contains_key(&member)) {
            return;
        }
        let elapsed_ms = time_ms - *self.progress_ms.get_or_insert(time_ms);
        let (count, member_count) = (self.announcements.len(), self.request.descriptors.len());
        let can_prove = permits_proofs(current, member_count);
        let has_proofs = match self.number {
            0 if count == member_count => false,
            0 if can_prove && count >= get_quorum(member_count) && elapsed_ms >= grace_ms => true,
            0 => return,
            _ if self.reshare.has_proofs => return,
            number if elapsed_ms >= grace_ms << (number - 1).min(MAX_DOUBLING_COUNT) => can_prove,
            _ => return,
        };
        self.number += 1;
        self.reshare =
            create_reshare(self.request.compute_attempt_id(self.number), member_count, has_proofs);
        self.progress_ms = Some(time_ms);
        self.dealings.clear();
        self.confirmations.clear();
    }

    pub(super) fn compute_digest(&self) -> Digest {
        let Self {
            request,
            number,
            reshare,
            new_members,
            progress_ms,
            announcements,
            dealings,
            rejections,
            confirmations,
        } = self;
        let fields = (number, reshare, new_members, progress_ms, rejections, confirmations);
        let digests = (request.get_digest(), hash_entries(announcements), hash_entries(dealings));
        hash_labeled("qcf-v3-reshare-state", &(fields, digests))
    }

    fn create_result(
        &self,
        current: &Roster,
        polynomial: Vec<G1Bytes>,
        holders: Signers,
    ) -> ReshareResult {
        let has_all = holders.get_count() == self.request.descriptors.len();
        let dealings = self.list_dealings(current).into_iter().filter(|_| !has_all);
        ReshareResult {
            terms: self.request.terms,
            roster: self.create_roster(current, polynomial),
            reshare: self.reshare,
            dealings: dealings
                .map(|(dealer, it)| {
                    (dealer, it.extract_ciphertexts(|member| !holders.contains(member)))
                })
                .collect(),
        }
    }
}

fn hash_entries<T>(entries: &BTreeMap<ServerIndex, Hashed<T>>) -> Digest {
    let digests = entries.iter().map(|(server, entry)| (server, entry.get_digest()));
    hash_labeled("qcf-v3-reshare-entries", &Vec::from_iter(digests))
}
