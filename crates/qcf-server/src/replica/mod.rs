//! The replica: one task that owns the chain and connects the engine, the peers, the disk and the
//! clients.
//!
//! It takes time, randomness and tasks only from its runtime, so a simulation runs the same code.

mod agreement;
mod backoff;
mod block_fetches;
mod chain;
mod committer;
mod congestion;
mod disk;
mod dissemination;
mod epoch;
mod fence;
mod handle;
mod key_source;
mod mempool;
pub mod messages;
mod nonces;
mod peers;
mod proposals;
mod quotas;
mod recovery;
mod responder;
mod status;
mod transfer;

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, anyhow, bail};
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, OptionFuture},
    stream::{self, BoxStream, FuturesUnordered},
};
pub use handle::{ReplicaHandle, Tip};
pub use key_source::KeySource;
use qcf_consensus::{Channel, Engine, Inbound, PeerKey, PeerSender, Runtime, Timeouts, Tuning};
use qcf_protocol::{Certificate, Checkpoint, Digest, Network};
pub use status::{State, Status};
use tokio::sync::{mpsc, watch};

use self::{
    backoff::Backoff,
    block_fetches::BlockFetches,
    chain::Chain,
    committer::{Commit, Committer},
    congestion::Congestion,
    disk::{Disk, LogEntry, Recovered},
    dissemination::FlushMark,
    epoch::Epoch,
    fence::Fence,
    handle::Command,
    mempool::Mempool,
    messages::{Answer, Query, RecoveryMessage, decode_message},
    nonces::NoncePool,
    peers::Peers,
    quotas::Quotas,
    recovery::Recovery,
    transfer::Transferred,
};
use crate::hooks::{Hooks, NoHooks};

const COMMAND_QUEUE_CAPACITY: usize = 4096;
/// The checkpoints that may wait for the disk. Beyond them the replica falls behind instead.
const COMMIT_QUEUE_CAPACITY: usize = 64;
/// The interval of the periodic checks, in round trips.
const TICK_INTERVAL: f64 = 0.5;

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
    context: E,
    identity_key: PeerKey,
    keys: Arc<dyn KeySource>,
    timeouts: Timeouts,
    tuning: Tuning,
    hooks: Arc<dyn Hooks>,
    wall_clock: WallClock,
    peers: Arc<Peers>,
    disk: Disk,
    handle: ReplicaHandle,
    commands: Option<mpsc::Receiver<Command>>,
    commits: mpsc::Sender<Commit>,
    tasks: FuturesUnordered<BoxFuture<'static, anyhow::Result<Completion>>>,
    status: Status,
    status_sender: watch::Sender<Status>,

    /// The clock at the start of the current step, in Unix milliseconds.
    now_ms: u64,
    network: Arc<Network>,
    epoch: Epoch,
    engine: Option<Engine>,
    engine_count: u64,
    chain: Chain,
    /// The checkpoint of the committed state, and when it was committed.
    checkpoint: Option<Checkpoint>,
    commit_ms: u64,
    /// The verified finalizations that are not committed, by (epoch, view).
    finalizations: BTreeMap<(u64, u64), (Digest, Certificate)>,
    mempool: Mempool,
    nonces: NoncePool,
    flush_mark: FlushMark,
    next_flush_ms: u64,
    congestion: Congestion,
    backoff: Backoff,
    block_fetches: BlockFetches,
    fence: Fence,
    recovery: Recovery,
    quotas: Quotas,
}

