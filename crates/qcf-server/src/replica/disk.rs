//! The data directory: the mailbox logs with their snapshot, and the blocks since that snapshot.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use qcf_consensus::Runtime;
use qcf_protocol::{Block, Checkpoint, Digest, Link, Network, Page, PageRequest, codec::encode};
use qcf_store::{BlockLog, Store};

use super::Tip;
use crate::ledger::{Ledger, RecordIndex, Summary};

/// The first byte of a snapshot's metadata and of each entry of the block log.
const FORMAT_VERSION: u8 = 1;
/// The subdirectory that keeps corrupt files until the server has caught up without them.
const QUARANTINE_NAME: &str = "damaged";

#[derive(Clone)]
pub struct Disk {
    pub store: Arc<Store>,
    block_log: Arc<BlockLog>,
    quarantine: PathBuf,
    /// The height of the snapshot that this run started from.
    opened_height: u64,
}

/// What a server knew when it stopped.
pub struct Recovered {
    pub network: Network,
    pub checkpoint: Option<Checkpoint>,
    pub ledger: Ledger,
    pub index: RecordIndex,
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
    links: Vec<Link>,
    summary: Summary,
}

impl Disk {
    /// Opens or creates `directory`, and verifies its logs against its own checkpoint.
    /// A corrupt store or block log is replaced by an empty one, which the server refills from its
    /// peers.
    pub fn open(directory: &Path, network: Network) -> anyhow::Result<(Self, Recovered)> {
        let (store, mut recovered) =
            open_or_replace(directory, "mailboxes", |path| open_store(path, network.clone()))?;
        let (block_log, entries) =
            open_or_replace(directory, "blocks", |path| Ok(BlockLog::open(path)?))?;
        recovered.entries =
            entries.into_iter().map(|entry| decode_versioned(&entry)).collect::<Result<_, _>>()?;
        let disk = Self {
            store: Arc::new(store),
            block_log: Arc::new(block_log),
            quarantine: directory.join(QUARANTINE_NAME),
            opened_height: recovered.ledger.height,
        };
        Ok((disk, recovered))
    }

    /// The entry is durable after the next [`Self::save_block`].
    pub fn append_entry(&self, entry: &LogEntry) -> qcf_store::Result<()> {
        let height = match entry {
            LogEntry::Block(block) => block.header.height,
            LogEntry::Checkpoint(checkpoint) => checkpoint.header.height,
        };
        self.block_log.append(height, &encode(&(FORMAT_VERSION, entry)))
    }

    /// Returns once `block` would survive a power loss.
    pub fn save_block(&self, block: Arc<Block>) -> qcf_store::Result<()> {
        self.append_entry(&LogEntry::Block(block))?;
        self.block_log.sync()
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

/// Returns `None` if the store lacks the log at the requested length. The range is not empty and
/// lies within that length.
pub fn read_page(store: &Store, request: &PageRequest) -> qcf_store::Result<Option<Page>> {
    let PageRequest { log, length, start, end } = *request;
    let Some(proof) = store.prove_range(log.period, log.mailbox, length, start..end)? else {
        return Ok(None);
    };
    Ok(store
        .read_records(log.period, log.mailbox, start..end)?
        .map(|records| Page { proof, records }))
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
    let task = context.child("blocking").shared(true).spawn(|_| async move { operation() });
    async move { task.await.context("a disk operation was aborted")? }
}

fn open_store(path: &Path, mut network: Network) -> anyhow::Result<(Store, Recovered)> {
    let (store, metadata) = Store::open(path)?;
    let genesis = Ledger::create_genesis(&network);
    let (mut checkpoint, mut ledger) = (None, genesis.clone());
    if let Some(metadata) = metadata {
        let Snapshot { network_id, links, summary } = decode_versioned(&metadata)?;
        ensure!(network_id == *network.get_id(), "the data belongs to network {network_id}");
        links.into_iter().try_for_each(|link| network.add_link(link))?;
        summary.verify(&network)?;
        ledger = summary.restore_ledger(&network, &store)?;
        checkpoint = Some(summary.checkpoint);
    }
    let index = RecordIndex::collect(&network, &store, &genesis, &ledger)?;
    Ok((store, Recovered { network, checkpoint, ledger, index, entries: Vec::new() }))
}

/// Calls `open` on the subdirectory `name`, and again on an empty one if that is corrupt. The
/// corrupt files are kept, in case no peer has the data either.
fn open_or_replace<T>(
    directory: &Path,
    name: &str,
    open: impl Fn(&Path) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let (path, quarantine) = (directory.join(name), directory.join(QUARANTINE_NAME));
    match open(&path) {
        Err(error) if error.downcast_ref().is_some_and(qcf_store::Error::is_corrupt) => {
            tracing::error!(%error, "moving {name} to {}; fetching it again from the peers", quarantine.display());
            // An earlier copy is the fuller one, since the server has not caught up since.
            let result = match quarantine.join(name) {
                target if target.exists() => fs::remove_dir_all(&path),
                target => fs::create_dir_all(&quarantine).and_then(|()| fs::rename(&path, target)),
            };
            result.with_context(|| format!("cannot move the corrupt {}", path.display()))?;
            open(&path)
        }
        result => result,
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
