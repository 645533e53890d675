//! One attempt at a reshare: announcements, then dealings with their complaints, and then deliveries.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qcf_crypto::{
    hash::hash_labeled,
    ibe::G1Bytes,
    reshare::{Dealing, Delivery, Reshare},
};
use qcf_protocol::{
    ChangeError, Descriptor, Digest, Member, Roster, ServerIndex, Signers, VerifyError,
    change::reshare::{
        Announcement, ReshareStage, ReshareStep, SignedReshareStep, compute_attempt_id,
        count_required_helpers, create_reshare,
    },
    error::require,
};

use super::{ReshareContext, ReshareRequest, ReshareResult};
use crate::ledger::mixing::Hashed;

/// An attempt without progress for this many grace periods has failed. That happens if helpers restart
/// during it, or if faulty servers become helpers while honest ones are late, and then do nothing.
const TIMEOUT_GRACE_COUNT: u64 = 3;
/// The grace period doubles with each failure, this often at most.
const MAX_DOUBLING_COUNT: u32 = 3;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attempt {
    pub request: Hashed<ReshareRequest>,
    pub failure_count: u32,
    pub reshare: Reshare,
    /// The members that the current roster lacks. They have no signing key to keep, so all must announce.
    pub new_members: Signers,
    /// When the last new member announced, dealing began, or the dealings last changed.
    progress_ms: Option<u64>,
    /// Fixed once `is_dealing`.
    pub announcements: BTreeMap<ServerIndex, Hashed<Announcement>>,
    is_dealing: bool,
    pub dealings: BTreeMap<ServerIndex, Hashed<Dealing>>,
    /// The dealers against which a complaint was valid.
    excluded_dealers: Signers,
    /// Each with the polynomial that its helper has computed from `dealings`.
    deliveries: BTreeMap<ServerIndex, Hashed<(Vec<G1Bytes>, Delivery)>>,
}

impl Attempt {
    pub(super) fn new(
        request: Hashed<ReshareRequest>,
        current: &Roster,
        failure_count: u32,
    ) -> Self {
        let id = compute_attempt_id(request.terms.proposal_digest, failure_count);
        let members = (0..).zip(&request.descriptors);
        let new_members = members.filter(|(_, it)| current.find_index(&it.identity_key).is_none());
        Self {
            reshare: create_reshare(id, current, request.descriptors.len()),
            new_members: new_members.map(|(index, _)| index).collect(),
            request,
            failure_count,
            progress_ms: None,
            announcements: BTreeMap::new(),
            is_dealing: false,
            dealings: BTreeMap::new(),
            excluded_dealers: Signers::default(),
            deliveries: BTreeMap::new(),
        }
    }

    pub fn has_all_new_members(&self) -> bool {
        self.new_members.iter().all(|member| self.announcements.contains_key(&member))
    }

    pub fn takes_announcement(&self, member: ServerIndex) -> bool {
        !self.is_dealing && !self.announcements.contains_key(&member)
    }

    pub fn takes_dealing(&self, dealer: ServerIndex) -> bool {
        self.is_dealing
            && !self.has_all_dealings()
            && !self.dealings.contains_key(&dealer)
            && !self.excluded_dealers.contains(dealer)
    }

    pub fn takes_delivery(&self, helper: ServerIndex) -> bool {
        self.has_all_dealings()
            && self.announcements.contains_key(&helper)
            && !self.deliveries.contains_key(&helper)
    }

    /// Returns what a delivery refers to.
    pub fn hash_dealings(&self) -> Digest {
        hash_entries(&self.dealings)
    }

    /// Returns the old share index and the commitments of each dealer.
    pub fn list_dealers(&self, current: &Roster) -> Vec<(u16, Vec<G1Bytes>)> {
        let dealings = self.dealings.iter().map(|(&dealer, dealing)| {
            (current.members[usize::from(dealer)].share_index, dealing.commitments.clone())
        });
        dealings.collect()
    }

    /// Returns the members of the next roster, once dealing has begun. One that has not announced a
    /// signing key keeps that of `current`.
    pub fn list_members(&self, current: &Roster) -> Vec<Member> {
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
        (0..).zip(&self.request.descriptors).map(create_member).collect()
    }

    pub(super) fn get_stage(&self) -> ReshareStage {
        if !self.is_dealing {
            ReshareStage::Announcing(self.announcements.keys().copied().collect())
        } else if !self.has_all_dealings() {
            ReshareStage::Dealing(self.dealings.keys().copied().collect())
        } else {
            ReshareStage::Delivering(self.deliveries.keys().copied().collect())
        }
    }

