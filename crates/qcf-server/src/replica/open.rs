//! Builds a replica from its data and key directories, and starts its background tasks.

use std::sync::Arc;

use anyhow::Context;
use futures::{FutureExt, stream::FuturesUnordered};
use qcf_consensus::{PeerSender, Runtime};
use qcf_protocol::Nonce;
use rand::RngExt;
use tokio::sync::mpsc;

use super::{
    Completion, Replica, ReplicaConfig, ReplicaHandle, Status,
    consensus::{
        assembler::ProposalAssembler, block_builder::BlockBuilder, chain::Chain,
        engine_supervisor::EngineSupervisor, finalizer::Finalizer, voter::Voter,
    },
    evidence,
    freshness::attester::Attester,
    load_epoch,
    membership::handover::HandoverTracker,
    mixing::{BlobStore, Environment, MixerInput, QUERY_QUEUE_CAPACITY, run_mixer},
    peers::{Peers, admission::Admission},
    pending::{gossip::Gossip, large_gossip::LargeGossip, pending_pool::PendingPool},
    read_time,
    recovery::{
        block_fetcher::BlockFetcher, clock_monitor::ClockMonitor, status_poller::StatusPoller,
        transfer::StateTransfer,
    },
    signing::{
        fence::SigningFence, journal_probe::JournalProbe, stall_reports::StallReports,
        vote_loss::VoteLoss,
    },
    status::StatusTimer,
    storage::{
        committer::Committer,
        disk::{BlockWriter, Disk, LogEntry, Recovered},
        repair::{Repairer, run_scrub},
    },
    watch,
};
use crate::{
    hooks::{Hooks, NoHooks},
    ledger::{Ledger, RecordIndex},
};

const COMMAND_QUEUE_CAPACITY: usize = 4096;
/// The checkpoints that may wait for the disk. Beyond them the replica falls behind instead.
const COMMIT_QUEUE_CAPACITY: usize = 64;

impl<E: Runtime> Replica<E> {
    /// Reads the data directory, which blocks.
    pub fn open(context: E, config: ReplicaConfig) -> anyhow::Result<Self> {
        Self::open_hooked(context, config, Arc::new(NoHooks))
    }

    #[cfg(feature = "fault-injection")]
    pub fn open_with_hooks(
        context: E,
        config: ReplicaConfig,
        hooks: Arc<dyn Hooks>,
    ) -> anyhow::Result<Self> {
        Self::open_hooked(context, config, hooks)
    }

