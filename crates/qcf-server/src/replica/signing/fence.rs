//! Keeps a server that has started from signing until it cannot contradict a vote of an earlier
//! run.
//!
//! The vote journal lives with the keys, so a lost or restored data directory forgets no vote. A
//! restored image of the whole disk does, and the server cannot tell. So every start is fenced, and
//! one of three things lifts the fence:
//!
//! - A finalized block holds a nonce that this run drew. No later view had begun before this run,
//!   so the server signs in those views only. This is the normal case, and trusts nobody.
//! - The block that ends an epoch holds a readiness statement of this run. The next epoch then
//!   began after this run, so a new member signs from its first view.
//! - The network makes no progress, as after a power loss everywhere, and a quorum, counting this
//!   server, has answered without showing a later checkpoint or a vote that the journal lacks.
//!
//! The last rule trusts the journal: every peer that answers may be faulty or may have missed the
//! lost votes. So it does not apply under a pending [`RestoreMark`], which `vote_loss` also sets once
//! it detects a restore. A server that was restored without either counts as faulty.

use std::{cmp::Ordering, collections::BTreeMap, sync::Arc};

use qcf_ceremony::RestoreMark;
use qcf_consensus::votes::VoteSummary;
use qcf_protocol::{NonceProof, ServerIndex};
use tokio::sync::oneshot::{self, error::TryRecvError};

use crate::replica::{Tip, pending::nonces::NonceReply};

#[derive(Default)]
pub struct SigningFence {
    /// `None` while the fence stands.
    first_signable_view: Option<u64>,
    nonce: Option<oneshot::Receiver<(Arc<Tip>, NonceProof)>>,
    /// The peers that have responded in this epoch, each with the votes that the journal lacked
    /// then.
    responses: BTreeMap<ServerIndex, Vec<VoteSummary>>,
    restore_mark: Option<RestoreMark>,
}

pub struct FenceConditions {
    pub epoch: u64,
    pub quorum: usize,
    pub committed_view: u64,
    /// Whether the network commits nothing, and no peer has shown a later checkpoint.
    pub is_network_stalled: bool,
}

pub enum FenceAction {
    /// Draw a nonce, and send its proof to this reply once a block holds it.
    CommitNonce(NonceReply),
    Lifted {
        first_signable_view: u64,
    },
}

impl SigningFence {
    pub fn new(restore_mark: Option<RestoreMark>) -> Self {
        if restore_mark == Some(RestoreMark::Pending) {
            tracing::warn!(
                "restored from a copy; signing nothing until the other servers finalize a new block"
            );
        }
        Self { restore_mark, ..Self::default() }
    }

    /// Returns the mark to store, once, after the fence of a restored server is lifted. `epoch` is
    /// the current one.
    pub fn resolve_restore_mark(&mut self, epoch: u64) -> Option<RestoreMark> {
        let first_signable_view = self.first_signable_view?;
        let mark = self.restore_mark.as_mut().filter(|mark| **mark == RestoreMark::Pending)?;
        *mark = RestoreMark::Resolved { epoch, first_signable_view };
        Some(*mark)
    }

    pub fn get_restore_mark(&self) -> Option<RestoreMark> {
        self.restore_mark
    }

    /// Returns whether a resolved mark already keeps this server from signing in `view` of `epoch`.
    pub fn is_view_excluded(&self, epoch: u64, view: u64) -> bool {
        let required = RestoreMark::Resolved { epoch, first_signable_view: view.saturating_add(1) };
        self.restore_mark.is_some_and(|mark| mark != RestoreMark::Pending && mark.covers(required))
    }

    /// The journal provably lacks a vote, and so may lack any.
    pub fn mark_restored(&mut self) {
        assert!(!self.is_lifted(), "a restore was detected after the fence was lifted");
        self.restore_mark = Some(RestoreMark::Pending);
    }

    pub fn count_responses(&self) -> usize {
        self.responses.len()
    }

    /// Returns the votes that the journal lacked when a peer showed them, each with that peer.
    pub fn list_shown_votes(&self) -> impl Iterator<Item = (ServerIndex, VoteSummary)> {
        self.responses.iter().flat_map(|(&peer, votes)| votes.iter().map(move |&vote| (peer, vote)))
    }

    pub fn get_first_signable_view(&self) -> Option<u64> {
        self.first_signable_view
    }

