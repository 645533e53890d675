//! The replica: one event loop that connects the engine, the peers, the disk and the clients.
//!
//! Each decision belongs to a component that owns its state, takes the `Time` from its caller and
//! returns an action. The loop, here and in `inbound`, `agreement`, `freshness`, `recovery` and
//! `membership`, passes events to the components and runs their actions. It takes timers, randomness
//! and tasks only from its runtime, so a simulation runs the same code.
//!
//! A failed assertion ends the process. None depends on what a peer sends.

mod consensus;
mod evidence;
mod freshness;
mod growth;
mod handle;
mod membership;
mod mixing;
mod mode;
mod peers;
mod pending;
mod recovery;
mod signing;
mod status;
mod storage;
#[cfg(test)]
mod testing;
#[cfg(test)]
mod tests;
mod time;

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::Context;
use commonware_runtime::reschedule;
pub use evidence::{Evidence, HopInput, MAX_EVIDENCE_SIZE, Verdict, verify_evidence};
use futures::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream, FuturesUnordered},
};
pub use handle::{ReplicaHandle, Tip};
pub use membership::key_source::KeySource;
pub use mixing::{ExportFiles, ExportRequest, ExportResult, ExportedBatch, MixingStatus};
pub use peers::admission::{Lane, LaneLimits, MessageKind};
pub use peers::messages;
use qcf_ceremony::RosterKeys;
use qcf_consensus::{EngineEvent, Inbound, PeerKey, PeerSender, Runtime, Timeouts, Tuning};
use qcf_protocol::{Digest, Network, Nonce};
use qcf_store::ExtentId;
use rand::RngExt;
pub use status::{State, Status};
pub use storage::disk::{StorageStatus, check_period_files, find_network_id};
use tokio::sync::{mpsc, watch};

use self::{
    consensus::{
        assembler::ProposalAssembler,
        block_builder::BlockBuilder,
        chain::Chain,
        engine_supervisor::{EngineSupervisor, Floor},
        finalizer::Finalizer,
        voter::{ProofCheckResult, Voter},
    },
    freshness::attester::{AttestationCheckResult, Attester},
    handle::Command,
    membership::{
        HandoverRefresh, epoch::Epoch, epoch_end::UnfinishedEpoch, handover::HandoverTracker,
        key_reload::KeyReload,
    },
    mixing::{BlobStore, Environment, MixerInput, QUERY_QUEUE_CAPACITY, run_mixer},
    mode::{Mode, ModeConditions},
    peers::{Peers, admission::Admission, jobs::Checked},
    pending::{
        gossip::Gossip,
        pending_pool::{ChainView, PendingPool},
    },
    recovery::{
        block_fetcher::BlockFetcher,
        clock_monitor::ClockMonitor,
        status_poller::StatusPoller,
        transfer::{StateTransfer, Transferred},
    },
    signing::{
        fence::SigningFence, journal_probe::JournalProbe, stall_reports::StallReports,
        vote_loss::VoteLoss,
    },
    status::StatusTimer,
    storage::{
        committer::{Commit, Committer},
        disk::{BlockWriter, Disk, LogEntry, Recovered, is_disk_full, spawn_blocking_task},
        repair::{Repairer, run_scrub},
    },
    time::{RoundTrips, Time, to_unix_ms},
};
use crate::{
    hooks::{Hooks, NoHooks},
    ledger::{Ledger, RecordIndex},
};

const COMMAND_QUEUE_CAPACITY: usize = 4096;
/// The checkpoints that may wait for the disk. Beyond them the replica falls behind instead.
const COMMIT_QUEUE_CAPACITY: usize = 64;
/// The peer messages and commands that one step takes.
const INPUT_BATCH_SIZE: usize = 64;
/// The interval of [`Replica::run_tick`].
const TICK_INTERVAL: RoundTrips = RoundTrips(0.5);

/// A server with a full disk runs until this long after its start, to learn from its peers'
/// checkpoints which periods have expired.
const FULL_DISK_STATUS_WAIT: RoundTrips = RoundTrips(20.0);

/// Reads the time of day, which may step. The runtime's own clock is monotonic.
pub type WallClock = Arc<dyn Fn() -> SystemTime + Send + Sync>;

pub struct ReplicaConfig {
    pub network: Network,
    pub identity_key: PeerKey,
    pub keys: Arc<dyn KeySource>,
    pub data_directory: PathBuf,
    pub timeouts: Timeouts,
    pub tuning: Tuning,
    pub wall_clock: WallClock,
    pub peer_sender: Arc<dyn PeerSender>,
}

