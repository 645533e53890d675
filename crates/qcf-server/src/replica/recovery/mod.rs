//! The event loop's steps for catching up: the peers' status and state transfers.
//! Each polls a component and runs its actions.

pub(super) mod block_fetcher;
pub(super) mod clock_monitor;
pub(super) mod status_poller;
pub(super) mod transfer;

use std::sync::Arc;

use futures::FutureExt;
use qcf_consensus::{PeerKey, Runtime};
use qcf_protocol::Checkpoint;
use rand::seq::IndexedRandom;

use super::{
    Completion, Mode, Replica,
    peers::{jobs::VerifiedStatus, messages::Query},
};
use status_poller::Urgency;
use transfer::{Download, StartTransfer, TransferConditions, Transferred};

impl<E: Runtime> Replica<E> {
    /// Returns the highest height that is known to be final.
    pub(super) fn get_known_height(&self) -> u64 {
        self.transfer.get_known_height().max(self.chain.get_committed().height)
    }

    /// Returns whether nothing has been committed for a while or a quorum reports a stall, although
    /// this server knows of no checkpoint that it lacks.
    pub(super) fn is_network_stalled(&self) -> bool {
        let (quorum, height) = (
            self.epoch.network.get_config().roster.get_quorum(),
            self.chain.get_committed().height,
        );
        (self.finalizer.is_stalled(&self.time)
            || self.stall_reports.is_quorum_stalled(quorum, height, &self.time))
            && self.get_known_height() == height
            && !self.finalizer.has_uncommitted_finalization()
            && self.get_mode().commits_blocks()
    }

    /// Returns whether this member has committed nothing for a while and copies no logs. If it knows a
    /// later checkpoint, as after a restore of its data, no peer supplies it.
    pub(super) fn is_member_stalled(&self) -> bool {
        self.epoch.index.is_some()
            && self.finalizer.is_stalled(&self.time)
            && !self.transfer.is_copying()
    }

    pub(super) fn poll_peer_status(&mut self) {
        let urgency = if !self.fence.is_lifted() {
            Urgency::AllPeers
        } else if self.finalizer.is_stalled(&self.time)
            || self.clock_monitor.needs_samples(self.epoch.get_fault_limit())
        {
            Urgency::SomePeers
        } else {
            Urgency::Routine
        };
        let peer_count = self.status_poller.poll_round(urgency, &self.time);
        let peers: Vec<_> = if peer_count == 0 && self.get_mode() == Mode::Fenced {
            // A query is lost until the connection is up, and costs nothing until then.
            let height = self.chain.get_committed().height;
            let peers = self
                .epoch
                .list_peers()
                .filter(|&(index, _)| self.stall_reports.lacks_report(index, height));
            peers.map(|(_, key)| key).collect()
        } else {
            self.epoch.list_peer_keys().sample(&mut self.context, peer_count).copied().collect()
        };
        for peer in peers {
            self.peers.send_loop_query(
                peer,
                Query::Status { epoch: self.epoch.number },
                &self.time,
            );
        }
    }

    pub(super) fn receive_status(
        &mut self,
        peer: PeerKey,
        status: VerifiedStatus,
    ) -> anyhow::Result<()> {
        let Some(index) = self.epoch.find_index(&peer) else { return Ok(()) };
        self.clock_monitor.record_sample(peer, status.wall_clock_ms, status.sent_ms, &self.time);
        if status.checked_epoch != self.epoch.number {
            return Ok(());
        }
        if let Some(network) = status.next_epoch {
            return self.adopt_network(network);
        }
        if let Some(checkpoint) = status.checkpoint {
            self.adopt_checkpoint(peer, checkpoint);
        }
        if let Some(engine) = self.supervisor.get_engine_mut(&self.epoch)
            && status.peer_epoch <= self.epoch.number
            && !self.fence.is_lifted()
        {
            let committed_view = self.finalizer.get_committed_view(&self.epoch);
            let forgotten_votes =
                engine.find_forgotten_votes(index, &status.held_votes, committed_view);
            self.stall_reports.record_report(index, status.stalled_height);
            self.fence.record_response(index, forgotten_votes, committed_view);
        }
        Ok(())
    }

    /// `checkpoint` is verified.
    pub(super) fn adopt_checkpoint(&mut self, peer: PeerKey, checkpoint: Checkpoint) {
        self.transfer.record_checkpoint(checkpoint.header.height);
        if let Some((engine, index)) =
            self.supervisor.get_engine_mut(&self.epoch).zip(self.epoch.find_index(&peer))
            && checkpoint.header.epoch == self.epoch.number
        {
            engine.deliver_finalization(
                index,
                &checkpoint.header.compute_digest(),
                &checkpoint.certificate,
            );
        }
        self.finalizer.add_checkpoint(&self.epoch, checkpoint);
    }

    pub(super) fn poll_state_transfer(&mut self) {
        // The honest peers can supply the pages of a faulty one's summary only once they know it.
        if let Some(checkpoint) = self.transfer.take_checkpoint() {
            self.transfer.record_checkpoint(checkpoint.header.height);
            self.finalizer.add_checkpoint(&self.epoch, checkpoint);
        }
        let (base, connected_peers) = (
            self.chain.get_committed().clone(),
            self.admission.list_connected_peers(&self.epoch, &self.time),
        );
        let has_honest_peer = connected_peers.len() > self.epoch.get_fault_limit();
        self.transfer.record_sources(self.epoch.number, has_honest_peer);
        let conditions = TransferConditions {
            committed_height: base.height,
            is_in_latest_epoch: self.get_mode() != Mode::Outdated,
            can_start: !connected_peers.is_empty() && self.can_publish_commit(),
        };
        let Some(StartTransfer { min_height }) =
            self.transfer.poll_transfer(conditions, &self.time)
        else {
            return;
        };
        let sources = self.epoch.list_peers().map(|(_, key)| (key, connected_peers.contains(&key)));
        let download = Download {
            network: self.epoch.network.clone(),
            peers: self.peers.clone(),
            sources: sources.collect(),
            disk: self.disk.clone(),
            timeouts: self.time.timeouts,
            base,
            min_height,
            stored_summary: self.transfer.get_stored_summary().cloned(),
            progress: self.transfer.get_progress(),
        };
        let task = self.context.child("transfer").spawn(|context| download.run(context));
        self.tasks
            .push(task.map(|result| Ok(Completion::Transferred(result??.map(Box::new)))).boxed());
    }

    /// `transferred` is `None` if the transfer failed, in which case another follows.
    pub(super) fn finish_transfer(
        &mut self,
        transferred: Option<Box<Transferred>>,
    ) -> anyhow::Result<()> {
        self.transfer.finish_transfer(&self.time);
        let Some(transferred) = transferred else {
            if self.transfer.get_stored_summary().is_some() {
                self.poll_state_transfer();
            }
            return Ok(());
        };
        let Transferred { checkpoint, ledger, index } = *transferred;
        let stored_summary = self.transfer.get_stored_summary();
        if stored_summary.is_some_and(|summary| summary.checkpoint.header == checkpoint.header) {
            tracing::info!(height = ledger.height, "restored the state after its repair");
        } else {
            tracing::info!(height = ledger.height, "transferred the state");
            self.status.state_transfers_total += 1;
        }
        self.chain.commit_transfer(Arc::new(ledger), index);
        self.finalizer.set_checkpoint(checkpoint.clone(), &self.chain, &self.time);
        self.update_unfinished_epoch()?;
        self.publish_commit(checkpoint, Vec::new())
    }
}
