//! Keeps a server that has started from signing until it cannot contradict a vote of an earlier
//! run.
//!
//! The vote journal lives with the keys, so a lost or restored data directory forgets no vote. A
//! restored image of the whole disk does, and the server cannot tell. So every start is fenced, and
//! one of two things lifts the fence:
//!
//! - A finalized block holds a nonce that this run drew. No later view had begun before this run,
//!   so the server signs in those views only. This is the normal case, and trusts nobody.
//! - The network makes no progress, as after a power loss everywhere, and a quorum, counting this
//!   server, has answered without showing a later checkpoint or a vote that the journal lacks.

use std::{collections::BTreeMap, sync::Arc};

use qcf_consensus::{Runtime, votes::VoteSummary};
use qcf_protocol::{Nonce, NonceProof, ServerIndex};
use rand::RngExt;
use tokio::sync::oneshot::{self, error::TryRecvError};

use super::{Replica, Tip};

#[derive(Default)]
pub struct Fence {
    /// `None` while the fence stands.
    first_signable_view: Option<u64>,
    nonce: Option<oneshot::Receiver<(Arc<Tip>, NonceProof)>>,
    /// The peers that have answered in this epoch, each with the votes that the journal lacked
    /// then.
    answers: BTreeMap<ServerIndex, Vec<VoteSummary>>,
}

impl Fence {
    pub fn get_first_signable_view(&self) -> Option<u64> {
        self.first_signable_view
    }

    pub fn is_lifted(&self) -> bool {
        self.first_signable_view.is_some()
    }

    /// A run that has lifted the fence knows that no earlier run voted in a later epoch.
    pub fn enter_epoch(&mut self) {
        self.first_signable_view = self.first_signable_view.map(|_| 0);
        self.answers.clear();
    }
}

impl<E: Runtime> Replica<E> {
    pub(super) fn record_held_votes(&mut self, peer: ServerIndex, held_votes: &[Vec<u8>]) {
        let committed_view = self.get_committed_view();
        if let Some(engine) = self.engine.as_ref().filter(|_| !self.fence.is_lifted()) {
            let forgotten_votes = engine.find_forgotten_votes(peer, held_votes, committed_view);
            let votes = self.fence.answers.entry(peer).or_default();
            votes.retain(|vote| vote.view > committed_view && !forgotten_votes.contains(vote));
            votes.extend(forgotten_votes);
        }
    }

    pub(super) fn try_lift_fence(&mut self) {
        if self.fence.is_lifted()
            || self.epoch.keys.is_none()
            || self.engine.is_none()
            || self.recovery.is_transferring()
        {
            return;
        }
        let first_view =
            self.poll_fence_nonce().or_else(|| self.is_journal_confirmed().then_some(0));
        if let Some(first_view) = first_view {
            tracing::info!(
                height = self.chain.get_committed().height,
                first_view,
                "caught up; voting"
            );
            self.fence = Fence { first_signable_view: Some(first_view), ..Fence::default() };
            self.start_engine();
        }
    }

    fn poll_fence_nonce(&mut self) -> Option<u64> {
        match self.fence.nonce.as_mut().map(oneshot::Receiver::try_recv) {
            Some(Ok((tip, _)))
                if tip.checkpoint.header.epoch == self.network.get_config().epoch =>
            {
                Some(tip.checkpoint.certificate.view + 1)
            }
            Some(Ok(_)) => Some(0),
            Some(Err(TryRecvError::Empty)) => None,
            Some(Err(TryRecvError::Closed)) | None => {
                let (reply, receiver) = oneshot::channel();
                self.nonces.insert(Nonce(self.context.random()), reply);
                self.fence.nonce = Some(receiver);
                None
            }
        }
    }

    fn is_journal_confirmed(&self) -> bool {
        let committed_view = self.get_committed_view();
        let is_known = |vote: &VoteSummary| {
            vote.view <= committed_view
                || self.engine.as_ref().is_some_and(|engine| engine.has_cast(vote))
        };
        self.is_stalled()
            && !self.is_behind()
            && self.fence.answers.len() + 1 >= self.network.get_config().roster.get_quorum()
            && self.fence.answers.values().flatten().all(is_known)
    }
}
