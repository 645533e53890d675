//! The threads and panics of a process that runs for months: a server or a relay.

use std::{convert::Infallible, time::Duration};

use anyhow::Context;
pub use qcf_io::panics::exit_on_panic;

/// Well below the 10 s after which tokio ends an idle blocking thread.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(2);
/// Of registrations and of the checks of gossip: below votes and reads, and above mixing. A wave of
/// registrations can take every core, and must not starve the checks of its own notices.
pub(crate) const POOL_NICENESS: i32 = 5;

/// Starts rayon's global pool, which runs the steps of registrations. Its first use would otherwise do that, and if a thread could not
/// start then, every later use would panic.
pub fn start_thread_pool() -> anyhow::Result<()> {
    rayon::ThreadPoolBuilder::new()
        .thread_name(|_| "qcf-pool".into())
        // On Linux this applies to the calling thread alone.
        .start_handler(|_| _ = rustix::process::setpriority_process(None, POOL_NICENESS))
        .build_global()
        .context("cannot start the thread pool")
}

/// Keeps one blocking thread of the current runtime alive. While tokio has one, it queues a blocking
/// task for which no thread can start, instead of panicking.
pub async fn keep_blocking_thread() -> Infallible {
    loop {
        let _ = tokio::task::spawn_blocking(|| ()).await;
        tokio::time::sleep(KEEP_ALIVE_INTERVAL).await;
    }
}
