//! One thread for the requests that can take tens of milliseconds: emails, which must be parsed,
//! and changes, whose addresses and signatures must be checked. A flood of them takes one core at
//! most, and delays no send, fetch or release.

use std::{io, sync::Arc};

use qcf_io::panics::catch_future_panic;
use tokio::{
    runtime::{Builder, Runtime},
    sync::Semaphore,
    task::JoinSet,
};

/// About a second of the costliest requests.
pub(super) const MAX_QUEUED_COUNT: usize = 32;

/// Runs futures on a thread of its own.
pub struct WorkerPool {
    /// `None` only while this is dropped.
    runtime: Option<Runtime>,
    slots: Arc<Semaphore>,
}

impl WorkerPool {
    pub fn start(max_queued_count: usize) -> io::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("qcf-slow-requests")
            .enable_all()
            .build()?;
        Ok(Self { runtime: Some(runtime), slots: Arc::new(Semaphore::new(max_queued_count)) })
    }

    /// Returns `None` if `max_queued_count` requests wait for the thread, or `request` panics. A request that waits
    /// for DNS or a block does not count. Dropping the future cancels `request`.
    pub async fn run<T: Send + 'static>(
        &self,
        request: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let slot = self.slots.clone().try_acquire_owned().ok()?;
        let mut task = JoinSet::new();
        let request = async move {
            drop(slot);
            catch_future_panic(request).await
        };
        task.spawn_on(request, self.runtime.as_ref()?.handle());
        task.join_next().await?.ok()?
    }
}

impl Drop for WorkerPool {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
