//! The event loop's steps towards the next block: each polls a component and runs its actions.

use std::sync::Arc;

use anyhow::anyhow;
use futures::FutureExt;
use qcf_consensus::{Channel, Dissemination, PeerSender, Runtime};
use qcf_protocol::{Block, Change, Checkpoint, EpochTransition, Network, mixing::TableKind};
use tokio::sync::mpsc::error::TrySendError;

use super::{
    assembler::create_compact_block,
    block_builder::BuilderAction,
    chain::ChainError,
    finalizer::FinalizerAction,
    voter::{KnownProofs, VoterAction},
};
use crate::ledger::Executed;
use crate::replica::{
    Completion, Replica, Tip,
    mixing::MixerInput,
    peers::{
        costs,
        messages::{PendingMessage, ProposalMessage, RecoveryMessage, encode_message},
    },
    pending::{
        gossip::{GossipAction, Leader},
        pending_pool::ChainView,
    },
    recovery::block_fetcher::Holders,
    storage::committer::Commit,
    time::to_system_time,
};

impl<E: Runtime> Replica<E> {
    pub(in crate::replica) fn poll_voter(&mut self) {
        let Some((slot, digest)) = self.supervisor.get_verification_request() else { return };
        let (epoch, engine) = (&self.epoch, self.supervisor.get_engine(&self.epoch));
        let voter_count = engine.map_or(0, |engine| engine.count_block_voters(slot.view, &digest));
        let is_endorsed = voter_count > epoch.get_fault_limit();
        let known = KnownProofs { mempool: &self.pending.mempool, is_endorsed };
        match self.voter.check_proposal((slot, digest), epoch, &mut self.chain, known, &self.time) {
            None => {}
            Some(VoterAction::Fetch(digests)) => {
                for missing in digests {
                    let holders = match missing == digest && digest != slot.parent {
                        true => Holders::Proposer(slot.leader),
                        false => Holders::Voters(&[slot.leader]),
                    };
                    self.fetcher.request_block(missing, holders, &self.time);
                }
            }
            Some(VoterAction::CheckProofs(checks)) => {
                for check in checks {
                    costs::record_job();
                    let (cache, is_urgent) = (self.handle.proof_cache.clone(), check.is_required());
                    self.spawn_job(is_urgent, move || {
                        Ok(Completion::ProofChecked(check.run(&cache)))
                    });
                }
            }
            Some(VoterAction::Accept(block)) => {
                let reply = self.supervisor.take_verification_reply();
                self.save_block(block, move || _ = reply.send(true));
            }
            Some(VoterAction::Refuse(error)) => {
                let leader = self.epoch.find_index(&slot.leader);
                tracing::warn!(view = slot.view, leader, %error, "refused a proposal");
                let _ = self.supervisor.take_verification_reply().send(false);
            }
        }
    }

    /// Returns when the proposal is due, if this server leads and waits for that.
    pub(in crate::replica) fn poll_block_builder(&mut self) -> Option<u64> {
        let request = self.supervisor.get_proposal_request()?;
        let (chain, pending) = (&mut self.chain, &mut self.pending);
        match self.builder.prepare_proposal(&request, &self.epoch, chain, pending, &self.time) {
            BuilderAction::WaitUntil(due_ms) => return Some(due_ms),
            BuilderAction::Fetch(missing) => {
                // The parent's proposer may have withheld it, and a leader has no time to ask one
                // server after another. One of f + 1 voters is honest.
                let signers = self
                    .supervisor
                    .get_last_notarization()
                    .map(|last| last.signers)
                    .unwrap_or_default();
                let voters = self.epoch.list_peers().filter(|&(index, _)| signers.contains(index));
                let voters: Vec<_> =
                    voters.map(|(_, key)| key).take(self.epoch.get_fault_limit() + 1).collect();
                self.fetcher.request_block(missing, Holders::Voters(&voters), &self.time);
            }
            BuilderAction::Propose(executed) => self.propose_block(executed),
            BuilderAction::RepeatParent(block) => {
                let reply = self.supervisor.take_proposal_reply();
                self.save_block(block, move || reply.send(request.slot.parent));
            }
            BuilderAction::Abstain(error) => {
                tracing::warn!(view = request.slot.view, %error, "cannot build a block");
                drop(self.supervisor.take_proposal_reply());
            }
        }
        None
    }

