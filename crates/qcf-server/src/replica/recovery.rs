//! Catching up: asks peers for their status, and starts a state transfer when fetching blocks is
//! not enough.

use std::sync::Arc;

use futures::FutureExt;
use qcf_consensus::{Channel, PeerKey, PeerSender, Runtime};
use qcf_protocol::{Checkpoint, Link, Network};
use rand::seq::IndexedRandom;

use super::{
    Completion, Replica,
    chain::RETAINED_BLOCK_COUNT,
    messages::{Answer, PeerStatus, Query, RecoveryMessage, encode_message},
    transfer::{Transfer, Transferred},
};

/// A server further behind transfers the state, since its peers are about to drop the blocks.
const MAX_FETCHED_BLOCK_COUNT: u64 = RETAINED_BLOCK_COUNT * 2 / 3;
/// The peers asked for their status in one round, once the fence is lifted.
const STATUS_PEER_COUNT: usize = 4;

// The following times are in round trips.
/// Without a commit for this long, the network or this server is stalled.
const STALL_DURATION: f64 = 10.0;
const STATUS_INTERVAL: f64 = 3.0;
const QUERY_TIMEOUT: f64 = 20.0;
/// A peer that sent a message this recently counts as up.
const HEARD_DURATION: f64 = 20.0;

#[derive(Default)]
pub struct Recovery {
    /// The height of the latest verified checkpoint that a peer has shown.
    known_height: u64,
    /// When the committed height was last at `known_height`, or last grew.
    progress_ms: u64,
    next_status_ms: u64,
    is_transferring: bool,
}

impl Recovery {
    pub fn is_transferring(&self) -> bool {
        self.is_transferring
    }
}

impl<E: Runtime> Replica<E> {
    pub(super) fn is_stalled(&self) -> bool {
        self.commit_ms < self.subtract_round_trips(STALL_DURATION)
    }

    /// Returns whether this server knows of a checkpoint that it has not committed.
    pub(super) fn is_behind(&self) -> bool {
        self.recovery.known_height > self.chain.get_committed().height
            || !self.finalizations.is_empty()
            || !self.is_in_latest_epoch()
    }

    /// Asks for the peers' status while this server is fenced or stalled, and transfers the state
    /// if blocks do not help.
    pub(super) fn check_progress(&mut self) {
        if (!self.fence.is_lifted() || self.is_stalled())
            && self.now_ms >= self.recovery.next_status_ms
        {
            self.recovery.next_status_ms = self.add_round_trips(STATUS_INTERVAL);
            let peers = self.epoch.list_peer_keys();
            let peer_count = if self.fence.is_lifted() { STATUS_PEER_COUNT } else { peers.len() };
            for &peer in peers.sample(&mut self.context, peer_count) {
                self.send_query(peer, Query::Status { epoch: self.network.get_config().epoch });
            }
        }
        let height = self.chain.get_committed().height;
        let gap = self.recovery.known_height.saturating_sub(height);
        self.recovery.progress_ms =
            if gap == 0 { self.now_ms } else { self.recovery.progress_ms.max(self.commit_ms) };
        let is_stuck = self.recovery.progress_ms < self.subtract_round_trips(STALL_DURATION);
        if !self.recovery.is_transferring
            && (gap > MAX_FETCHED_BLOCK_COUNT || is_stuck || !self.is_in_latest_epoch())
        {
            self.start_transfer();
        }
    }

    pub(super) fn handle_answer(
        &mut self,
        peer: PeerKey,
        query: Query,
        answer: Answer,
    ) -> anyhow::Result<()> {
        match (query, answer) {
            (Query::Status { .. }, Answer::Status(status)) => self.handle_status(peer, *status)?,
            (Query::Blocks { digest, .. }, Answer::Blocks(blocks)) => {
                self.insert_ancestry(digest, blocks)
            }
            (Query::Records { digest, indexes }, Answer::Records(submissions)) => {
                self.supply_records(&digest, indexes.into_iter().zip(submissions).collect())
            }
            _ => {}
        }
        Ok(())
    }

    /// Tells every peer the checkpoint that ends the epoch: the engine that would send it is about
    /// to stop.
    pub(super) fn announce_finalization(&self, checkpoint: &Checkpoint) {
        let message = RecoveryMessage::EpochEnd(Box::new(checkpoint.clone()));
        self.peers.send(Channel::Recovery, &self.epoch.list_peer_keys(), encode_message(&message));
    }