    pub(crate) fn open_hooked(
        mut context: E,
        config: ReplicaConfig,
        hooks: Arc<dyn Hooks>,
    ) -> anyhow::Result<Self> {
        let ReplicaConfig {
            mut network,
            identity_key,
            keys,
            data_directory,
            timeouts,
            tuning,
            wall_clock,
            peer_sender,
            check_pool,
        } = config;
        network
            .restore_transitions(keys.load_transitions()?)
            .context("key_directory belongs to another network")?;
        let (
            disk,
            Recovered {
                network,
                checkpoint,
                ledger,
                index,
                unrestored_summary,
                unchecked_heads,
                entries,
            },
        ) = Disk::open(&data_directory, network)
            .with_context(|| format!("cannot open data_directory {}", data_directory.display()))?;
        let initial_logs = (ledger.height == 0).then(|| hooks.take_initial_logs(&network));
        let (ledger, index) = match initial_logs.transpose()?.flatten() {
            Some(logs) => {
                let initial = Ledger::write_initial_logs(&network, &disk.store, logs)?;
                let index = RecordIndex::collect(&network, &disk.store, &ledger, &initial)?;
                (initial, index)
            }
            None => (ledger, index),
        };
        let (command_sender, commands) = mpsc::channel(COMMAND_QUEUE_CAPACITY);
        let (storage_errors, mut error_receiver) = mpsc::channel(1);
        let (commits, commit_receiver) = mpsc::channel(COMMIT_QUEUE_CAPACITY);
        let (mixer_inputs, mixer_receiver) = mpsc::channel(QUERY_QUEUE_CAPACITY);
        let ((tip_sender, tip), (status_sender, status)) =
            (watch::channel(None), watch::channel(Status::default()));
        let time = read_time(&context, &wall_clock, timeouts);
        let epoch = load_epoch(network, &identity_key, &*keys)?;
        let peers = Arc::new(Peers::new(hooks.wrap_peer_sender(peer_sender), context.next_u64()));
        peers.track_roster(&epoch.network.get_config().roster);
        let (block_writer, writer_task) = BlockWriter::start(&context, disk.clone());
        let vote_loss = VoteLoss::load(&*keys, &time)?;
        let mut replica = Self {
            handle: ReplicaHandle {
                commands: command_sender,
                tip,
                status,
                status_timer: Arc::new(StatusTimer::new(&context)),
                store: disk.store.clone(),
                blobs: Arc::new(BlobStore::new(&data_directory)),
                evidence: Arc::new(evidence::EvidenceStore::open(&data_directory)),
                growth: Arc::default(),
                proof_cache: Arc::default(),
                storage_errors,
                round_trip: timeouts.round_trip,
                clock_origin: tokio::time::Instant::now(),
                upload_batches: Arc::default(),
            },
            commands: Some(commands),
            tasks: FuturesUnordered::new(),
            full_disk_error: None,
            unfinished_epoch: None,
            status: Status::default(),
            chain: Chain::new(Arc::new(ledger), index),
            pending: PendingPool::new(&epoch),
            admission: Admission::default(),
            supervisor: EngineSupervisor::new(tuning.vote_routing, peers.clone()),
            gossip: Gossip::new(tuning.dissemination, &epoch),
            large_gossip: LargeGossip::new(tuning.dissemination),
            builder: BlockBuilder::new(hooks.clone()),
            assembler: ProposalAssembler::default(),
            voter: Voter::default(),
            attester: Attester::default(),
            finalizer: Finalizer::new(&time),
            fetcher: BlockFetcher::default(),
            status_poller: StatusPoller::default(),
            transfer: StateTransfer::new(unrestored_summary),
            repairer: Repairer::default(),
            fence: SigningFence::new(vote_loss.get_saved_mark()),
            vote_loss,
            stall_reports: StallReports::new(&time),
            clock_monitor: ClockMonitor::default(),
            handover: HandoverTracker::new(Nonce(context.random())),
            tip_sender: tip_sender.clone(),
            mixer_inputs,
            connected_peers: watch::Sender::default(),
            block_writer,
            check_pool,
            journal_probe: JournalProbe::start(&context),
            context,
            identity_key,
            keys,
            tuning,
            hooks,
            wall_clock,
            peers,
            disk,
            commits,
            status_sender,
            time,
            epoch,
        };
        replica.tasks.push(writer_task.map(|result| result.map(|()| Completion::Nothing)).boxed());
        replica.update_peers();
        replica.update_unfinished_epoch()?;
        replica.erase_keys_if_removed();
        replica.reload_keys_if_missing();
        let committer = Committer {
            disk: replica.disk.clone(),
            keys: replica.keys.clone(),
            tip: tip_sender,
            growth: replica.handle.growth.clone(),
        };
        let task = replica
            .context
            .child("committer")
            .spawn(|context| committer.run(context, commit_receiver));
        replica.tasks.push(task.map(|result| result?.map(|()| Completion::Nothing)).boxed());
        let disk = replica.disk.clone();
        let task = replica
            .context
            .child("scrub")
            .spawn(|context| run_scrub(context, disk, unchecked_heads));
        replica.tasks.push(task.map(|result| result?.map(|never| match never {})).boxed());
        replica.start_mixer(mixer_receiver);
        replica.start_resharer();
        if replica.disk.quarantine.exists()? {
            let (quarantine, handle) = (replica.disk.quarantine.clone(), replica.get_handle());
            let context = replica.context.child("quarantine");
            context.spawn(|context| quarantine.find_current_height(context, handle));
        }
        let read_error = async move {
            Err(error_receiver.recv().await.context("the replica has stopped")?.into())
        };
        replica.tasks.push(read_error.boxed());
        if let Some(checkpoint) = checkpoint {
            replica.finalizer.set_checkpoint(checkpoint.clone(), &replica.chain, &time);
            replica.publish_commit(checkpoint, Vec::new())?;
        }
        entries.into_iter().for_each(|entry| replica.replay_entry(entry));
        Ok(replica)
    }

    fn start_mixer(&mut self, inputs: mpsc::Receiver<MixerInput>) {
        let (handle, peers, keys) = (self.get_handle(), self.peers.clone(), self.keys.clone());
        let (connected_peers, hooks) = (self.connected_peers.subscribe(), self.hooks.clone());
        let task = self.context.child("mixer").spawn(|context| {
            run_mixer(
                Environment::new(context, handle, peers, keys, connected_peers, hooks),
                inputs,
            )
        });
        self.tasks.push(task.map(|result| result?.map(|never| match never {})).boxed());
    }

    fn replay_entry(&mut self, entry: LogEntry) {
        match entry {
            LogEntry::Block(block) => {
                if let Some(digest) = self.chain.insert_block(block) {
                    self.chain.mark_saved(digest);
                }
            }
            LogEntry::Checkpoint(checkpoint) => {
                self.finalizer.add_checkpoint(&self.epoch, *checkpoint)
            }
        }
    }
}