    /// Commits every finalized block that is here with all its ancestors, while the committer has
    /// capacity.
    pub(in crate::replica) fn poll_finalizer(&mut self) -> anyhow::Result<()> {
        while self.get_mode().commits_blocks() && self.can_publish_commit() {
            match self.finalizer.commit_next_branch(&self.epoch, &mut self.chain, &self.time)? {
                None => break,
                Some(FinalizerAction::Fetch(digests)) => {
                    for digest in digests {
                        self.fetcher.request_block(digest, Holders::Unknown, &self.time);
                    }
                    break;
                }
                Some(FinalizerAction::Committed(branch, checkpoint)) => {
                    branch.blocks.iter().for_each(|executed| self.record_commit(executed));
                    if let Some(last) = branch.blocks.last()
                        && let Some(config) = last.next_config.clone()
                    {
                        self.end_epoch(EpochTransition {
                            checkpoint: (*checkpoint).clone(),
                            config,
                        })?;
                        let change = last.block.body.change.as_deref();
                        if change.is_some_and(|change| self.handover.holds_run_nonce(change)) {
                            self.fence.lift_for_new_epoch();
                        }
                    }
                    self.publish_commit(*checkpoint, branch.blocks)?;
                }
            }
        }
        Ok(())
    }

    /// Returns when the next flush is due, if one waits.
    pub(in crate::replica) fn poll_gossip(&mut self) -> Option<u64> {
        let open_view = self.assembler.get_open_view(self.supervisor.get_view());
        let get_leader = |view| {
            let engine = self.supervisor.get_engine(&self.epoch)?;
            let index = engine.get_leader(view);
            Some(Leader {
                index,
                is_up: !engine.is_peer_down(index, to_system_time(self.time.now_ms)),
            })
        };
        match self.gossip.flush_pending(
            &self.epoch,
            &mut self.pending,
            open_view,
            get_leader,
            &self.time,
        )? {
            GossipAction::WaitUntil(due_ms) => Some(due_ms),
            GossipAction::Send(messages) => {
                for (recipients, message) in messages {
                    self.peers.send(Channel::Pending, &recipients, encode_message(&message));
                }
                None
            }
        }
    }

    /// Returns when the next flush is due, while a large transaction waits.
    pub(in crate::replica) fn poll_large_gossip(&mut self) -> Option<u64> {
        if self.large_gossip.get_deadline_ms(&self.pending)? <= self.time.now_ms {
            let view = ChainView { epoch: &self.epoch, chain: &self.chain, time: &self.time };
            let peers = self.admission.list_connected_peers(&self.epoch, &self.time);
            for (recipients, bytes) in
                self.large_gossip.flush_messages(&mut self.pending, &peers, view)
            {
                self.peers.send(Channel::Pending, &recipients, bytes);
            }
        }
        self.large_gossip.get_deadline_ms(&self.pending)
    }

    /// Returns when the next query is due.
    pub(in crate::replica) fn poll_block_fetcher(&mut self) -> Option<u64> {
        if !self.get_mode().commits_blocks() && self.unfinished_epoch.is_none() {
            return None;
        }
        // The engine never asks for a block whose view it has given up. Several such blocks can be
        // too large to fetch and execute within the view of the next honest leader.
        if let Some(notarization) = self.supervisor.get_last_notarization()
            && notarization.view > self.finalizer.get_finalized_view(&self.epoch)
            && let Err(ChainError::Missing(missing)) =
                self.chain.execute_branch(&self.epoch.network, notarization.block)
        {
            self.fetcher.request_block(missing, Holders::Unknown, &self.time);
        }
        let queries = self.fetcher.take_due_queries(
            &self.chain,
            &mut self.assembler,
            || {
                let mut peers = self.admission.list_connected_peers(&self.epoch, &self.time);
                let late_peers = self.peers.list_late_block_senders(&self.time);
                peers.retain(|peer| !late_peers.contains(peer));
                peers
            },
            |peer| self.peers.is_transferring(peer),
            &mut self.context,
            &self.time,
        );
        for (peer, query) in queries {
            if self.peers.is_late_with(&peer, query.get_kind(), &self.time) {
                continue;
            }
            self.status.block_fetches_total += 1;
            self.peers.send_loop_query(peer, query, &self.time);
        }
        self.fetcher.get_deadline_ms()
    }

    /// `change` is verified, possibly in an earlier epoch.
    pub(in crate::replica) fn propose_change(&mut self, change: Box<Change>) {
        self.pending.accept_client_change(change, &self.epoch);
        self.broadcast_change();
    }

    pub(in crate::replica) fn broadcast_change(&mut self) {
        if let Some(change) = self.pending.take_change_broadcast(&self.time) {
            let message = PendingMessage { change: Some(change), ..PendingMessage::default() };
            self.broadcast_message(Channel::Pending, &message);
        }
    }

