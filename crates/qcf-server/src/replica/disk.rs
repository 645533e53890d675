//! The data directory: the mailbox logs with their snapshot, and the blocks since that snapshot.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use qcf_consensus::Runtime;
use qcf_protocol::{
    Block, Checkpoint, Digest, EpochTransition, Network, Page, PageRequest, codec::encode,
};
use qcf_store::{BlockLog, ScrubProgress, Store};
use serde::{Deserialize, Serialize};

use super::Tip;
use crate::ledger::{Ledger, RecordIndex, Summary};

/// The first byte of a snapshot's metadata and of each entry of the block log.
const FORMAT_VERSION: u8 = 1;
/// The subdirectory that keeps a store that cannot be opened, until the server has caught up without
/// it.
const QUARANTINE_NAME: &str = "damaged";

#[derive(Clone)]
pub struct Disk {
    pub store: Arc<Store>,
    /// The verified summary whose state is being read from `store`. Repairs use its heads.
    pub unrestored_summary: Arc<Mutex<Option<Arc<Summary>>>>,
    block_log: Arc<BlockLog>,
    /// Holds the fields that the scrub's task sets.
    status: Arc<Mutex<StorageStatus>>,
    quarantine: PathBuf,
    /// The height of the snapshot that this run started from.
    opened_height: u64,
}

/// The health of the data directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageStatus {
    /// The extents of 32 records that wait for a repair.
    pub damaged_extents: u64,
    /// These two count extents, owner tables and snapshot files.
    pub damage_found_total: u64,
    pub repairs_total: u64,
    /// The damaged entries and headers that the block log had at the start.
    pub block_log_damage_total: u64,
    /// The size of the mailbox logs, and how much of that the scrub's current pass has covered.
    pub log_bytes: u64,
    pub scrub_position_bytes: u64,
    pub scrubbed_bytes_total: u64,
    /// Counted since the data directory was created.
    pub scrub_passes_total: u64,
    /// The free space of the file system. Absent until it is first read.
    pub available_bytes: Option<u64>,
}