    /// Runs the cheap checks of a step of this attempt.
    pub(super) fn check_step(
        &self,
        current: &Roster,
        signed: &SignedReshareStep,
    ) -> Result<ReshareContext, VerifyError> {
        let (server, wrong_step) = (signed.server, ChangeError::WrongReshareStep);
        let descriptor = match signed.step {
            ReshareStep::Dealing(_) => {
                current.members.get(usize::from(server)).map(|it| &it.descriptor)
            }
            _ => self.request.descriptors.get(usize::from(server)),
        };
        let identity_key = descriptor.ok_or(ChangeError::WrongReshareStep)?.identity_key;
        let mut accused = None;
        let is_next = match &signed.step {
            ReshareStep::Announcement(Announcement { signing_key, helper_keys, .. }) => {
                let announced_keys = self.announcements.values().map(|it| it.signing_key);
                let mut keys =
                    current.members.iter().map(|it| it.signing_key).chain(announced_keys);
                self.takes_announcement(server)
                    && helper_keys.len() == current.members.len()
                    && keys.all(|key| key != *signing_key)
            }
            ReshareStep::Dealing(_) => self.takes_dealing(server),
            ReshareStep::Complaint(complaint) => {
                let dealing = (self.dealings.get(&complaint.dealer))
                    .filter(|dealing| dealing.get_digest() == complaint.dealing_digest);
                accused = dealing.zip(self.announcements.get(&server)).map(|(dealing, it)| {
                    (dealing.clone(), it.helper_keys[usize::from(complaint.dealer)])
                });
                accused.is_some()
            }
            ReshareStep::Delivery { dealings_digest, polynomial, delivery } => {
                self.takes_delivery(server)
                    && *dealings_digest == self.hash_dealings()
                    && polynomial.len() == usize::from(self.reshare.threshold)
                    && delivery.ciphertexts.len() == usize::from(self.reshare.member_count)
            }
        };
        require(is_next, wrong_step)?;
        Ok(ReshareContext { reshare: self.reshare, identity_key, accused })
    }

    /// Returns the result once enough helpers have delivered the same polynomial.
    pub(super) fn apply_step(
        &mut self,
        current: &Roster,
        time_ms: u64,
        signed: &SignedReshareStep,
    ) -> Option<ReshareResult> {
        match &signed.step {
            ReshareStep::Announcement(announcement) => {
                self.announcements.insert(signed.server, Hashed::new(announcement.clone()));
            }
            ReshareStep::Dealing(dealing) => {
                self.dealings.insert(signed.server, Hashed::new(dealing.clone()));
                self.progress_ms = Some(time_ms);
            }
            ReshareStep::Complaint(complaint) => {
                self.dealings.remove(&complaint.dealer);
                self.excluded_dealers.insert(complaint.dealer);
                self.deliveries.clear();
                self.progress_ms = Some(time_ms);
            }
            ReshareStep::Delivery { polynomial, delivery, .. } => {
                let entry = Hashed::new((polynomial.clone(), delivery.clone()));
                self.deliveries.insert(signed.server, entry);
                return self.find_result(current, polynomial);
            }
        }
        None
    }

    /// Copying the logs may take a new member hours, so no timeout runs before it has announced.
    pub(super) fn advance_time(&mut self, current: &Roster, time_ms: u64, grace_ms: u64) {
        if !self.has_all_new_members() {
            return;
        }
        let grace_ms = grace_ms << self.failure_count.min(MAX_DOUBLING_COUNT);
        let elapsed_ms = time_ms - *self.progress_ms.get_or_insert(time_ms);
        let count = self.announcements.len();
        let has_helpers = count == usize::from(self.reshare.member_count)
            || (elapsed_ms >= grace_ms && count >= count_required_helpers(&self.reshare));
        if !self.is_dealing && has_helpers {
            (self.is_dealing, self.progress_ms) = (true, Some(time_ms));
        } else if self.is_dealing && elapsed_ms >= TIMEOUT_GRACE_COUNT * grace_ms {
            let next = Self::new(self.request.clone(), current, self.failure_count + 1);
            *self = Self { excluded_dealers: self.excluded_dealers, ..next };
        }
    }

    pub(super) fn compute_digest(&self) -> Digest {
        let Self {
            request,
            failure_count,
            reshare,
            new_members,
            progress_ms,
            announcements,
            is_dealing,
            dealings,
            excluded_dealers,
            deliveries,
        } = self;
        let fields =
            (failure_count, reshare, new_members, progress_ms, is_dealing, excluded_dealers);
        let steps = (hash_entries(announcements), hash_entries(dealings), hash_entries(deliveries));
        hash_labeled("qcf-v3-reshare-state", &(request.get_digest(), fields, steps))
    }

    fn has_all_dealings(&self) -> bool {
        self.dealings.len() == usize::from(self.reshare.dealer_count)
    }

    fn find_result(&self, current: &Roster, polynomial: &[G1Bytes]) -> Option<ReshareResult> {
        let deliveries = self.deliveries.iter().filter(|(_, entry)| entry.0 == polynomial);
        (deliveries.clone().count() >= count_required_helpers(&self.reshare)).then(|| {
            ReshareResult {
                terms: self.request.terms,
                roster: Roster {
                    version: current.version + 1,
                    polynomial: polynomial.to_vec(),
                    members: self.list_members(current),
                },
                reshare: self.reshare,
                dealers: self.list_dealers(current),
                deliveries: deliveries.map(|(helper, entry)| (*helper, entry.1.clone())).collect(),
            }
        })
    }
}

fn hash_entries<T>(entries: &BTreeMap<ServerIndex, Hashed<T>>) -> Digest {
    let digests = entries.iter().map(|(server, entry)| (server, entry.get_digest()));
    hash_labeled("qcf-v3-reshare-entries", &Vec::from_iter(digests))
}
