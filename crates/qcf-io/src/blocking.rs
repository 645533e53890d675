//! Disk access and long computations, off the async threads.

use tokio::task::{JoinHandle, spawn_blocking};

/// Runs `task` on a blocking thread. It runs to its end even if the future is dropped.
pub async fn run_blocking<T: Send + 'static>(task: impl FnOnce() -> T + Send + 'static) -> T {
    join_blocking(spawn_blocking(task)).await
}

/// Returns the result of a `task` of [`spawn_blocking`], or resumes its panic.
pub async fn join_blocking<T>(task: JoinHandle<T>) -> T {
    match task.await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop this future.
        Err(_) => std::future::pending().await,
    }
}
