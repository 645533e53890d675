//! The threads that verify gossip, and the proofs of a block that an endorsement can replace.
//!
//! A server can vote without that work, so it must never take a core from the event loop or the engine. At
//! their priority, each job that the loop started cost it a time slice. See journal/decisions/weak-quorum.md.

use std::io;

use futures::{FutureExt, future::BoxFuture};
use qcf_consensus::Runtime;
use tokio::runtime::{Builder, Handle};

use super::{Completion, Replica, storage::disk::spawn_blocking_task};
use crate::daemon::POOL_NICENESS;

/// Two for gossip, and two for the voter.
const THREAD_COUNT: usize = 4;

/// Starts every thread at once, so that no vote needs a free process id.
pub fn start_check_pool() -> io::Result<tokio::runtime::Runtime> {
    Builder::new_multi_thread()
        .worker_threads(THREAD_COUNT)
        .thread_name("qcf-checks")
        // On Linux this applies to the calling thread alone.
        .on_thread_start(|| _ = rustix::process::setpriority_process(None, POOL_NICENESS))
        .build()
}

impl<E: Runtime> Replica<E> {
    /// Runs `job` on a worker thread, and passes its result to the event loop.
    pub(super) fn spawn_job(
        &mut self,
        is_urgent: bool,
        job: impl FnOnce() -> anyhow::Result<Completion> + Send + 'static,
    ) {
        self.tasks.push(match self.check_pool.as_ref().filter(|_| !is_urgent) {
            Some(pool) => run_on_pool(pool, job),
            None => spawn_blocking_task(&self.context, job).boxed(),
        });
    }
}

fn run_on_pool<T: Send + 'static>(
    pool: &Handle,
    job: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> BoxFuture<'static, anyhow::Result<T>> {
    pool.spawn(async { job() }).map(|result| result?).boxed()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::process::getpriority_process;

    use super::*;

    #[test]
    fn only_the_threads_of_the_pool_get_the_low_priority() {
        let own_niceness = getpriority_process(None).unwrap();
        let pool = start_check_pool().unwrap();
        let job = run_on_pool(pool.handle(), || Ok(getpriority_process(None)?));
        assert!(futures::executor::block_on(job).unwrap() >= POOL_NICENESS);
        assert_eq!(getpriority_process(None).unwrap(), own_niceness);
    }
}
