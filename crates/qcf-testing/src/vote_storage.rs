//! The storage of a server's vote journal: the real content and order of writes, with its copies in
//! memory. A write takes the disk's time, and a power loss meanwhile destroys its pair.

use std::sync::Arc;

use bytes::BufMut;
use commonware_runtime::{
    Blob, BlobVersion, DEFAULT_BLOB_VERSION, Error, Handle, IoBufs, IoBufsMut, ReadOptions,
    WriteOptions,
};
use parking_lot::Mutex;
use qcf_consensus::vote_journal::{BlobHandle, JournalContent, JournalCopy};
use tokio::sync::RwLock;

use crate::machine::Machine;

type CopyPair = [Option<JournalCopy>; 2];

/// Clones share their content.
#[derive(Clone)]
pub struct VoteStorage {
    /// Its lock runs the operations in order, as the journal's thread does.
    pub content: Arc<tokio::sync::Mutex<JournalContent>>,
    /// What the disk holds. A copy is `None` if it is damaged.
    pub copies: Arc<Mutex<[CopyPair; 2]>>,
    /// No sync and no scan ends while a test holds this for writing.
    pub stall_lock: Arc<RwLock<()>>,
}

#[derive(Clone)]
pub struct VoteBlob {
    handle: Arc<BlobHandle>,
    machine: Arc<Machine>,
    storage: VoteStorage,
}

impl Default for VoteStorage {
    fn default() -> Self {
        Self::from_copies(Default::default())
    }
}

impl VoteStorage {
    pub async fn open_blob(
        &self,
        machine: Arc<Machine>,
        partition: &str,
        name: &[u8],
    ) -> Result<(VoteBlob, u64, BlobVersion), Error> {
        let (handle, size) = self.content.lock().await.open_blob(partition, name)?;
        let blob = VoteBlob { handle, machine, storage: self.clone() };
        blob.sync().await.map(|()| (blob, size, DEFAULT_BLOB_VERSION))
    }

    /// Returns independent storage with what was synced to this one, as after a power loss.
    pub async fn copy_synced(&self) -> Self {
        Self::from_copies(self.copies.lock().clone())
    }

    fn from_copies(copies: [CopyPair; 2]) -> Self {
        let readable_copies = copies.clone().map(|[first, second]| first.or(second));
        let content = Arc::new(JournalContent::from_copies(readable_copies).into());
        Self { content, copies: Arc::new(copies.into()), stall_lock: Arc::default() }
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
        let (part, mut buffer) =
            (self.read_at(offset, size, options).await?, buffers.into().coalesce());
        buffer.clear();
        buffer.put(part);
        Ok(buffer.into())
    }

    async fn read_at(&self, offset: u64, size: usize, _: ReadOptions) -> Result<IoBufsMut, Error> {
        Ok(self.storage.content.lock().await.read_blob(&self.handle, offset, size)?.into())
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let bytes = buffers.into().coalesce();
        self.storage.content.lock().await.write_blob(&self.handle, offset, bytes.as_ref())?;
        if options.contains(WriteOptions::SYNC) { self.sync().await } else { Ok(()) }
    }

    async fn resize(&self, size: u64) -> Result<(), Error> {
        self.storage.content.lock().await.resize_blob(&self.handle, size)
    }

    async fn sync(&self) -> Result<(), Error> {
        let mut content = self.storage.content.lock().await;
        while let Some((index, copy)) = content.get_pending_write() {
            self.storage.copies.lock()[index] = [None, None];
            drop(self.storage.stall_lock.read().await);
            self.machine.use_disk(self.machine.disk_latency.sync, 1).await;
            self.storage.copies.lock()[index] = [Some(copy.clone()), Some(copy)];
            content.finish_write();
        }
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        let blob = self.clone();
        Handle::from_future(async move { blob.sync().await })
    }
}