    /// Passes the committed state to the committer, which has capacity for it.
    pub(in crate::replica) fn publish_commit(
        &mut self,
        checkpoint: Checkpoint,
        blocks: Vec<Arc<Executed>>,
    ) -> anyhow::Result<()> {
        let ledger = self.chain.get_committed().clone();
        if let Some(engine) = self.supervisor.get_engine(&self.epoch)
            && ledger.epoch == self.epoch.number
        {
            engine.set_penalties(ledger.get_penalties());
        }
        // The mixer only observes them, so it may miss some.
        for block in blocks.iter().map(|executed| &executed.block) {
            for transaction in
                block.body.transactions.iter().filter(|it| it.list_envelopes().is_empty())
            {
                let input = MixerInput::Committed(block.header.epoch, transaction.clone());
                _ = self.mixer_inputs.try_send(input);
            }
        }
        let unsaved =
            blocks.iter().filter(|executed| !self.chain.is_saved(&executed.ledger.digest));
        let commit = Commit {
            unsaved_blocks: unsaved.map(|executed| executed.block.clone()).collect(),
            nonce_proofs: blocks
                .last()
                .map(|last| self.pending.nonces.take_proofs(&last.block.body))
                .unwrap_or_default(),
            tip: Arc::new(Tip {
                network: self.epoch.network.clone(),
                checkpoint,
                membership: self.epoch.get_membership(),
                ledger,
                upload_slots: Default::default(),
            }),
            index_update: self.chain.take_index_update(),
            blocks,
        };
        match self.commits.try_send(commit) {
            // A closed channel means that the committer has failed. Its task reports the cause.
            Ok(()) | Err(TrySendError::Closed(_)) => Ok(()),
            Err(TrySendError::Full(_)) => Err(anyhow!("the committer's queue is full")),
        }
    }

    /// The block travels while it is synced here. Only the leader's vote, which follows the sync,
    /// commits to it.
    fn propose_block(&mut self, executed: Arc<Executed>) {
        let (block, digest) = (executed.block.clone(), executed.ledger.digest);
        let message = match self.tuning.dissemination {
            Dissemination::WholeBlocks => ProposalMessage::Whole(block.clone()),
            Dissemination::Gossip => {
                ProposalMessage::Compact(create_compact_block(&executed).into())
            }
        };
        // This server's latest records are in the block, so they must not arrive after it.
        self.gossip.expedite_flush();
        self.poll_gossip();
        self.broadcast_message(Channel::Proposals, &message);
        self.assembler.claim_view(block.header.view);
        self.chain.insert_executed(executed);
        let reply = self.supervisor.take_proposal_reply();
        self.save_block(block, move || reply.send(digest));
    }

    /// Answers the clients that wait for the records of a committed block.
    pub(in crate::replica) fn record_commit(&mut self, executed: &Executed) {
        costs::record_records(executed.placements.len() + executed.derived_appends.len());
        let view = ChainView { epoch: &self.epoch, chain: &self.chain, time: &self.time };
        self.pending.remove_committed_payloads(executed, view);
        self.status.blocks_total += 1;
        let tables = executed.list_appends().map(|append| TableKind::from_table(append.log.period));
        self.status.records_total +=
            tables.filter(|kind| *kind == TableKind::Mailboxes).count() as u64;
    }

    /// `transition` follows from the block that was just committed.
    fn end_epoch(&mut self, transition: EpochTransition) -> anyhow::Result<()> {
        // The engine that would send the certificate to the peers is about to stop.
        let message = RecoveryMessage::EpochEnd(Box::new(transition.checkpoint.clone()));
        let recipients = [self.epoch.list_peer_keys(), self.list_new_members()].concat();
        self.peers.send(Channel::Recovery, &recipients, encode_message(&message));
        let mut network = Network::clone(&self.epoch.network);
        network.add_transition(transition)?;
        self.enter_epoch(network)
    }

    fn broadcast_message(&self, channel: Channel, message: &impl borsh::BorshSerialize) {
        self.peers.send(channel, &self.epoch.list_peer_keys(), encode_message(message));
    }

    /// Calls `on_saved` once `block` is synced to disk. A stalled disk drops it, which gives up the
    /// view.
    fn save_block(&mut self, block: Arc<Block>, on_saved: impl FnOnce() + Send + 'static) {
        let digest = block.header.compute_digest();
        let finish = move || {
            on_saved();
            Completion::BlockSaved(digest)
        };
        let save = self.block_writer.save_block(block, finish);
        self.tasks.push(save.map(|saved| Ok(saved.unwrap_or(Completion::Nothing))).boxed());
    }
}
