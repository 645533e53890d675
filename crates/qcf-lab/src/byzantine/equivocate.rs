//! Shows two histories. Half of the peers get the honest messages. The other half get a valid twin
//! of each proposal, signed votes that conflict with the honest ones, and no certificate. In its
//! own views, one peer of the first half gets both versions.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use qcf_consensus::{
    Channel, PeerKey,
    votes::{VoteSummary, decode_vote},
};
use qcf_crypto::hash::hash_labeled;
use qcf_protocol::{Block, Body, Digest, Submission, VoteSubject, mixing::Transaction};
use qcf_server::replica::messages::{
    ProposalMessage, RecordKey, decode_message, encode_message, to_record_key,
};

use super::behavior::{Behavior, Server};

const MAX_TWIN_COUNT: usize = 64;

#[derive(Default)]
pub struct Equivocate {
    /// The candidates for the block that is being built. A compact proposal names them only by
    /// key.
    submissions: Mutex<HashMap<RecordKey, Submission>>,
    transactions: Mutex<HashMap<RecordKey, Arc<Transaction>>>,
    /// The digest of the twin of each recent proposal, by epoch and view.
    twins: Mutex<BTreeMap<(u64, u64), Digest>>,
}

impl Behavior for Equivocate {
    fn admits_submission(&self, _server: &Server, submission: &Submission) -> bool {
        self.submissions.lock().insert(to_record_key(&submission.compute_id()), submission.clone());
        true
    }

    fn admits_transaction(&self, _server: &Server, transaction: &Transaction) -> bool {
        self.transactions
            .lock()
            .insert(to_record_key(&transaction.compute_id()), transaction.clone().into());
        true
    }

    fn send_message(&self, server: &Server, channel: Channel, peers: &[PeerKey], bytes: Bytes) {
        let lies = match channel {
            Channel::Proposals => self.create_twin_proposal(&bytes).map(|twin| vec![twin]),
            Channel::Votes => {
                decode_vote(&bytes).and_then(|vote| self.sign_conflicts(server, vote))
            }
            Channel::Certificates => Some(Vec::new()),
            _ => None,
        };
        let Some(lies) = lies else { return server.peer_sender.send(channel, peers, bytes) };
        let deceived_half: Vec<_> = server.list_peers().into_iter().step_by(2).collect();
        let (mut deceived, others): (Vec<_>, Vec<_>) =
            peers.iter().partition(|peer| deceived_half.contains(peer));
        // Two versions are evidence on which a peer disconnects this server, so only one gets both.
        let is_own_view = channel == Channel::Proposals
            || decode_vote(&bytes).is_some_and(|vote| server.is_own_view(vote.view));
        deceived.extend(others.first().filter(|_| is_own_view));
        server.peer_sender.send(channel, &others, bytes);
        for lie in lies.into_iter().filter(|_| !deceived.is_empty()) {
            server.send_lie(channel, &deceived, lie);
        }
    }
}

impl Equivocate {
    fn create_twin_proposal(&self, bytes: &[u8]) -> Option<Bytes> {
        let submissions = std::mem::take(&mut *self.submissions.lock());
        let transactions = std::mem::take(&mut *self.transactions.lock());
        let mut message = decode_message(bytes)?;
        let twin = match &mut message {
            ProposalMessage::Whole(block) => {
                *block = Arc::new(create_twin(Block::clone(block)));
                block.header.clone()
            }
            ProposalMessage::Compact(compact) => {
                let body = Body {
                    submissions: compact
                        .submissions
                        .iter()
                        .map(|(key, _)| submissions.get(key).cloned())
                        .collect::<Option<_>>()?,
                    transactions: compact
                        .transactions
                        .iter()
                        .map(|key| transactions.get(key).cloned())
                        .collect::<Option<_>>()?,
                    nonce_roots: compact.nonce_roots.clone(),
                    change: compact.change.clone(),
                    ..Body::default()
                };
                let twin = create_twin(Block { header: compact.header.clone(), body });
                (compact.header, compact.nonce_roots) = (twin.header, twin.body.nonce_roots);
                compact.header.clone()
            }
        };
        let mut twins = self.twins.lock();
        twins.insert((twin.epoch, twin.view), twin.compute_digest());
        if twins.len() > MAX_TWIN_COUNT {
            twins.pop_first();
        }
        Some(encode_message(&message))
    }

    /// Returns the votes that the deceived peers get instead of `vote`.
    fn sign_conflicts(&self, server: &Server, vote: VoteSummary) -> Option<Vec<Bytes>> {
        let twin = self.twins.lock().get(&(vote.epoch, vote.view)).copied();
        let subjects = match (vote.subject, twin) {
            // As leader, it pushes the twin to finalization before anyone has notarized it.
            (VoteSubject::Notarize { parent_view, .. }, Some(block)) => vec![
                VoteSubject::Notarize { parent_view, block },
                VoteSubject::Finalize { parent_view, block },
            ],
            (_, Some(_)) => Vec::new(),
            (VoteSubject::Notarize { parent_view, block }, None) => {
                let block = hash_labeled("qcf-lab-conflict", &block);
                vec![VoteSubject::Notarize { parent_view, block }]
            }
            (VoteSubject::Finalize { .. }, None) => vec![VoteSubject::Nullify],
            (VoteSubject::Nullify, None) => return None,
        };
        subjects.into_iter().map(|subject| server.sign_vote(vote.view, subject)).collect()
    }
}

/// Returns a valid block with the same records and other nonce roots. It replaces a root if it can,
/// since a block holds one for each server at most.
fn create_twin(mut block: Block) -> Block {
    block.body.nonce_roots.pop();
    block.body.nonce_roots.push(block.header.compute_digest());
    block.header.body_digest = block.body.compute_digest();
    block.header.nonce_root = block.body.build_nonce_tree().get_root();
    block
}
