//! Runs calls on a tokio runtime, so that the app's thread never verifies, decrypts or waits for a
//! disk.

use std::sync::LazyLock;

use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::error::{QcfError, Result};

/// Trial decryption has its own threads. A second worker serves while the first is in a listener.
const WORKER_THREAD_COUNT: usize = 2;

static RUNTIME: LazyLock<std::io::Result<Runtime>> = LazyLock::new(|| {
    Builder::new_multi_thread()
        .worker_threads(WORKER_THREAD_COUNT)
        .thread_name("qcf")
        .enable_all()
        .build()
});

/// The pending calls of one client.
#[derive(Default)]
pub struct Tasks(Mutex<CancellationToken>);

impl Tasks {
    /// Runs `call` until it ends, the returned future is dropped, or [`Self::cancel_all`].
    pub async fn run<T: Send + 'static>(
        &self,
        call: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let runtime = RUNTIME
            .as_ref()
            .map_err(|error| QcfError::Internal(format!("cannot start the runtime: {error}")))?;
        let token = self.0.lock().clone();
        let task = AbortOnDropHandle::new(runtime.spawn(token.run_until_cancelled_owned(call)));
        task.await.map_err(describe_panic)?.unwrap_or(Err(QcfError::Cancelled))
    }

    /// Like [`Self::run`], but `call` runs to its end even if it is cancelled.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.run(async { tokio::task::spawn_blocking(call).await.map_err(describe_panic)? }).await
    }

    pub fn cancel_all(&self) {
        std::mem::take(&mut *self.0.lock()).cancel();
    }
}

fn describe_panic(error: tokio::task::JoinError) -> QcfError {
    QcfError::Internal(error.to_string())
}
