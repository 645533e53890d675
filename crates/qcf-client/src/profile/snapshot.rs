//! Lets a connection start while another thread has a transaction open.
//!
//! A commit takes longer if it stores messages, so a connection that waited for it would show what
//! decrypts. A transaction therefore publishes the rows that decide about connections, as of its start.
//! They stay current until it ends, since SQLite's lock keeps every other process from committing.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;

use super::{
    Identity, OpenRequest, Profile, ProfileError, StorageResult, Transaction,
    network::StoredNetwork, proxy::StoredProxy,
};
use crate::{
    Core,
    read::{AgreedTime, QueueCounts, Subscription},
    send::PendingCollection,
};

/// How long a reader waits for the database's mutex before it looks for a snapshot again.
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(1);

/// The committed state from which a read is planned.
#[derive(Clone)]
pub(crate) struct Snapshot {
    pub rows: Arc<SnapshotRows>,
    /// That of [`Transaction::get_max_file_size`].
    pub max_file_size: u64,
    /// Only a published snapshot has them, and only if their rows are readable.
    pub collections: Option<Arc<[PendingCollection]>>,
}

pub(crate) struct SnapshotRows {
    pub(super) proxy: Option<StoredProxy>,
    network: Option<StoredNetwork>,
    pub identity: Option<Identity>,
    pub requests: Vec<OpenRequest>,
    /// With a dormant notice archive, in the order of first insertion.
    pub subscriptions: Vec<Subscription>,
    pub agreed_time: Option<AgreedTime>,
    pub queue_counts: QueueCounts,
}

/// Holds the snapshot of the open transaction.
#[derive(Default)]
pub(super) struct SnapshotSlot {
    snapshot: Mutex<Option<Snapshot>>,
    request_count: AtomicUsize,
}

/// Makes each transaction of the profile publish a snapshot, until it is dropped.
#[must_use]
pub(crate) struct SnapshotRequest(Arc<SnapshotSlot>);

/// Withdraws the snapshot when it is dropped.
pub(super) struct PublishedSnapshot(Arc<SnapshotSlot>);

impl Profile {
    pub(crate) fn request_snapshots(&self) -> SnapshotRequest {
        self.snapshot_slot.request_count.fetch_add(1, Relaxed);
        SnapshotRequest(self.snapshot_slot.clone())
    }

    pub(crate) fn get_snapshot(&self) -> Result<Snapshot, ProfileError> {
        self.read_concurrently(Ok, |transaction| transaction.get_snapshot())
    }

    /// Runs `use_snapshot` if another thread's transaction has published one, and `body` otherwise.
    pub(crate) fn read_concurrently<T>(
        &self,
        use_snapshot: impl FnOnce(Snapshot) -> StorageResult<T>,
        body: impl Fn(&Transaction) -> StorageResult<T>,
    ) -> Result<T, ProfileError> {
        loop {
            let snapshot = self.snapshot_slot.snapshot.lock().clone();
            if let Some(snapshot) = snapshot {
                return use_snapshot(snapshot).map_err(|kind| self.describe_error(kind));
            }
            if let Some(result) =
                self.storage.try_read_for(LOCK_RETRY_INTERVAL, |it| body(&Transaction(it)))
            {
                return result;
            }
        }
    }

    /// Like [`Transaction::load_network`].
    pub(crate) fn load_snapshot_network(
        &self,
        Snapshot { rows, .. }: &Snapshot,
        core: &Core,
    ) -> Result<(), ProfileError> {
        StoredProxy::check_core(rows.proxy.as_ref(), core)
            .and_then(|()| rows.network.iter().try_for_each(|it| it.add_to_core(core)))
            .map_err(|kind| self.describe_error(kind))
    }
}

impl SnapshotSlot {
    pub fn is_requested(&self) -> bool {
        self.request_count.load(Relaxed) > 0
    }

    /// `transaction` must hold SQLite's lock, and must not have changed a row.
    pub fn publish_snapshot(
        self: &Arc<Self>,
        transaction: &Transaction,
    ) -> StorageResult<PublishedSnapshot> {
        let mut snapshot = if self.is_requested() { transaction.try_get_snapshot()? } else { None };
        if let Some(snapshot) = &mut snapshot {
            let collections = transaction.list_watch_collections();
            snapshot.collections = transaction.ignore_read_error(collections)?.map(Arc::from);
        }
        *self.snapshot.lock() = snapshot;
        Ok(PublishedSnapshot(self.clone()))
    }
}

impl Drop for SnapshotRequest {
    fn drop(&mut self) {
        self.0.request_count.fetch_sub(1, Relaxed);
    }
}

impl Drop for PublishedSnapshot {
    fn drop(&mut self) {
        *self.0.snapshot.lock() = None;
    }
}

impl Transaction<'_> {
    pub(super) fn try_get_snapshot(&self) -> StorageResult<Option<Snapshot>> {
        self.ignore_read_error(self.get_snapshot())
    }

    /// Returns `None` if a row is unreadable, which must fail only the calls that need that row.
    /// Fails if the error has rolled the transaction back.
    fn ignore_read_error<T>(&self, result: StorageResult<T>) -> StorageResult<Option<T>> {
        match result {
            Err(error) if self.is_rolled_back() => Err(error),
            result => Ok(result.ok()),
        }
    }

    pub(super) fn get_snapshot(&self) -> StorageResult<Snapshot> {
        let (cached_rows, change_count) =
            (&self.get_cache().snapshot_rows, self.get_change_count());
        let rows = match cached_rows.take() {
            Some((count, rows)) if count == change_count => rows,
            _ => Arc::new(SnapshotRows {
                proxy: self.get(&())?,
                network: self.get_network_after(0)?,
                identity: self.get(&())?,
                requests: self.list()?,
                subscriptions: self.list()?,
                agreed_time: self.get(&())?,
                queue_counts: self.get(&())?.unwrap_or_default(),
            }),
        };
        cached_rows.set(Some((change_count, rows.clone())));
        Ok(Snapshot { rows, max_file_size: self.get_max_file_size()?, collections: None })
    }
}