/// The runtime's storage holds the vote journal.
pub struct Replica<E: Runtime> {
    // The environment, in which actions run.
    context: E,
    identity_key: PeerKey,
    keys: Arc<dyn KeySource>,
    tuning: Tuning,
    hooks: Arc<dyn Hooks>,
    wall_clock: WallClock,
    peers: Arc<Peers>,
    disk: Disk,
    block_writer: BlockWriter,
    journal_probe: JournalProbe,
    handle: ReplicaHandle,
    commands: Option<mpsc::Receiver<Command>>,
    commits: mpsc::Sender<Commit>,
    tasks: FuturesUnordered<BoxFuture<'static, anyhow::Result<Completion>>>,
    full_disk_error: Option<anyhow::Error>,
    status: Status,
    status_sender: watch::Sender<Status>,
    tip_sender: watch::Sender<Option<Arc<Tip>>>,
    /// These two are for the mixer.
    mixer_inputs: mpsc::Sender<MixerInput>,
    connected_peers: watch::Sender<Vec<PeerKey>>,

    // The state that several components read.
    time: Time,
    epoch: Epoch,
    unfinished_epoch: Option<UnfinishedEpoch>,
    chain: Chain,
    pending: PendingPool,

    // The components.
    admission: Admission,
    supervisor: EngineSupervisor,
    gossip: Gossip,
    builder: BlockBuilder,
    assembler: ProposalAssembler,
    voter: Voter,
    attester: Attester,
    finalizer: Finalizer,
    fetcher: BlockFetcher,
    status_poller: StatusPoller,
    transfer: StateTransfer,
    repairer: Repairer,
    fence: SigningFence,
    vote_loss: VoteLoss,
    stall_reports: StallReports,
    clock_monitor: ClockMonitor,
    handover: HandoverTracker,
}

enum Event {
    Engine(EngineEvent),
    Completion(Completion),
    Inputs(Vec<Input>),
    /// A deadline has passed, or the lanes hold more work.
    Wakeup,
}

/// The result of a background task.
enum Completion {
    Nothing,
    BlockSaved(Digest),
    LossFilesSaved,
    AttestationChecked(AttestationCheckResult),
    ProofChecked(ProofCheckResult),
    Job { lane: Lane, peer: PeerKey, checked: Checked, cost: Duration },
    Transferred(Option<Box<Transferred>>),
    RepairAttempted { extent: ExtentId, is_repaired: bool },
    HandoverRefreshed(Box<anyhow::Result<HandoverRefresh>>),
    KeysReloaded(Box<KeyReload>),
}

