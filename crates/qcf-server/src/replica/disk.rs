//! The data directory: the mailbox logs with their snapshot, and the blocks since that snapshot.

use std::{path::Path, sync::Arc};

use anyhow::{Context, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use qcf_consensus::Runtime;
use qcf_protocol::{Block, Checkpoint, Digest, Link, Network, Page, PageRequest, codec::encode};
use qcf_store::{BlockLog, Store};

use super::Tip;
use crate::ledger::{Ledger, RecordIndex, Summary};

/// The first byte of a snapshot's metadata and of each entry of the block log.
const FORMAT_VERSION: u8 = 1;

#[derive(Clone)]
pub struct Disk {
    pub store: Arc<Store>,
    block_log: Arc<BlockLog>,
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
    pub fn open(directory: &Path, mut network: Network) -> anyhow::Result<(Self, Recovered)> {
        let (store, metadata) = Store::open(directory.join("mailboxes"))?;
        let (block_log, entries) = BlockLog::open(directory.join("blocks"))?;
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
        let entries =
            entries.into_iter().map(|entry| decode_versioned(&entry)).collect::<Result<_, _>>()?;
        let disk = Self { store: Arc::new(store), block_log: Arc::new(block_log) };
        Ok((disk, Recovered { network, checkpoint, ledger, index, entries }))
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

    /// Makes the logs durable up to `tip`, then deletes the periods and blocks that it no longer needs.
    pub fn save_snapshot(&self, tip: &Tip) -> qcf_store::Result<()> {
        let summary = Summary::new(&tip.checkpoint, &tip.ledger);
        let snapshot = Snapshot {
            network_id: *tip.network.get_id(),
            links: tip.network.list_links(),
            summary,
        };
        self.store.delete_periods_before(tip.ledger.list_periods().next().unwrap_or(0));
        self.store.snapshot(&encode(&(FORMAT_VERSION, snapshot)))?;
        self.block_log.prune(tip.ledger.height)
    }
}

/// Returns `None` if the store lacks the log at the requested length. The range is not empty and lies within that length.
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

fn decode_versioned<T: BorshDeserialize>(bytes: &[u8]) -> anyhow::Result<T> {
    match bytes.split_first() {
        Some((&FORMAT_VERSION, content)) => Ok(borsh::from_slice(content)?),
        Some((version, _)) => {
            bail!("data format version {version} is not supported by this release")
        }
        None => bail!("a stored entry is empty"),
    }
}
