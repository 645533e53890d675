//! The engine's storage: one thread that runs the operations on the vote journal in order. No read
//! or name lookup shares that thread.
//!
//! The engine would panic on a failure. So the thread reports it to the process and ends, and
//! neither that operation nor a later one completes: no vote is sent that could not be synced.

use std::{
    io,
    ops::{ControlFlow, RangeInclusive},
    sync::Arc,
};

use bytes::BufMut;
use commonware_runtime::{
    Blob, BlobVersion, DEFAULT_BLOB_VERSION, Error, Handle, IoBufs, IoBufsMut, ReadOptions,
    Storage, WriteOptions,
};
use tokio::sync::{mpsc, oneshot};

use super::ProcessContext;
use crate::vote_journal::{BlobHandle, VoteJournal};

/// An engine has one operation in flight for each file at most.
const QUEUE_CAPACITY: usize = 64;

/// It ends the thread by breaking.
type Job = Box<dyn FnOnce(Option<&mut VoteJournal>) -> ControlFlow<Result<(), Error>> + Send>;

#[derive(Clone)]
pub(super) struct JournalQueue(mpsc::Sender<Job>);

pub struct JournalBlob {
    handle: Arc<BlobHandle>,
    queue: JournalQueue,
}

impl JournalQueue {
    /// Also returns the body of the thread, which runs until [`Self::stop_thread`] or a failure.
    pub fn new(
        mut journal: Option<VoteJournal>,
    ) -> (Self, impl FnOnce() -> Result<(), Error> + Send) {
        let (sender, mut jobs) = mpsc::channel::<Job>(QUEUE_CAPACITY);
        let run_jobs = move || {
            let result = std::iter::from_fn(|| jobs.blocking_recv())
                .try_for_each(|job| job(journal.as_mut()));
            result.break_value().unwrap_or(Ok(()))
        };
        (Self(sender), run_jobs)
    }

    /// It may block, so it is called outside the runtime.
    pub fn stop_thread(&self) {
        let _ = self.0.blocking_send(Box::new(|_| ControlFlow::Break(Ok(()))));
    }

    async fn run_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut VoteJournal) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        self.start_operation(operation).await.await
    }

    /// Returns once `operation` is queued. It runs even if the handle is dropped.
    async fn start_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut VoteJournal) -> Result<T, Error> + Send + 'static,
    ) -> Handle<T> {
        let (sender, receiver) = oneshot::channel();
        // A missing partition is an error that ends no thread.
        let missing = || Error::PartitionMissing("the journal is not open".into());
        let job = move |journal: Option<&mut VoteJournal>| match journal
            .ok_or_else(missing)
            .and_then(operation)
        {
            Err(error) if !is_handled_by_engine(&error) => ControlFlow::Break(Err(error)),
            result => {
                let _ = sender.send(result);
                ControlFlow::Continue(())
            }
        };
        let _ = self.0.send(Box::new(job)).await;
        Handle::from_future(async {
            match receiver.await {
                Ok(result) => result,
                Err(_) => std::future::pending().await,
            }
        })
    }
}

impl Storage for ProcessContext {
    type Blob = JournalBlob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        assert!(versions.contains(&DEFAULT_BLOB_VERSION), "no file has a version in {versions:?}");
        let (partition, name, queue) = (partition.to_owned(), name.to_vec(), self.journal.clone());
        let open = move |journal: &mut VoteJournal| {
            let opened = journal.content.open_blob(&partition, &name)?;
            sync_journal(journal).map(|()| opened)
        };
        let (handle, size) = queue.run_operation(open).await?;
        Ok((JournalBlob { handle, queue }, size, DEFAULT_BLOB_VERSION))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let (partition, name) = (partition.to_owned(), name.map(<[u8]>::to_vec));
        self.journal
            .run_operation(move |journal| journal.content.remove_blobs(&partition, name.as_deref()))
            .await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let partition = partition.to_owned();
        self.journal.run_operation(move |journal| journal.content.list_names(&partition)).await
    }
}

impl Blob for JournalBlob {
    async fn read_at_buf(
        &self,
        offset: u64,
        size: usize,
        buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        let mut buffer = buffers.into().coalesce();
        buffer.clear();
        buffer.put(self.read_at(offset, size, options).await?);
        Ok(buffer.into())
    }

    async fn read_at(&self, offset: u64, size: usize, _: ReadOptions) -> Result<IoBufsMut, Error> {
        let handle = self.handle.clone();
        self.queue
            .run_operation(move |journal| {
                Ok(journal.content.read_blob(&handle, offset, size)?.into())
            })
            .await
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let (handle, bytes) = (self.handle.clone(), buffers.into().coalesce());
        let write = move |journal: &mut VoteJournal| {
            journal.content.write_blob(&handle, offset, bytes.as_ref())?;
            if options.contains(WriteOptions::SYNC) {
                sync_journal(journal)?;
            }
            Ok(())
        };
        self.queue.run_operation(write).await
    }

    async fn resize(&self, size: u64) -> Result<(), Error> {
        let handle = self.handle.clone();
        self.queue.run_operation(move |journal| journal.content.resize_blob(&handle, size)).await
    }

    async fn sync(&self) -> Result<(), Error> {
        self.start_sync().await.await
    }

    async fn start_sync(&self) -> Handle<()> {
        self.queue.start_operation(sync_journal).await
    }
}

fn sync_journal(journal: &mut VoteJournal) -> Result<(), Error> {
    Ok(journal.sync().map_err(io::Error::other)?)
}

fn is_handled_by_engine(error: &Error) -> bool {
    matches!(
        error,
        Error::BlobAlreadyOpen(..) | Error::BlobMissing(..) | Error::PartitionMissing(_)
    )
}
