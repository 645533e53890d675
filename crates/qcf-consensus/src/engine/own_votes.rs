//! What an engine knows of this server's earlier votes, which it must never contradict.

use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::Epochable;
use commonware_cryptography::certificate::Scheme as _;
use qcf_protocol::{ServerIndex, VoteSubject};

use super::Engine;
use crate::{
    blocklist::Misbehavior,
    held_votes::HELD_VOTE_COUNT,
    votes::{EngineVote, VoteSummary, get_attestation, summarize_vote},
};

/// What an engine has found in the vote journal.
#[derive(Clone, Copy, Debug)]
pub struct JournalState {
    /// The highest view in which an earlier run may have voted if the journal is intact, or 0.
    pub opened_view: u64,
    /// The same for the epoch before. Only a fenced engine without a certificate of its own epoch reads it.
    pub previous_opened_view: Option<u64>,
    /// Whether [`Engine::has_forgotten`] is final.
    pub is_replayed: bool,
}

impl Engine {
    /// Returns a view above which this server has cast no finalize vote in the epoch. Returns `None`
    /// behind the fence, and until the journal is replayed.
    pub fn get_finalize_bound(&self) -> Option<u64> {
        self.scheme.get_finalize_bound().get_view().filter(|_| !self.scheme.is_fenced())
    }

    /// Returns the votes among `held_votes` that are above `view`, carry this server's valid
    /// signature and are not in its journal. Any one proves that the journal was rolled back or
    /// is still replaying.
    ///
    /// `peer` holds only what this server sent to it, so an invalid signature blocks it.
    pub fn find_forgotten_votes(
        &self,
        peer: ServerIndex,
        held_votes: &[Vec<u8>],
        view: u64,
    ) -> Vec<VoteSummary> {
        let own_participant = self.scheme.me().map(|me| me.index());
        let votes = held_votes
            .iter()
            .take(HELD_VOTE_COUNT)
            .filter_map(|bytes| EngineVote::decode(Bytes::copy_from_slice(bytes)).ok());
        let check_vote = |vote: EngineVote| {
            let summary = summarize_vote(self.scheme.get_epoch(), &vote);
            let attestation = get_attestation(&vote);
            let is_unknown = Some(attestation.signer) == own_participant
                && vote.epoch().get() == summary.epoch
                && summary.view > view
                && !self.has_cast(&summary);
            // Ignoring a blocked peer is safe: it could have withheld the votes.
            if !is_unknown || self.blocklist.is_blocked(peer) {
                return None;
            }
            if !self.scheme.verify_vote(summary.view, summary.subject, attestation) {
                self.blocklist.block_peer(peer, Misbehavior::ForgedVote);
                return None;
            }
            Some(summary)
        };
        votes.filter_map(check_vote).collect()
    }

    /// Returns whether `vote` is among the latest votes in this server's journal.
    pub fn has_cast(&self, vote: &VoteSummary) -> bool {
        self.scheme.get_cast_votes().contains(vote.view, vote.subject)
    }

    /// Returns whether this server could still contradict its own `vote`: the journal lacks it, and
    /// its view is not final.
    pub fn has_forgotten(&self, vote: &VoteSummary) -> bool {
        !self.has_cast(vote) && vote.view > self.scheme.lock_certificates().get_finalized_view()
    }

    /// Keeps this engine and its successors from contradicting `vote`, which is this server's.
    pub fn adopt_vote(&self, vote: &VoteSummary) {
        if matches!(vote.subject, VoteSubject::Finalize { .. }) {
            self.scheme.get_finalize_bound().include_view(vote.view);
        }
        self.scheme.get_cast_votes().insert(vote.view, vote.subject);
    }

    /// Returns `None` until the engine has opened the journal.
    pub fn get_journal_state(&self) -> Option<JournalState> {
        Some(JournalState {
            opened_view: *self.scheme.get_cast_votes().opened_view.get()?,
            previous_opened_view: self.scheme.get_cast_votes().previous_opened_view.get().copied(),
            is_replayed: self.scheme.get_finalize_bound().get_view().is_some(),
        })
    }
}
