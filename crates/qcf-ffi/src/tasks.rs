//! Runs calls on a tokio runtime, so that the app's thread never verifies, decrypts or waits for a
//! disk.

use std::{convert::Infallible, panic::catch_unwind, sync::mpsc};

use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::oneshot,
    task::AbortHandle,
};
use tokio_util::sync::CancellationToken;

use crate::error::{QcfError, Result};

/// Trial decryption has its own threads. A second worker serves while the first is in a listener.
const WORKER_THREAD_COUNT: usize = 2;

/// Empty until a call has started it. A failure leaves that to the next call.
static RUNTIME: Mutex<Option<Runtime>> = Mutex::new(None);

/// The pending calls of one client.
#[derive(Default)]
pub struct Tasks(Mutex<CancellationToken>);

/// On drop, aborts a call and blocks until the library's threads have left the app's code for it:
/// its listener, the listener's destructor, and the callback that wakes the app.
///
/// The app may exit as soon as its call has ended. CPython then terminates every thread that still
/// runs Python code, and unwinding such a thread's Rust frames aborts the process.
struct CallGuard {
    abort_handle: AbortHandle,
    /// Closes at the task's first poll, which an earlier abort would skip.
    start_receiver: mpsc::Receiver<Infallible>,
    end_receiver: mpsc::Receiver<Infallible>,
}

impl Tasks {
    /// Runs `call` until it ends, the returned future is dropped, or [`Self::cancel_all`].
    pub async fn run<T: Send + 'static>(
        &self,
        call: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let token = self.0.lock().clone();
        // No cancellation skips the first poll of `call`.
        let call = async move {
            tokio::select! {
                biased;
                result = call => result,
                () = token.cancelled() => Err(QcfError::Cancelled),
            }
        };
        run_task(call).await?
    }

    pub fn cancel_all(&self) {
        std::mem::take(&mut *self.0.lock()).cancel();
    }
}

/// Runs `call` to its end. [`Tasks::cancel_all`] does not apply, since it could not undo the call.
pub async fn run_blocking<T: Send + 'static>(
    call: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    run_task(async { tokio::task::spawn_blocking(call).await.map_err(describe_panic)? }).await?
}

/// Runs `call` until it ends or the returned future is dropped.
pub async fn run_task<T: Send + 'static>(
    call: impl Future<Output = T> + Send + 'static,
) -> Result<T> {
    let runtime = start_runtime()?;
    let (start_sender, start_receiver) = mpsc::channel();
    let call = Box::pin(call);
    let task = runtime.spawn(async {
        drop(start_sender);
        call.await
    });
    let (result_sender, result_receiver) = oneshot::channel();
    let (end_sender, end_receiver) = mpsc::channel();
    let _guard = CallGuard { abort_handle: task.abort_handle(), start_receiver, end_receiver };
    runtime.spawn(async move {
        // This runs the app's wake callback. It fails if the app has cancelled the call.
        let _ = result_sender.send(task.await);
        drop(end_sender);
    });
    let result = result_receiver.await.map_err(|_| QcfError::Cancelled)?;
    result.map_err(describe_panic)
}

fn start_runtime() -> Result<Handle> {
    let mut runtime = RUNTIME.lock();
    if let Some(runtime) = &*runtime {
        return Ok(runtime.handle().clone());
    }
    let describe_error = |cause| QcfError::Internal(format!("cannot start the runtime: {cause}"));
    // Tokio panics if it cannot start a thread.
    let started = catch_unwind(|| {
        Builder::new_multi_thread()
            .worker_threads(WORKER_THREAD_COUNT)
            .thread_name("qcf")
            .enable_all()
            .build()
    });
    let started = started.map_err(|_| describe_error("no thread can be started".to_owned()))?;
    Ok(runtime.insert(started.map_err(|error| describe_error(error.to_string()))?).handle().clone())
}

impl Drop for CallGuard {
    fn drop(&mut self) {
        // An app that resumes or cancels from within a callback would wait for its own thread.
        if Handle::try_current().is_ok() {
            return self.abort_handle.abort();
        }
        let _ = self.start_receiver.recv();
        self.abort_handle.abort();
        let _ = self.end_receiver.recv();
    }
}

fn describe_panic(error: tokio::task::JoinError) -> QcfError {
    QcfError::Internal(error.to_string())
}