    pub fn is_lifted(&self) -> bool {
        self.first_signable_view.is_some()
    }

    /// A run that has lifted the fence knows that no earlier run voted in a later epoch.
    pub fn enter_epoch(&mut self) {
        self.first_signable_view = self.first_signable_view.map(|_| 0);
        self.responses.clear();
    }

    pub fn clear_responses(&mut self) {
        self.responses.clear();
    }

    /// The epoch that was just entered provably began after this run did.
    pub fn lift_for_new_epoch(&mut self) {
        self.lift_fence(0);
    }

    /// `peer` holds `forgotten_votes` of this server, which are verified and not in its journal.
    /// They still count after a later response that omits them.
    pub fn record_response(
        &mut self,
        peer: ServerIndex,
        forgotten_votes: Vec<VoteSummary>,
        committed_view: u64,
    ) {
        assert!(!self.is_lifted(), "a response was recorded after the fence was lifted");
        let votes = self.responses.entry(peer).or_default();
        votes.retain(|vote| vote.view > committed_view && !forgotten_votes.contains(vote));
        votes.extend(forgotten_votes);
    }

    /// `has_cast` says whether the vote journal holds a vote.
    pub fn poll_fence(
        &mut self,
        conditions: &FenceConditions,
        has_cast: impl Fn(&VoteSummary) -> bool,
    ) -> Option<FenceAction> {
        assert!(!self.is_lifted(), "the fence was polled after it was lifted");
        let journaled_view = self.find_first_journaled_view(conditions.epoch);
        let journaled_view =
            journaled_view.filter(|_| self.is_journal_confirmed(conditions, has_cast));
        let first_signable_view = match self.nonce.as_mut().map(oneshot::Receiver::try_recv) {
            Some(Ok((tip, _))) => {
                let (epoch, view) = (tip.checkpoint.header.epoch, tip.checkpoint.certificate.view);
                assert!(epoch <= conditions.epoch, "a block of the unknown epoch {epoch}");
                if epoch == conditions.epoch { view + 1 } else { 0 }
            }
            _ if let Some(view) = journaled_view => view,
            Some(Err(TryRecvError::Empty)) => return None,
            Some(Err(TryRecvError::Closed)) | None => {
                let (reply, receiver) = oneshot::channel();
                self.nonce = Some(receiver);
                return Some(FenceAction::CommitNonce(reply));
            }
        };
        self.lift_fence(first_signable_view);
        Some(FenceAction::Lifted { first_signable_view })
    }

    fn lift_fence(&mut self, first_signable_view: u64) {
        (self.first_signable_view, self.nonce) = (Some(first_signable_view), None);
        self.responses.clear();
    }

    /// Returns the view of `epoch` from which on no known restore has lost a vote.
    fn find_first_journaled_view(&self, epoch: u64) -> Option<u64> {
        match self.restore_mark {
            None => Some(0),
            Some(RestoreMark::Pending) => None,
            Some(RestoreMark::Resolved { epoch: marked_epoch, first_signable_view }) => {
                match epoch.cmp(&marked_epoch) {
                    Ordering::Less => None,
                    Ordering::Equal => Some(first_signable_view),
                    Ordering::Greater => Some(0),
                }
            }
        }
    }

    fn is_journal_confirmed(
        &self,
        conditions: &FenceConditions,
        has_cast: impl Fn(&VoteSummary) -> bool,
    ) -> bool {
        let mut votes = self.responses.values().flatten();
        conditions.is_network_stalled
            && self.responses.len() + 1 >= conditions.quorum
            && votes.all(|vote| {
                vote.view <= conditions.committed_view
                    || has_cast(vote)
                    || self.is_view_excluded(vote.epoch, vote.view)
            })
    }
}

#[cfg(test)]
mod tests {
    use qcf_protocol::{
        VoteSubject,
        merkle::{Tree, hash_leaf},
    };

    use super::*;
    use crate::replica::testing::Fixture;

    const STALLED: FenceConditions =
        FenceConditions { epoch: 0, quorum: 3, committed_view: 5, is_network_stalled: true };
    const RUNNING: FenceConditions = FenceConditions { is_network_stalled: false, ..STALLED };

    fn create_vote(view: u64) -> VoteSummary {
        VoteSummary { epoch: 0, view, subject: VoteSubject::Nullify }
    }