/// What a server knew when it stopped.
pub struct Recovered {
    pub network: Network,
    pub checkpoint: Option<Checkpoint>,
    pub ledger: Ledger,
    pub index: RecordIndex,
    /// The snapshot's state, if damage keeps it from being read. `ledger` is then the genesis.
    pub unrestored_summary: Option<Arc<Summary>>,
    /// What followed the snapshot, among older entries.
    pub entries: Vec<LogEntry>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum LogEntry {
    Block(Arc<Block>),
    Checkpoint(Box<Checkpoint>),
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Snapshot {
    network_id: Digest,
    links: Vec<EpochTransition>,
    summary: Summary,
}

impl Disk {
    /// Opens or creates `directory`, and verifies its logs against its own checkpoint.
    pub fn open(directory: &Path, network: Network) -> anyhow::Result<(Self, Recovered)> {
        let (path, quarantine) = (directory.join("mailboxes"), directory.join(QUARANTINE_NAME));
        let (store, metadata) = open_or_replace_store(&path, &quarantine)?;
        let (block_log, entries) = BlockLog::open(directory.join("blocks"))?;
        let mut recovered = recover_snapshot(&store, metadata.as_deref(), network)?;
        let (entries, damage_count) =
            (entries.iter().map(|e| decode_versioned(e)), block_log.get_damage_count());
        recovered.entries = match damage_count {
            0 => entries.collect::<Result<_, _>>()?,
            _ => entries.flatten().filter(|entry| entry.is_authentic(&recovered.network)).collect(),
        };
        let summary = recovered.unrestored_summary.as_ref();
        let status = StorageStatus { block_log_damage_total: damage_count, ..Default::default() };
        let disk = Self {
            store: Arc::new(store),
            unrestored_summary: Arc::default(),
            block_log: Arc::new(block_log),
            status: Arc::new(status.into()),
            quarantine,
            opened_height: summary.map_or(recovered.ledger.height, |s| s.checkpoint.header.height),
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

    /// The entry is durable after the next [`Self::save_block`].
    pub fn append_entry(&self, entry: &LogEntry) -> qcf_store::Result<()> {
        let height = match entry {
            LogEntry::Block(block) => block.header.height,
            LogEntry::Checkpoint(checkpoint) => checkpoint.header.height,
        };
        self.block_log.append(height, &encode(&(FORMAT_VERSION, entry)))
    }

    /// Calls `on_saved` once `block` would survive a power loss.
    ///
    /// A vote waits for this, so it has a thread of its own: no work in the runtime's pool of
    /// blocking threads can queue ahead of it.
    pub fn save_block<E: Runtime, T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        context: &E,
        block: Arc<Block>,
        on_saved: F,
    ) -> impl Future<Output = anyhow::Result<T>> + Send + use<E, T, F> {
        let disk = self.clone();
        run_task(context.child("block_log").dedicated(), move || {
            disk.append_entry(&LogEntry::Block(block))?;
            disk.block_log.sync()?;
            Ok(on_saved())
        })
    }

    /// Makes the logs durable up to `tip`, then deletes the periods and blocks that it no longer
    /// needs.
    pub fn save_snapshot(&self, tip: &Tip) -> anyhow::Result<()> {
        let summary = Summary::new(&tip.checkpoint, &tip.ledger);
        let snapshot = Snapshot {
            network_id: *tip.network.get_id(),
            links: tip.network.list_links(),
            summary,
        };
        let first_period = tip.ledger.list_periods().next().unwrap_or(0);
        self.store.snapshot(first_period, &encode(&(FORMAT_VERSION, snapshot)))?;
        self.block_log.prune(tip.ledger.height)?;
        if tip.ledger.height > self.opened_height && self.quarantine.exists() {
            fs::remove_dir_all(&self.quarantine)
                .with_context(|| format!("cannot remove {}", self.quarantine.display()))?;
        }
        Ok(())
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

/// Returns `None` if the store lacks the log at the requested length, or the page waits for a
/// repair. The range is not empty and lies within that length.
pub fn read_page(store: &Store, request: &PageRequest) -> qcf_store::Result<Option<Page>> {
    let PageRequest { log, length, start, end } = *request;
    // Both reads run before either result is used, so that all of the page's damage is listed.
    let proof = store.prove_range(log.period, log.mailbox, length, start..end);
    let records = store.read_records(log.period, log.mailbox, start..end);
    match proof.and_then(|proof| Ok(proof.zip(records?))) {
        Err(error) if error.is_corrupt() => Ok(None),
        parts => Ok(parts?.map(|(proof, records)| Page { proof, records })),
    }
}

/// Returns the ledger of the verified `summary`, and the unexpired records that `base` lacks.
pub fn read_state(
    network: &Network,
    store: &Store,
    base: &Ledger,
    summary: &Summary,
) -> anyhow::Result<(Ledger, RecordIndex)> {
    let ledger = summary.restore_ledger(network, store)?;
    let index = RecordIndex::collect(network, store, base, &ledger)?;
    Ok((ledger, index))
}

pub fn is_corrupt(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(qcf_store::Error::is_corrupt)
}

/// Starts `operation` on a thread that may block.
pub fn run_blocking<
    T: Send + 'static,
    E: Runtime,
    F: FnOnce() -> anyhow::Result<T> + Send + 'static,
>(
    context: &E,
    operation: F,
) -> impl Future<Output = anyhow::Result<T>> + Send + use<T, E, F> {
    run_task(context.child("blocking").shared(true), operation)
}

fn run_task<T: Send + 'static, E: Runtime, F: FnOnce() -> anyhow::Result<T> + Send + 'static>(
    context: E,
    operation: F,
) -> impl Future<Output = anyhow::Result<T>> + Send + use<T, E, F> {
    let task = context.spawn(|_| async move { operation() });
    async move { task.await.context("a disk operation was aborted")? }
}

fn recover_snapshot(
    store: &Store,
    metadata: Option<&[u8]>,
    network: Network,
) -> anyhow::Result<Recovered> {
    let mut recovered = Recovered {
        checkpoint: None,
        ledger: Ledger::create_genesis(&network),
        index: RecordIndex::default(),
        unrestored_summary: None,
        entries: Vec::new(),
        network,
    };
    let Some(metadata) = metadata else { return Ok(recovered) };
    let (Snapshot { network_id, links, summary }, network) =
        (decode_versioned(metadata)?, &mut recovered.network);
    ensure!(network_id == *network.get_id(), "the data belongs to network {network_id}");
    links.into_iter().try_for_each(|link| network.add_link(link))?;
    summary.verify(network)?;
    match read_state(network, store, &recovered.ledger, &summary) {
        Err(error) if is_corrupt(&error) => recovered.unrestored_summary = Some(Arc::new(summary)),
        state => {
            (recovered.ledger, recovered.index) = state?;
            recovered.checkpoint = Some(summary.checkpoint);
        }
    }
    Ok(recovered)
}

/// Replaces a store that cannot be opened, as when a period file is missing, with an empty one that
/// the server refills from its peers. The old files are kept, in case no peer has the data either.
fn open_or_replace_store(
    path: &Path,
    quarantine: &Path,
) -> anyhow::Result<(Store, Option<Vec<u8>>)> {
    match Store::open(path) {
        Err(error) if error.is_corrupt() => {
            tracing::error!(%error, "moving the mailbox logs to {}; fetching them again from the peers", quarantine.display());
            // An earlier copy is the fuller one, since the server has not caught up since.
            let result = match quarantine.join("mailboxes") {
                target if target.exists() => fs::remove_dir_all(path),
                target => fs::create_dir_all(quarantine).and_then(|()| fs::rename(path, target)),
            };
            result.with_context(|| format!("cannot move the corrupt {}", path.display()))?;
            Ok(Store::open(path)?)
        }
        result => Ok(result?),
    }
}

fn decode_versioned<T: BorshDeserialize>(bytes: &[u8]) -> anyhow::Result<T> {
    match bytes.split_first() {
        Some((&FORMAT_VERSION, content)) => Ok(borsh::from_slice(content)?),
        Some((version, _)) => {
            bail!("data format version {version} is not supported by this release")
        }
        None => bail!("a stored entry is empty"),
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::Barrier, time::Duration};

    use commonware_runtime::{Runner, tokio as runtime};
    use qcf_protocol::{Body, testing::TestNetwork};

    use super::*;
    use crate::ledger::Executor;

    #[test]
    fn a_block_is_synced_while_reads_occupy_every_blocking_thread() {
        let (directory, network) =
            (tempfile::tempdir().unwrap(), TestNetwork::new(4, 2, 1).network);
        let (disk, Recovered { ledger, .. }) =
            Disk::open(&directory.path().join("data"), network.clone()).unwrap();
        let executor = Executor::new(&network, &ledger, 1, ledger.time_ms + 1).unwrap();
        let block = executor.build_block(Body::default()).unwrap().block;
        let config = runtime::Config::new()
            .with_storage_directory(directory.path().join("votes"))
            .with_max_blocking_threads(2);
        runtime::Runner::new(config).start(|context| async move {
            let barrier = Arc::new(Barrier::new(3));
            let start_read = |barrier: Arc<Barrier>| {
                run_blocking(&context, move || Ok([barrier.wait(), barrier.wait()]))
            };
            let reads = [start_read(barrier.clone()), start_read(barrier.clone())];
            barrier.wait();
            let save = disk.save_block(&context, block, || ());
            let result = tokio::time::timeout(Duration::from_secs(20), save).await;
            barrier.wait();
            futures::future::try_join_all(reads).await.unwrap();
            result.expect("the sync waited for a read").unwrap();
        });
    }
}
