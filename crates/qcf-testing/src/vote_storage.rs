//! The storage of a server's vote journal: in memory, with syncs that take the disk's time.

use std::{collections::BTreeSet, ops::RangeInclusive, sync::Arc};

use commonware_runtime::{
    Blob, BlobVersion, Error, Handle, IoBufs, IoBufsMut, ReadOptions, Storage, WriteOptions, mocks,
};
use parking_lot::Mutex;
use tokio::sync::RwLock;

use crate::machine::Machine;

/// Clones share their content.
#[derive(Clone, Default)]
pub struct VoteStorage {
    pub storage: mocks::Storage,
    /// No sync and no scan ends while a test holds this for writing.
    pub stall_lock: Arc<RwLock<()>>,
    partitions: Arc<Mutex<BTreeSet<String>>>,
}

#[derive(Clone)]
pub struct VoteBlob {
    inner: Arc<<mocks::Storage as Storage>::Blob>,
    machine: Arc<Machine>,
    stall_lock: Arc<RwLock<()>>,
}

impl VoteStorage {
    pub async fn open_blob(
        &self,
        machine: Arc<Machine>,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(VoteBlob, u64, BlobVersion), Error> {
        self.partitions.lock().insert(partition.to_owned());
        let (inner, size, version) = self.storage.open_versioned(partition, name, versions).await?;
        Ok((
            VoteBlob { inner: Arc::new(inner), machine, stall_lock: self.stall_lock.clone() },
            size,
            version,
        ))
    }

    pub async fn create_empty_blob(&self, partition: &str, name: &[u8]) {
        self.partitions.lock().insert(partition.to_owned());
        self.storage.open(partition, name).await.unwrap().0.sync().await.unwrap();
    }

    /// Returns independent storage with what was synced to this one, as after a power loss.
    pub async fn copy_synced(&self) -> Self {
        let partitions = self.partitions.lock().clone();
        let storage = mocks::Storage::new();
        for partition in &partitions {
            for name in self.storage.scan(partition).await.unwrap_or_default() {
                let content = self.storage.raw_blob(partition, &name).unwrap();
                storage.set_raw_blob(partition, &name, content);
            }
        }
        Self { storage, stall_lock: Arc::default(), partitions: Arc::new(partitions.into()) }
    }
}

impl VoteBlob {
    async fn wait_for_disk(&self) {
        drop(self.stall_lock.read().await);
        self.machine.use_disk(self.machine.disk_latency.sync, 1).await;
    }
}

impl Blob for VoteBlob {
    async fn read_at_buf(
        &self,
        offset: u64,
        size: usize,
        buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.inner.read_at_buf(offset, size, buffers, options).await
    }

    async fn read_at(
        &self,
        offset: u64,
        size: usize,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.inner.read_at(offset, size, options).await
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        if options.contains(WriteOptions::SYNC) {
            self.wait_for_disk().await;
        }
        self.inner.write_at(offset, buffers, options).await
    }

    async fn resize(&self, size: u64) -> Result<(), Error> {
        self.inner.resize(size).await
    }

    async fn sync(&self) -> Result<(), Error> {
        self.wait_for_disk().await;
        self.inner.sync().await
    }

    async fn start_sync(&self) -> Handle<()> {
        let blob = self.clone();
        Handle::from_future(async move { blob.sync().await })
    }
}
