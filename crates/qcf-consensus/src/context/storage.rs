//! Turns a failure of the vote journal's storage into an error of the process. The engine would
//! panic on it.
//!
//! The failed operation never completes, so the engine sends no vote that it could not sync.

use std::ops::RangeInclusive;

use commonware_runtime::{
    Blob, BlobVersion, Error, Handle, IoBufs, IoBufsMut, ReadOptions, Storage, WriteOptions,
    tokio::Context,
};
use tokio::sync::mpsc;

use super::ProcessContext;

#[derive(Clone)]
pub(super) struct FailureReporter(pub(super) mpsc::Sender<Error>);

pub struct ReportingBlob {
    inner: <Context as Storage>::Blob,
    failures: FailureReporter,
}

impl FailureReporter {
    /// Returns the result of `operation` unless it is an error that the engine does not handle.
    async fn run<T>(&self, operation: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        match operation.await {
            Err(
                error @ (Error::BlobAlreadyOpen(..)
                | Error::BlobMissing(..)
                | Error::PartitionMissing(_)
                | Error::BlobInsufficientLength),
            ) => Err(error),
            Err(error) => {
                // The first failure suffices.
                let _ = self.0.try_send(error);
                std::future::pending().await
            }
            Ok(value) => Ok(value),
        }
    }
}

impl Storage for ProcessContext {
    type Blob = ReportingBlob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        let (inner, size, version) =
            self.failures.run(self.inner.open_versioned(partition, name, versions)).await?;
        Ok((ReportingBlob { inner, failures: self.failures.clone() }, size, version))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.failures.run(self.inner.remove(partition, name)).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.failures.run(self.inner.scan(partition)).await
    }
}

impl Blob for ReportingBlob {
    async fn read_at_buf(
        &self,
        offset: u64,
        size: usize,
        buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.failures.run(self.inner.read_at_buf(offset, size, buffers, options)).await
    }

    async fn read_at(
        &self,
        offset: u64,
        size: usize,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.failures.run(self.inner.read_at(offset, size, options)).await
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        self.failures.run(self.inner.write_at(offset, buffers, options)).await
    }

    async fn resize(&self, size: u64) -> Result<(), Error> {
        self.failures.run(self.inner.resize(size)).await
    }

    async fn sync(&self) -> Result<(), Error> {
        self.failures.run(self.inner.sync()).await
    }

    async fn start_sync(&self) -> Handle<()> {
        let (sync, failures) = (self.inner.start_sync().await, self.failures.clone());
        Handle::from_future(async move { failures.run(sync).await })
    }
}
