//! The replica: one event loop that connects the engine, the peers, the disk and the clients.
//!
//! Each decision belongs to a component that owns its state, takes the `Time` from its caller and
//! returns an action. The loop, in `event_loop`, `inbound`, `agreement`, `freshness`, `recovery` and
//! `membership`, passes events to the components and runs their actions. It takes timers, randomness
//! and tasks only from its runtime, so a simulation runs the same code.
//!
//! A failed assertion ends the process. None depends on what a peer sends.

pub(crate) mod check_pool;
mod consensus;
mod event_loop;
mod evidence;
mod freshness;
mod growth;
mod handle;
mod membership;
mod mixing;
mod mode;
mod open;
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
mod watch;

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

pub use evidence::{Evidence, HopInput, MAX_EVIDENCE_SIZE, Verdict, verify_evidence};
use futures::{future::BoxFuture, stream::FuturesUnordered};
pub use handle::{ReplicaHandle, Tip};
pub use membership::key_source::KeySource;
pub use mixing::{
    ExportFiles, ExportRequest, ExportResult, ExportedBatch, MixingStatus, list_hop_order,
};
pub use peers::admission::{MessageKind, WorkClass, WorkClassLimits};
pub use peers::messages;
use qcf_ceremony::RosterKeys;
use qcf_consensus::{PeerKey, PeerSender, Runtime, Timeouts, Tuning};
use qcf_protocol::{Digest, Network};
use qcf_store::ExtentId;
pub use status::{State, Status};
pub use storage::disk::{StorageStatus, check_period_files, find_network_id};
use tokio::sync::mpsc;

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
    mixing::MixerInput,
    mode::{Mode, ModeConditions},
    peers::{Peers, admission::Admission, jobs::Checked},
    pending::{gossip::Gossip, large_gossip::LargeGossip, pending_pool::PendingPool},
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
    storage::{
        committer::Commit,
        disk::{BlockWriter, Disk},
        repair::Repairer,
    },
    time::{Time, to_unix_ms},
};
use crate::hooks::Hooks;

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
    /// Threads of low priority, for the checks that a vote need not wait for. With `None`, as in a
    /// simulation, the runtime's blocking threads run those too.
    pub check_pool: Option<tokio::runtime::Handle>,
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
    check_pool: Option<tokio::runtime::Handle>,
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
    large_gossip: LargeGossip,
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

/// The result of a background task.
enum Completion {
    Nothing,
    BlockSaved(Digest),
    LossFilesSaved,
    AttestationChecked(AttestationCheckResult),
    ProofChecked(ProofCheckResult),
    Job { class: WorkClass, peer: PeerKey, checked: Checked, cost: Duration },
    Transferred(Option<Box<Transferred>>),
    RepairAttempted { extent: ExtentId, is_repaired: bool },
    HandoverRefreshed(Box<anyhow::Result<HandoverRefresh>>),
    KeysReloaded(Box<KeyReload>),
}

impl<E: Runtime> Replica<E> {
    pub fn get_handle(&self) -> ReplicaHandle {
        self.handle.clone()
    }

    /// Makes [`Self::run`] start no engine, delete the expired periods and fail with `error`.
    pub(crate) fn set_full_disk_error(&mut self, error: anyhow::Error) {
        self.full_disk_error = Some(error);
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
