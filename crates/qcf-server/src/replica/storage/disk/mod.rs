//! The data directory: the mailbox logs with their snapshot, the blocks since that snapshot, and
//! the replay index.

mod block_writer;
mod index_log;
mod quarantine;
mod snapshot;

use std::{path::Path, sync::Arc};

use anyhow::{Context, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use qcf_consensus::Runtime;
use qcf_protocol::{
    Block, Checkpoint, Head, LogId, Network, Page, PageRequest, codec::encode, mixing::Retention,
};
use qcf_store::{BlockLog, ScrubProgress, Store};
use serde::{Deserialize, Serialize};

pub use self::block_writer::BlockWriter;
use self::{
    index_log::IndexLog,
    quarantine::Quarantine,
    snapshot::{encode_snapshot, recover_snapshot},
};
use crate::ledger::{IndexChecksum, Ledger, RecordIndex, Summary};
use crate::replica::Tip;

/// The first byte of each entry of the block log.
const ENTRY_VERSION: u8 = 1;
const STORE_NAME: &str = "mailboxes";
/// A disk that takes longer for one operation counts as stalled.
pub const STALL_TIMEOUT_MS: u64 = 5000;

#[derive(Clone)]
pub struct Disk {
    pub store: Arc<Store>,
    /// The verified summary whose state is being read from `store`. Repairs use its heads.
    pub unrestored_summary: Arc<Mutex<Option<Arc<Summary>>>>,
    pub index_log: Arc<IndexLog>,
    block_log: Arc<BlockLog>,
    /// Holds the fields that the scrub's task and the block writer set.
    status: Arc<Mutex<StorageStatus>>,
    pub quarantine: Arc<Quarantine>,
}

/// The health of the data directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageStatus {
    /// The extents of 32 records, and the missing period files, that wait for a repair.
    pub damaged_extents: u64,
    /// These two count extents, owner tables, period files and snapshot files.
    pub damage_found_total: u64,
    pub repairs_total: u64,
    /// The damaged entries and headers that the block log had at the start.
    pub block_log_damage_total: u64,
    /// 1 if the start found the replay index damaged or incomplete, and read it from the logs again.
    #[serde(default)]
    pub index_rebuilds_total: u64,
    /// The size of the mailbox logs, and how much of that the scrub's current pass has covered.
    pub log_bytes: u64,
    pub scrub_position_bytes: u64,
    pub scrubbed_bytes_total: u64,
    /// Counted since the data directory was created.
    pub scrub_passes_total: u64,
    /// The free space of the file system. Absent until it is first read.
    pub available_bytes: Option<u64>,
    /// How long the latest write and sync of the block log took.
    #[serde(default)]
    pub block_sync_ms: u64,
}

/// What a server knew when it stopped.
pub struct Recovered {
    pub network: Network,
    pub checkpoint: Option<Checkpoint>,
    pub ledger: Ledger,
    pub index: RecordIndex,
    /// The snapshot's state, if damage keeps it from being read. `ledger` is then the genesis.
    pub unrestored_summary: Option<Arc<Summary>>,
    /// The heads of `ledger` that have not been compared with the stored logs.
    pub unchecked_heads: Vec<(LogId, Head)>,
    /// What followed the snapshot, among older entries.
    pub entries: Vec<LogEntry>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum LogEntry {
    Block(Arc<Block>),
    Checkpoint(Box<Checkpoint>),
}

impl Disk {
    /// Opens or creates `directory`, and verifies its snapshot against its own checkpoint.
    pub fn open(directory: &Path, network: Network) -> anyhow::Result<(Self, Recovered)> {
        let quarantine = Arc::new(Quarantine::new(directory));
        let (store, metadata) = quarantine.open_or_replace_store(&directory.join(STORE_NAME))?;
        let (block_log, entries) = BlockLog::open(directory.join("blocks"))?;
        let mut index_log = IndexLog::open(&directory.join("index"))?;
        let mut recovered = recover_snapshot(&store, &mut index_log, metadata.as_deref(), network)?;
        let (entries, damage_count) =
            (entries.iter().map(|e| decode_entry(e)), block_log.get_damage_count());
        recovered.entries = match damage_count {
            0 => entries.collect::<Result<_, _>>()?,
            _ => entries.flatten().filter(|entry| entry.is_authentic(&recovered.network)).collect(),
        };
        let status = StorageStatus {
            block_log_damage_total: damage_count,
            index_rebuilds_total: index_log.is_discarded().into(),
            ..Default::default()
        };
        let disk = Self {
            store: Arc::new(store),
            unrestored_summary: Arc::default(),
            index_log: Arc::new(index_log),
            block_log: Arc::new(block_log),
            status: Arc::new(status.into()),
            quarantine,
        };
        Ok((disk, recovered))
    }

    pub fn get_status(&self) -> StorageStatus {
        let counts = self.store.get_damage_counts();
        StorageStatus {
            damaged_extents: counts.pending,
            damage_found_total: counts.found,
            repairs_total: counts.repaired,
            ..*self.status.lock()
        }
    }

    /// Also reads the free space, which blocks.
    pub fn publish_scrub_progress(&self, progress: ScrubProgress) -> qcf_store::Result<()> {
        let available_bytes = Some(self.store.get_available_size()?);
        let mut status = self.status.lock();
        *status = StorageStatus {
            log_bytes: progress.total_size,
            scrub_position_bytes: progress.covered_size,
            scrubbed_bytes_total: progress.scrubbed_size,
            scrub_passes_total: progress.pass_count,
            available_bytes,
            ..*status
        };
        Ok(())
    }

    /// Returns the bytes appended to the block log since the last snapshot.
    pub fn get_recent_log_size(&self) -> u64 {
        self.block_log.get_active_size()
    }

