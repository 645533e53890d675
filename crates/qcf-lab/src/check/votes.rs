//! An honest server signs no two conflicting votes in a view, and no vote for an invalid block.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, bail};
use qcf_crypto::multisig;
use qcf_protocol::{Digest, VoteSubject};

use super::{
    evidence::{Evidence, Line},
    verdict::Findings,
};
use crate::history::{BlockDefect, SignedVote, VotesEntry};

/// By epoch, view and digest.
type InvalidBlocks = HashMap<(u64, u64, Digest), BlockDefect>;

pub fn check_votes(evidence: &Evidence) -> Findings {
    let invalid_blocks: InvalidBlocks = (evidence.invalid_blocks.iter())
        .map(|entry| ((entry.epoch, entry.view, entry.block), entry.defect))
        .collect();
    let mut findings = Findings::default();
    for line @ Line { entry: VotesEntry { server, votes }, .. } in &evidence.votes {
        let mut views = BTreeMap::<_, Vec<_>>::new();
        votes
            .0
            .iter()
            .for_each(|vote| views.entry((vote.epoch, vote.view)).or_default().push(vote));
        if evidence.is_honest(*server) {
            // Only votes that break a rule need a valid signature. One more shows that the others
            // would have served as evidence.
            findings.check_items(votes.0.first(), |vote| {
                line.add_context(verify_vote(evidence, *server, vote))
            });
            findings.check_items(views.values(), |votes| {
                line.add_context(check_view(evidence, &invalid_blocks, *server, votes))
            });
        } else {
            let is_proven = |votes: &&Vec<_>| {
                find_conflict(votes).is_some_and(|pair| {
                    pair.iter().all(|vote| verify_vote(evidence, *server, vote).is_ok())
                })
            };
            let view_count = views.values().filter(is_proven).count();
            let note = format!("Byzantine server {server} signed twice in {view_count} views");
            findings.notes.extend((view_count > 0).then_some(note));
        }
    }
    if !invalid_blocks.is_empty() {
        findings.notes.push(format!("leaders proposed {} invalid blocks", invalid_blocks.len()));
    }
    findings
}

/// `votes` are those of one view.
fn check_view(
    evidence: &Evidence,
    invalid_blocks: &InvalidBlocks,
    server: usize,
    votes: &[&SignedVote],
) -> Result<()> {
    if let Some(pair @ [first, second]) = find_conflict(votes) {
        pair.iter().try_for_each(|vote| verify_vote(evidence, server, vote))?;
        bail!(
            "honest server {server} signed both {:?} and {:?} in view {} of epoch {}",
            first.subject,
            second.subject,
            first.view,
            first.epoch
        );
    }
    for vote @ SignedVote { epoch, view, subject, .. } in votes {
        if let VoteSubject::Notarize { block, .. } | VoteSubject::Finalize { block, .. } = subject
            && let Some(defect) = invalid_blocks.get(&(*epoch, *view, *block))
        {
            verify_vote(evidence, server, vote)?;
            bail!(
                "honest server {server} voted for a block with {defect:?} in view {view} of epoch {epoch}"
            );
        }
    }
    Ok(())
}

/// A server may give up a view after it has voted for a block, and may finalize another block than
/// the one that it voted for, once a quorum has notarized that one.
fn find_conflict<'a>(votes: &[&'a SignedVote]) -> Option<[&'a SignedVote; 2]> {
    use VoteSubject::*;
    let mut pairs = votes.iter().flat_map(|first| votes.iter().map(|second| [*first, *second]));
    pairs.find(|[first, second]| match (first.subject, second.subject) {
        (Notarize { .. }, Notarize { .. }) | (Finalize { .. }, Finalize { .. }) => {
            first.subject != second.subject
        }
        (Nullify, Finalize { .. }) => true,
        _ => false,
    })
}

fn verify_vote(evidence: &Evidence, server: usize, vote: &SignedVote) -> Result<()> {
    let SignedVote { epoch, view, subject, signature } = vote;
    let verify = || {
        let keys = evidence.network.get_signing_keys(*epoch)?;
        let message = subject.encode_message(evidence.network.get_id(), *epoch, *view);
        anyhow::Ok(multisig::verify(keys.get(server), &message, signature)?)
    };
    verify().with_context(|| {
        format!("the vote of server {server} in view {view} has an invalid signature")
    })
}