    /// Polls a new fence, and commits its nonce in view 7 of epoch 0.
    fn create_fence_with_committed_nonce() -> SigningFence {
        let (fixture, mut fence) = (Fixture::new(4), SigningFence::default());
        let Some(FenceAction::CommitNonce(reply)) = fence.poll_fence(&RUNNING, |_| false) else {
            panic!("the fence drew no nonce");
        };
        assert!(fence.poll_fence(&RUNNING, |_| false).is_none());
        let executed = fixture.build_block(fixture.chain.get_committed(), 7, Vec::new());
        let tip = Tip {
            network: fixture.epoch.network.clone(),
            checkpoint: fixture.test.certify(executed.block.header.clone()),
            membership: None,
            ledger: executed.ledger.clone(),
            upload_slots: Default::default(),
        };
        let proof = Tree::new(vec![hash_leaf(&[])]).prove_leaf(0);
        let _ =
            reply.send((Arc::new(tip), NonceProof { in_server: proof.clone(), in_block: proof }));
        fence
    }

    #[test]
    fn a_committed_nonce_allows_only_later_views_and_every_view_of_later_epochs() {
        let mut fence = create_fence_with_committed_nonce();
        fence.poll_fence(&RUNNING, |_| false);
        assert_eq!(fence.get_first_signable_view(), Some(8));
        fence.enter_epoch();
        assert_eq!(fence.get_first_signable_view(), Some(0));

        let mut fence = create_fence_with_committed_nonce();
        fence.enter_epoch();
        assert!(!fence.is_lifted());
        fence.poll_fence(&FenceConditions { epoch: 1, ..RUNNING }, |_| false);
        assert_eq!(fence.get_first_signable_view(), Some(0));
    }

    #[test]
    fn without_a_nonce_it_takes_a_stall_and_the_responses_of_a_quorum_in_this_epoch() {
        let mut fence = SigningFence::default();
        fence.record_response(1, Vec::new(), 5);
        fence.enter_epoch();
        fence.record_response(2, Vec::new(), 5);
        fence.record_response(2, Vec::new(), 5);
        fence.poll_fence(&STALLED, |_| false);
        assert!(!fence.is_lifted(), "one peer counted as a quorum");
        fence.record_response(1, Vec::new(), 5);
        fence.poll_fence(&RUNNING, |_| false);
        assert!(!fence.is_lifted(), "the network is not stalled");
        fence.poll_fence(&STALLED, |_| false);
        assert_eq!(fence.get_first_signable_view(), Some(0));
    }

    #[test]
    fn a_stall_lets_a_restored_server_sign_only_in_views_after_its_nonce() {
        let create_mark = |epoch| RestoreMark::Resolved { epoch, first_signable_view: 8 };
        let mut fence = create_fence_with_committed_nonce();
        fence.restore_mark = Some(RestoreMark::Pending);
        assert_eq!(fence.resolve_restore_mark(0), None);
        fence.poll_fence(&RUNNING, |_| false);
        assert_eq!([(); 2].map(|()| fence.resolve_restore_mark(0)), [Some(create_mark(0)), None]);

        let marks = [RestoreMark::Pending, create_mark(2), create_mark(1), create_mark(0)];
        let views = marks.map(|mark| {
            let mut fence = SigningFence::new(Some(mark));
            (1..4).for_each(|peer| fence.record_response(peer, Vec::new(), 5));
            fence.poll_fence(&FenceConditions { epoch: 1, ..STALLED }, |_| true);
            fence.get_first_signable_view()
        });
        assert_eq!(views, [None, None, Some(8), Some(0)]);
    }

    #[test]
    fn a_forgotten_vote_holds_the_fence_until_it_is_replayed_or_its_view_is_committed() {
        for (committed_view, is_replayed, expected) in
            [(5, false, false), (5, true, true), (6, false, true)]
        {
            let mut fence = SigningFence::default();
            fence.record_response(1, vec![create_vote(6)], 5);
            fence.record_response(1, Vec::new(), 5);
            fence.record_response(2, Vec::new(), 5);
            fence.poll_fence(&FenceConditions { committed_view, ..STALLED }, |_| is_replayed);
            assert_eq!(
                fence.is_lifted(),
                expected,
                "view {committed_view}, replayed: {is_replayed}"
            );
        }
    }
}