    /// The entry is durable after the next [`BlockWriter::save_block`].
    pub fn append_entry(&self, entry: &LogEntry) -> qcf_store::Result<()> {
        let height = match entry {
            LogEntry::Block(block) => block.header.height,
            LogEntry::Checkpoint(checkpoint) => checkpoint.header.height,
        };
        self.block_log.append(height, &encode(&(ENTRY_VERSION, entry)))
    }

    /// Deletes the periods and envelopes that have expired at the verified `checkpoint`, which may be ahead of the
    /// committed state. It needs no free space.
    pub fn delete_expired_periods(
        &self,
        network: &Network,
        checkpoint: &Checkpoint,
    ) -> anyhow::Result<()> {
        let (header, schedule) = (&checkpoint.header, network.get_schedule());
        let first_period = header.get_first_period(schedule);
        // An unfinished batch holds the delivery time back, and so keeps its envelopes.
        let expiry_cutoff_ms =
            schedule.get_expiry_cutoff_ms(header.time_ms).min(header.get_delivery_time_ms());
        if self.store.delete_periods(Retention { first_period, expiry_cutoff_ms })? {
            tracing::info!(
                first_period,
                expiry_cutoff_ms,
                "deleted the expired periods and envelopes"
            );
        }
        Ok(())
    }

    /// Makes the logs durable up to `tip`, then deletes the periods and blocks that it no longer
    /// needs.
    pub fn save_snapshot(&self, tip: &Tip, index_checksum: IndexChecksum) -> anyhow::Result<()> {
        self.index_log.sync()?;
        self.store.snapshot(tip.ledger.get_retention(), &encode_snapshot(tip, index_checksum))?;
        self.index_log.remove_expired(tip.ledger.expiry_cutoff_ms)?;
        self.block_log.prune(tip.ledger.height)?;
        self.quarantine.remove_if_replaced(tip.ledger.height)
    }
}

impl LogEntry {
    /// A block needs no check here: it is used only once a certificate or a proposal names its
    /// digest.
    fn is_authentic(&self, network: &Network) -> bool {
        match self {
            Self::Block(_) => true,
            Self::Checkpoint(checkpoint) => checkpoint.clone().verify(network).is_ok(),
        }
    }
}

/// Returns `None` if the store lacks the log at the requested length. The range is not empty and
/// lies within that length.
pub fn read_page(store: &Store, request: &PageRequest) -> qcf_store::Result<Option<Page>> {
    let PageRequest { log, length, start, end } = *request;
    // Both reads run before either result is used, so that all of the page's damage is listed.
    let proof = store.prove_range(log.period, log.mailbox, length, start..end);
    let records = store.read_records(log.period, log.mailbox, start..end);
    Ok(proof?.zip(records?).map(|(proof, records)| Page { proof, records }))
}

/// Returns `None` for a read that met damage, which the store has listed for repair.
pub fn omit_damaged<T>(read: qcf_store::Result<Option<T>>) -> qcf_store::Result<Option<T>> {
    read.or_else(|error| if error.is_corrupt() { Ok(None) } else { Err(error) })
}

/// Returns whether `store` has deleted a period of `summary`, whose state it then cannot hold.
pub fn has_deleted_period(network: &Network, store: &Store, summary: &Summary) -> bool {
    summary.list_tables(network).any(|table| store.is_deleted(table))
}

/// Returns the ledger of the verified `summary`, and the unexpired records that `base` lacks.
pub fn read_state(
    network: &Network,
    store: &Store,
    base: &Ledger,
    summary: &Summary,
) -> anyhow::Result<(Ledger, RecordIndex)> {
    let ledger = summary.read_ledger(network, store, base)?;
    let index = RecordIndex::collect(network, store, base, &ledger)?;
    Ok((ledger, index))
}

/// Returns the number of period files in the data `directory`, unless one is missing or truncated.
/// It may run beside the server.
pub fn check_period_files(directory: &Path) -> qcf_store::Result<usize> {
    qcf_store::check_period_files(&directory.join(STORE_NAME))
}

/// Returns the network of the data `directory`, if it has a readable snapshot. It may run beside the server.
pub fn find_network_id(directory: &Path) -> Option<qcf_crypto::Digest> {
    let metadata = qcf_store::read_snapshot_metadata(&directory.join(STORE_NAME)).ok()??;
    snapshot::decode_network_id(&metadata).ok()
}

pub fn is_corrupt(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(qcf_store::Error::is_corrupt)
}

pub fn is_disk_full(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(qcf_store::Error::DiskFull { .. }))
}

/// Starts `operation` on a thread that may block.
pub fn spawn_blocking_task<
    T: Send + 'static,
    E: Runtime,
    F: FnOnce() -> anyhow::Result<T> + Send + 'static,
>(
    context: &E,
    operation: F,
) -> impl Future<Output = anyhow::Result<T>> + Send + use<T, E, F> {
    let task = context.child("blocking").shared(true).spawn(|_| async move { operation() });
    async move { task.await.context("a disk operation was aborted")? }
}

fn decode_entry(bytes: &[u8]) -> anyhow::Result<LogEntry> {
    Ok(borsh::from_slice(split_version(bytes, ENTRY_VERSION)?.1)?)
}

/// Returns the first byte, which is a format version up to `max_version`, and the other `bytes`.
fn split_version(bytes: &[u8], max_version: u8) -> anyhow::Result<(u8, &[u8])> {
    let (&version, content) = bytes.split_first().context("a stored entry is empty")?;
    ensure!(
        (1..=max_version).contains(&version),
        "data format version {version} is not supported by this release"
    );
    Ok((version, content))
}
