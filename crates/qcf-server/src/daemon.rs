//! The threads and panics of a process that runs for months: a server or a relay.

use std::{convert::Infallible, sync::mpsc, time::Duration};

use anyhow::Context;
pub use qcf_io::panics::exit_on_panic;
use tokio::task::spawn_blocking;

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

/// Keeps blocking threads of the current runtime alive. While tokio has one, it queues a blocking
/// task for which no thread can start, instead of panicking.
pub async fn keep_blocking_thread() -> Infallible {
    // A pause of the process ends every idle thread, so one stays busy until this future is dropped.
    let (_sender, receiver) = mpsc::channel::<Infallible>();
    spawn_blocking(move || receiver.recv());
    loop {
        // This keeps an idle thread, or starts one for the queued tasks once that is possible.
        spawn_blocking(|| ());
        tokio::time::sleep(KEEP_ALIVE_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    };

    use futures::FutureExt;

    use super::*;

    /// The future is not polled again, and idle threads expire, as in a pause of the process.
    #[test]
    fn one_blocking_thread_outlasts_a_pause() {
        let (start_count, (stop_sender, stops)) = (Arc::new(AtomicUsize::new(0)), mpsc::channel());
        let counter = start_count.clone();
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .thread_keep_alive(Duration::ZERO)
            .on_thread_start(move || _ = counter.fetch_add(1, SeqCst))
            .on_thread_stop(move || _ = stop_sender.send(()))
            .build()
            .unwrap();
        let guard = runtime.enter();
        let mut future = Box::pin(keep_blocking_thread());
        assert!(future.as_mut().now_or_never().is_none());
        stops.recv().unwrap();
        drop((future, guard));
        drop(runtime);
        assert_eq!(start_count.load(SeqCst), 2, "no thread was left after the first had ended");
    }
}