enum Input {
    Peer(Inbound),
    Client(Command),
}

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
                storage_errors,
                round_trip: timeouts.round_trip,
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

    pub fn get_handle(&self) -> ReplicaHandle {
        self.handle.clone()
    }

    /// Makes [`Self::run`] start no engine, delete the expired periods and fail with `error`.
    pub(crate) fn set_full_disk_error(&mut self, error: anyhow::Error) {
        self.full_disk_error = Some(error);
    }

    /// Runs until an error of the disk or the engine. Dropping the future is as safe as a crash.
    pub async fn run(mut self, inbound: BoxStream<'static, Inbound>) -> anyhow::Result<()> {
        let result = self.run_events(inbound).await;
        let Some(error) = self.full_disk_error.take() else { return result };
        // Otherwise the next start would fail before the snapshot that deletes them.
        if let Some(checkpoint) = self.finalizer.get_latest_checkpoint().cloned() {
            let (disk, network) = (self.disk.clone(), self.epoch.network.clone());
            let delete = move || disk.delete_expired_periods(&network, &checkpoint);
            if let Err(error) = spawn_blocking_task(&self.context, delete).await {
                tracing::error!("cannot delete the expired periods: {error:#}");
            }
        }
        Err(error)
    }

    /// Returns `Ok` only with a `full_disk_error`.
    async fn run_events(&mut self, inbound: BoxStream<'static, Inbound>) -> anyhow::Result<()> {
        let full_disk_exit_ms = read_time(&self.context, &self.wall_clock, self.time.timeouts)
            .add(FULL_DISK_STATUS_WAIT);
        let mut commands = self.commands.take().context("the replica has run before")?;
        let commands = stream::poll_fn(move |task_context| commands.poll_recv(task_context));
        let mut inputs = stream::select(inbound.map(Input::Peer), commands.map(Input::Client))
            .ready_chunks(INPUT_BATCH_SIZE);
        let (mut next_tick_ms, mut timer_ms, mut has_backlog) = (0, u64::MAX, false);
        let mut timer = Box::pin(self.context.sleep(Duration::ZERO));
        self.poll_state_transfer();
        self.reconcile_engine();
        loop {
            let event = tokio::select! {
                biased;
                Some(event) = self.supervisor.receive_event() => {
                    Event::Engine(event.context("the consensus engine has stopped")?)
                }
                Some(completion) = self.tasks.next() => match completion {
                    Err(error) if is_disk_full(&error) => {
                        self.full_disk_error.get_or_insert(error);
                        Event::Wakeup
                    }
                    completion => Event::Completion(completion?),
                },
                inputs = inputs.next() => {
                    Event::Inputs(inputs.context("the peer network has stopped")?)
                }
                () = &mut timer => {
                    timer_ms = u64::MAX;
                    Event::Wakeup
                }
                () = std::future::ready(()), if has_backlog => Event::Wakeup,
            };
            self.time = read_time(&self.context, &self.wall_clock, self.time.timeouts);
            if self.full_disk_error.is_some() && self.time.now_ms >= full_disk_exit_ms {
                return Ok(());
            }
            self.handle_event(event)?;
            has_backlog = self.serve_lanes()?;
            if self.time.now_ms >= next_tick_ms {
                self.status.record_tick_delay(self.time.now_ms - next_tick_ms);
                next_tick_ms = self.time.add(TICK_INTERVAL);
                self.run_tick();
            }
            let deadline_ms = self.poll_components()?.unwrap_or(u64::MAX).min(next_tick_ms);
            if deadline_ms < timer_ms {
                timer_ms = deadline_ms;
                let delay_ms = deadline_ms.saturating_sub(self.time.now_ms).max(1);
                timer.set(self.context.sleep(Duration::from_millis(delay_ms)));
            }
            if has_backlog {
                // The engine's tasks may share this thread.
                reschedule().await;
            }
        }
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

    /// The mode follows from the components' state, so it cannot disagree with them.
    fn get_mode(&self) -> Mode {
        Mode::select(ModeConditions {
            is_transferring: self.transfer.is_running(),
            is_in_latest_epoch: self.chain.get_committed().config_digest
                == self.epoch.config_digest,
            has_keys: self.epoch.keys.is_some(),
            is_fence_lifted: self.fence.is_lifted(),
        })
    }

    /// Returns whether a disk does not respond or is full.
    fn is_disk_stalled(&self) -> bool {
        self.block_writer.is_stalled(&self.time)
            || self.journal_probe.is_stalled(&self.time)
            || self.full_disk_error.is_some()
    }

    fn can_publish_commit(&self) -> bool {
        self.commits.capacity() > 0 && !self.commits.is_closed() && self.full_disk_error.is_none()
    }

    fn handle_event(&mut self, event: Event) -> anyhow::Result<()> {
        match event {
            Event::Engine(event) => {
                if let Some((block, certificate)) = self.supervisor.handle_event(event, &self.time)
                {
                    self.finalizer.add_finalization(
                        &self.epoch,
                        self.epoch.number,
                        block,
                        certificate,
                    );
                }
            }
            Event::Completion(completion) => self.handle_completion(completion)?,
            Event::Inputs(inputs) => {
                for input in inputs {
                    match input {
                        Input::Peer(message) => self.admit_message(message),
                        Input::Client(command) => self.handle_command(command)?,
                    }
                }
            }
            Event::Wakeup => {}
        }
        Ok(())
    }

    fn handle_command(&mut self, command: Command) -> anyhow::Result<()> {
        match command {
            Command::Submit(candidate, reply) => {
                let view = ChainView { epoch: &self.epoch, chain: &self.chain, time: &self.time };
                self.pending.accept_client_payload(*candidate, reply, view);
            }
            Command::CommitNonce(nonce, reply) => self.pending.nonces.insert(nonce, reply),
            Command::AttestNonce(nonce, reply) => self.attester.insert_nonce(nonce, reply),
            Command::ProposeChange(change) => self.propose_change(change),
            Command::ListReadiness(digest, reply) => {
                let _ = reply.send(self.handover.list_statements(&digest));
            }
            Command::AdoptNetwork(network) => self.adopt_network(*network)?,
            Command::ReloadKeys => self.reload_keys_now(),
        }
        Ok(())
    }

    fn handle_completion(&mut self, completion: Completion) -> anyhow::Result<()> {
        match completion {
            Completion::Nothing => {}
            Completion::LossFilesSaved => self.vote_loss.finish_save(),
            Completion::AttestationChecked(result) => self.finish_attestation_check(result),
            Completion::BlockSaved(digest) => self.chain.mark_saved(digest),
            Completion::ProofChecked(result) => self.voter.finish_proof_check(result),
            Completion::Job { lane, peer, checked, cost } => {
                self.finish_item(lane, peer, checked, cost)?
            }
            Completion::Transferred(transferred) => self.finish_transfer(transferred)?,
            Completion::RepairAttempted { extent, is_repaired } => {
                self.repairer.finish_attempt(extent, is_repaired);
                self.start_repairs();
            }
            Completion::HandoverRefreshed(result) => self.finish_handover_refresh(*result),
            Completion::KeysReloaded(reload) => self.finish_key_reload(*reload),
        }
        Ok(())
    }

    /// Polls the components that any event may unblock. Returns their earliest deadline.
    fn poll_components(&mut self) -> anyhow::Result<Option<u64>> {
        self.poll_voter();
        self.poll_finalizer()?;
        self.poll_unfinished_epoch()?;
        self.poll_repairer();
        self.reconcile_engine();
        let deadlines_ms = [
            self.poll_block_builder(),
            self.poll_gossip(),
            self.poll_attester(),
            self.poll_block_fetcher(),
            self.supervisor.flush_deferred(&self.time),
        ];
        Ok(deadlines_ms.into_iter().flatten().min())
    }

    /// Polls the components that depend on timeouts alone, and evicts expired state.
    fn run_tick(&mut self) {
        let view = ChainView { epoch: &self.epoch, chain: &self.chain, time: &self.time };
        self.pending.evict_stale_items(view);
        self.assembler.remove_old_views(self.supervisor.get_view());
        self.attester.remove_abandoned(&self.time);
        self.peers.remove_expired_queries(&self.time);
        self.admission.adjust_rates(self.supervisor.get_failed_view_count(), &self.time);
        self.poll_peer_status();
        self.poll_state_transfer();
        self.start_repairs();
        self.poll_fence();
        self.poll_handover();
        self.broadcast_change();
        let committed_view = self.finalizer.get_committed_view(&self.epoch);
        self.supervisor.check_progress(committed_view, self.epoch.get_fault_limit(), &self.time);
        self.voter.set_timeout_factor(self.supervisor.get_timeout_factor());
        self.connected_peers
            .send_replace(self.admission.list_connected_peers(&self.epoch, &self.time));
        self.publish_status();
    }

    fn reconcile_engine(&mut self) {
        // A failed write of the vote journal would end the process before it has deleted anything.
        if self.full_disk_error.is_some() {
            self.supervisor.stop_engine();
            return;
        }
        let floor = Floor {
            ledger: self.chain.get_committed(),
            certificate: self.finalizer.get_certificate(&self.epoch),
        };
        let first_signable_view = self.fence.get_first_signable_view();
        self.supervisor.reconcile_engine(
            &self.context,
            &self.epoch,
            floor,
            first_signable_view,
            || self.admission.list_connected_peers(&self.epoch, &self.time),
            &self.time,
        );
    }

    /// Switches to the latest epoch of `network`, which is later than the current one.
    fn enter_epoch(&mut self, network: Network) -> anyhow::Result<()> {
        let is_same_roster = network.get_config().roster == self.epoch.network.get_config().roster;
        let epoch = match self.epoch.keys.as_deref().filter(|_| is_same_roster) {
            // A read error would take the keys for lost.
            Some(keys) => create_epoch(network, &self.identity_key, Some(keys.clone())),
            None => load_epoch(network, &self.identity_key, &*self.keys)?,
        };
        assert!(epoch.number > self.epoch.number, "epoch {} was entered again", epoch.number);
        let roster = &epoch.network.get_config().roster;
        if roster.version != self.epoch.network.get_config().roster.version {
            self.peers.track_roster(roster);
        }
        self.pending.enter_epoch(&epoch);
        self.supervisor.enter_epoch();
        self.gossip = Gossip::new(self.tuning.dissemination, &epoch);
        self.assembler = ProposalAssembler::default();
        self.attester = Attester::default();
        self.finalizer.enter_epoch(&epoch);
        self.fence.enter_epoch();
        self.stall_reports.enter_epoch();
        self.clock_monitor.enter_epoch(&epoch);
        self.handover.enter_epoch();
        self.epoch = epoch;
        self.update_peers();
        self.erase_keys_if_removed();
        self.reload_keys_if_missing();
        self.update_unfinished_epoch()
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

fn load_epoch(
    network: Network,
    identity_key: &PeerKey,
    keys: &dyn KeySource,
) -> anyhow::Result<Epoch> {
    let roster_keys = keys.load_roster_keys(&network.get_config().roster)?;
    Ok(create_epoch(network, identity_key, roster_keys))
}

fn create_epoch(network: Network, identity_key: &PeerKey, keys: Option<RosterKeys>) -> Epoch {
    let epoch = Epoch::new(network, identity_key, keys);
    epoch.log_membership();
    epoch
}

fn read_time(context: &impl Runtime, wall_clock: &WallClock, timeouts: Timeouts) -> Time {
    Time { now_ms: to_unix_ms(context.current()), wall_ms: to_unix_ms(wall_clock()), timeouts }
}