    /// Passes a peer's checkpoint to the engine, which verifies it unless it has it, and blocks a
    /// peer that forged it.
    pub(super) fn forward_checkpoint(&mut self, peer: PeerKey, checkpoint: &Checkpoint) {
        if let (Some(engine), Some(&index)) = (&self.engine, self.epoch.indexes.get(&peer))
            && checkpoint.header.epoch == self.network.get_config().epoch
        {
            engine.deliver_finalization(
                index,
                &checkpoint.header.compute_digest(),
                &checkpoint.certificate,
            );
        }
    }

    pub(super) fn finish_transfer(
        &mut self,
        transferred: Option<Transferred>,
    ) -> anyhow::Result<()> {
        self.recovery.is_transferring = false;
        self.recovery.progress_ms = self.now_ms;
        let Some(Transferred { checkpoint, ledger, index }) = transferred else { return Ok(()) };
        tracing::info!(height = ledger.height, "transferred the state");
        self.status.state_transfers_total += 1;
        self.chain.commit_transfer(Arc::new(ledger), index);
        self.publish_commit(checkpoint, Vec::new())?;
        if self.engine.is_none() {
            self.start_engine();
        }
        Ok(())
    }

    pub(super) fn list_live_peers(&self) -> Vec<PeerKey> {
        let oldest_ms = self.subtract_round_trips(HEARD_DURATION);
        self.epoch
            .list_peers()
            .filter(|(_, peer)| peer.heard_ms >= oldest_ms)
            .map(|(_, peer)| peer.key)
            .collect()
    }

    pub(super) fn send_query(&mut self, peer: PeerKey, query: Query) {
        let answer = self.peers.send_query(
            &self.context,
            peer,
            query.clone(),
            self.timeouts.scale(QUERY_TIMEOUT),
        );
        self.tasks
            .push(answer.map(move |answer| Ok(Completion::Answered(peer, query, answer))).boxed());
    }

    fn handle_status(&mut self, peer: PeerKey, status: PeerStatus) -> anyhow::Result<()> {
        if let Some(link) = status.link {
            return self.handle_link(link);
        }
        let epoch = self.network.get_config().epoch;
        if let Some(checkpoint) = status.checkpoint
            && checkpoint.header.height
                > self.recovery.known_height.max(self.chain.get_committed().height)
        {
            if checkpoint.clone().verify(&self.network).is_err() {
                return Ok(());
            }
            self.recovery.known_height = checkpoint.header.height;
            self.forward_checkpoint(peer, &checkpoint);
            self.add_finalization(
                checkpoint.header.epoch,
                checkpoint.header.compute_digest(),
                checkpoint.certificate,
            );
        }
        if let Some(&index) = self.epoch.indexes.get(&peer).filter(|_| status.epoch <= epoch) {
            self.record_held_votes(index, &status.held_votes);
        }
        Ok(())
    }

    fn handle_link(&mut self, link: Link) -> anyhow::Result<()> {
        let mut network = Network::clone(&self.network);
        let (Checkpoint { header, certificate }, next_epoch) =
            (link.checkpoint.clone(), link.config.epoch);
        if next_epoch <= network.get_config().epoch || network.add_link(link).is_err() {
            return Ok(());
        }
        self.recovery.known_height = self.recovery.known_height.max(header.height);
        self.recovery.next_status_ms = 0;
        self.add_finalization(header.epoch, header.compute_digest(), certificate);
        self.try_commit()?;
        if self.network.get_config().epoch < next_epoch {
            self.enter_epoch(network)?;
            self.start_engine();
        }
        Ok(())
    }

    fn start_transfer(&mut self) {
        let base = self.chain.get_committed().clone();
        let live_peers = self.list_live_peers();
        let sources = self.epoch.list_peer_keys().into_iter();
        let transfer = Transfer {
            network: self.network.clone(),
            peers: self.peers.clone(),
            sources: sources.map(|key| (key, live_peers.contains(&key))).collect(),
            store: self.disk.store.clone(),
            timeouts: self.timeouts,
            // The peer that showed `known_height` may be a few blocks ahead of the others.
            min_height: self.recovery.known_height.saturating_sub(8).max(base.height + 1),
            base,
        };
        // The transfer's result goes to the committer, so that must have room.
        if !live_peers.is_empty() && self.commits.capacity() > 0 {
            self.recovery.is_transferring = true;
            let task = self.context.child("transfer").spawn(|context| transfer.run(context));
            self.tasks.push(
                task.map(|result| Ok(Completion::Transferred(result??.map(Box::new)))).boxed(),
            );
        }
    }
}