/// The result of a background task.
enum Completion {
    Nothing,
    BlockSaved(Digest),
    Answered(PeerKey, Query, Option<Answer>),
    Transferred(Option<Box<Transferred>>),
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
        for link in keys.load_links()? {
            network.add_link(link).context("key_directory belongs to another network")?;
        }
        let (disk, Recovered { network, checkpoint, ledger, index, entries }) =
            Disk::open(&data_directory, network).with_context(|| {
                format!("cannot open data_directory {}", data_directory.display())
            })?;
        let (command_sender, commands) = mpsc::channel(COMMAND_QUEUE_CAPACITY);
        let (commits, commit_receiver) = mpsc::channel(COMMIT_QUEUE_CAPACITY);
        let ((tip_sender, tip), (status_sender, status)) =
            (watch::channel(None), watch::channel(Status::default()));
        let now_ms = to_unix_ms(wall_clock());
        let mut replica = Self {
            peers: Arc::new(Peers::new(hooks.wrap_peer_sender(peer_sender), context.next_u64())),
            handle: ReplicaHandle {
                commands: command_sender,
                tip,
                status,
                store: disk.store.clone(),
                round_trip: timeouts.round_trip,
            },
            commands: Some(commands),
            tasks: FuturesUnordered::new(),
            status: Status::default(),
            network: Arc::new(network.clone()),
            epoch: Epoch::default(),
            engine: None,
            engine_count: 0,
            chain: Chain::new(Arc::new(ledger), index),
            checkpoint: None,
            commit_ms: now_ms,
            finalizations: BTreeMap::new(),
            mempool: Mempool::default(),
            nonces: NoncePool::default(),
            flush_mark: FlushMark::default(),
            next_flush_ms: 0,
            congestion: Congestion::default(),
            backoff: Backoff::default(),
            block_fetches: BlockFetches::default(),
            fence: Fence::default(),
            recovery: Recovery::default(),
            quotas: Quotas::default(),
            context,
            identity_key,
            keys,
            timeouts,
            tuning,
            hooks,
            wall_clock,
            disk,
            commits,
            status_sender,
            now_ms,
        };
        let committer =
            Committer { disk: replica.disk.clone(), keys: replica.keys.clone(), tip: tip_sender };
        let task = replica
            .context
            .child("committer")
            .spawn(|context| committer.run(context, commit_receiver));
        replica.tasks.push(task.map(|result| result?.map(|()| Completion::Nothing)).boxed());
        replica.enter_epoch(network)?;
        if let Some(checkpoint) = checkpoint {
            replica.publish_commit(checkpoint, Vec::new())?;
        }
        entries.into_iter().for_each(|entry| replica.replay_entry(entry));
        Ok(replica)
    }

    pub fn get_handle(&self) -> ReplicaHandle {
        self.handle.clone()
    }

    /// Runs until an error of the disk or the engine. Dropping the future is as safe as a crash.
    pub async fn run(mut self, inbound: BoxStream<'static, Inbound>) -> anyhow::Result<()> {
        let mut commands = self.commands.take().context("the replica has run before")?;
        let commands = stream::poll_fn(move |task_context| commands.poll_recv(task_context));
        let mut inputs = stream::select(inbound.map(Input::Peer), commands.map(Input::Client));
        self.start_engine();
        let (mut next_tick_ms, mut timer_ms) = (0, u64::MAX);
        let mut timer = Box::pin(self.context.sleep(Duration::ZERO));
        loop {
            let engine_event = OptionFuture::from(self.engine.as_mut().map(Engine::receive_event));
            tokio::select! {
                biased;
                Some(event) = engine_event => {
                    self.read_clock();
                    self.handle_engine_event(event.context("the consensus engine has stopped")?);
                }
                Some(completion) = self.tasks.next() => {
                    self.read_clock();
                    self.handle_completion(completion?)?;
                }
                input = inputs.next() => {
                    self.read_clock();
                    match input.ok_or_else(|| anyhow!("the peer network has stopped"))? {
                        Input::Peer(message) => self.handle_peer_message(message),
                        Input::Client(command) => self.handle_command(command)?,
                    }
                }
                () = &mut timer => {
                    self.read_clock();
                    timer_ms = u64::MAX;
                }
            }
            // The second condition holds after the clock was set back.
            if self.now_ms >= next_tick_ms || self.add_round_trips(TICK_INTERVAL) < next_tick_ms {
                next_tick_ms = self.add_round_trips(TICK_INTERVAL);
                self.run_periodic_checks();
            }
            let deadline_ms =
                self.advance()?.map_or(next_tick_ms, |deadline_ms| deadline_ms.min(next_tick_ms));
            if deadline_ms < timer_ms {
                timer_ms = deadline_ms;
                timer.set(
                    self.context.sleep(Duration::from_millis(
                        deadline_ms.saturating_sub(self.now_ms).max(1),
                    )),
                );
            }
        }
    }

    /// Does whatever has become possible. Returns the earliest time at which more will be.
    fn advance(&mut self) -> anyhow::Result<Option<u64>> {
        self.try_verify();
        self.try_commit()?;
        let now = UNIX_EPOCH + Duration::from_millis(self.now_ms + 1);
        let deadlines = [
            self.try_propose(),
            self.flush_pending(),
            self.send_block_queries(),
            self.engine.as_ref().and_then(|engine| engine.flush_deferred(now)).map(to_unix_ms),
        ];
        Ok(deadlines.into_iter().flatten().min())
    }

    fn run_periodic_checks(&mut self) {
        self.evict_pending();
        self.check_progress();
        self.try_lift_fence();
        self.replace_lagging_engine();
        self.adjust_timeouts();
        self.publish_status();
    }

    fn handle_peer_message(&mut self, message: Inbound) {
        self.hooks.observe_message(&message);
        if !self.quotas.admit_message(&message, self.epoch.peers.len(), self.now_ms) {
            return;
        }
        let Inbound { channel, sender, bytes } = message;
        let index = self.epoch.indexes.get(&sender).copied();
        if let Some(index) = index {
            self.epoch.peers[usize::from(index)].heard_ms = self.now_ms;
        }
        match (channel, index) {
            (Channel::Recovery, _) => match decode_message(&bytes) {
                Some(RecoveryMessage::Query(id, query)) => self.answer_query(sender, id, query),
                Some(RecoveryMessage::Answer(id, answer)) => {
                    self.peers.deliver_answer(sender, id, answer)
                }
                Some(RecoveryMessage::EpochEnd(checkpoint)) => {
                    self.forward_checkpoint(sender, &checkpoint)
                }
                None => {}
            },
            (_, None) => {}
            (Channel::Proposals, Some(index)) => {
                if let Some(message) = decode_message(&bytes) {
                    self.handle_proposal_message(index, message);
                }
            }
            (Channel::Pending, Some(index)) => {
                if let Some(message) = decode_message(&bytes) {
                    self.handle_pending_message(index, message);
                    self.complete_proposals();
                }
            }
            (Channel::Votes | Channel::Certificates | Channel::Resolver, Some(index)) => {
                if let Some(engine) = &mut self.engine {
                    engine.deliver(
                        channel,
                        index,
                        &bytes,
                        UNIX_EPOCH + Duration::from_millis(self.now_ms),
                    );
                }
            }
        }
    }

    fn handle_command(&mut self, command: Command) -> anyhow::Result<()> {
        match command {
            Command::Submit(candidate, reply) => self.accept_client_record(*candidate, reply),
            Command::CommitNonce(nonce, reply) => self.nonces.insert(nonce, reply),
            Command::ProposeChange(change) => self.accept_client_change(change),
            Command::Fail(error) => bail!(error),
        }
        Ok(())
    }

    fn handle_completion(&mut self, completion: Completion) -> anyhow::Result<()> {
        match completion {
            Completion::Nothing | Completion::Answered(_, _, None) => {}
            Completion::BlockSaved(digest) => self.chain.mark_saved(digest),
            Completion::Answered(peer, query, Some(answer)) => {
                self.handle_answer(peer, query, answer)?
            }
            Completion::Transferred(transferred) => {
                self.finish_transfer(transferred.map(|transferred| *transferred))?
            }
        }
        Ok(())
    }

    fn replay_entry(&mut self, entry: LogEntry) {
        match entry {
            LogEntry::Block(block) => self
                .chain
                .insert_block(block)
                .into_iter()
                .for_each(|digest| self.chain.mark_saved(digest)),
            LogEntry::Checkpoint(checkpoint) => {
                self.add_finalization(
                    checkpoint.header.epoch,
                    checkpoint.header.compute_digest(),
                    checkpoint.certificate,
                );
            }
        }
    }

    fn read_clock(&mut self) {
        self.now_ms = to_unix_ms((self.wall_clock)());
    }

    /// Returns the time that lies `count` round trips ahead.
    fn add_round_trips(&self, count: f64) -> u64 {
        self.now_ms + to_ms(self.timeouts.scale(count))
    }

    /// Returns the time that lies `count` round trips back.
    fn subtract_round_trips(&self, count: f64) -> u64 {
        self.now_ms.saturating_sub(to_ms(self.timeouts.scale(count)))
    }
}

fn to_ms(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

fn to_unix_ms(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).map_or(0, to_ms)
}
