//! The latest votes that each server sent here, to return to it when it restarts.

use std::collections::BTreeMap;

use bytes::Bytes;
use qcf_protocol::{Digest, ServerIndex, VoteSubject};

use crate::{
    blocklist::Misbehavior,
    votes::{DoubleVote, VoteSummary, get_vote_signature},
};

/// The three votes of a view, and one of the view before.
pub(crate) const HELD_VOTE_COUNT: usize = 4;

/// The votes of one server. Their signatures are not checked.
#[derive(Clone, Default)]
pub(crate) struct HeldVotes(BTreeMap<(u64, VoteKind), (VoteSubject, Bytes)>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum VoteKind {
    Notarize,
    Nullify,
    Finalize,
}

impl HeldVotes {
    /// Holds `content`, the encoding of `vote`. Fails if an honest server would not have cast both
    /// it and a held vote.
    pub(crate) fn insert(&mut self, vote: &VoteSummary, content: &[u8]) -> Result<(), Misbehavior> {
        let (kind, excluded_kind) = match vote.subject {
            VoteSubject::Notarize { .. } => (VoteKind::Notarize, None),
            VoteSubject::Nullify => (VoteKind::Nullify, Some(VoteKind::Finalize)),
            VoteSubject::Finalize { .. } => (VoteKind::Finalize, Some(VoteKind::Nullify)),
        };
        let view = vote.view;
        // A BLS signature is unique, so a repeated vote has the same bytes.
        let replaced = self.0.insert((view, kind), (vote.subject, Bytes::copy_from_slice(content)));
        let has_conflict = replaced.is_some_and(|(_, replaced)| replaced != content)
            || excluded_kind.is_some_and(|kind| self.0.contains_key(&(view, kind)));
        if self.0.len() > HELD_VOTE_COUNT {
            self.0.pop_first();
        }
        if has_conflict { Err(Misbehavior::ConflictingVotes { view }) } else { Ok(()) }
    }

    pub(crate) fn has_voted_for(&self, view: u64, expected: &Digest) -> bool {
        let vote = self.0.get(&(view, VoteKind::Notarize));
        matches!(vote, Some((VoteSubject::Notarize { block, .. }, _)) if block == expected)
    }

    /// Returns `vote`, whose encoding is `content`, with a held vote that conflicts with it.
    pub(crate) fn find_conflict(
        &self,
        signer: ServerIndex,
        vote: &VoteSummary,
        content: &[u8],
    ) -> Option<DoubleVote> {
        let second = (vote.subject, get_vote_signature(content)?);
        self.0.iter().filter(|((view, _), _)| *view == vote.view).find_map(
            |(_, (subject, held))| {
                let votes = [(*subject, get_vote_signature(held)?), second];
                Some(DoubleVote { signer, view: vote.view, votes })
                    .filter(DoubleVote::is_conflicting)
            },
        )
    }

    pub(crate) fn list_votes(&self) -> Vec<Vec<u8>> {
        self.0.values().map(|(_, content)| content.to_vec()).collect()
    }
}
