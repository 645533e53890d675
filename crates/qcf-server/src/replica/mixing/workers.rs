//! The threads that mix. They have a low CPU priority, and do one operation at a time, so that only one
//! operation's memory is in use.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use parking_lot::Mutex;
use qcf_crypto::meter;
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use tokio::sync::oneshot;

/// The niceness of the threads. A busy core gives them a tenth of its time.
const NICENESS: i32 = 10;
/// An operation below each cost runs on that many threads at most. Threads without work spin and wake each
/// other, which would take much of the CPU time of a small batch.
const POOL_SIZES: [(Duration, usize); 3] =
    [(Duration::from_millis(25), 1), (Duration::from_millis(250), 4), (Duration::MAX, usize::MAX)];

/// Lower values run first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    KeyGeneration,
    /// These run in the order of arrival. If older batches went first, no timeout would fit the later ones.
    Batch,
}

#[derive(Default)]
pub struct WorkerQueue(Arc<Mutex<QueueState>>);

#[derive(Default)]
struct QueueState {
    is_busy: bool,
    /// By priority and order of arrival.
    waiters: BTreeMap<(Priority, u64), oneshot::Sender<Permit>>,
    next_sequence: u64,
}

/// The right to use the threads. Dropping it passes it on.
pub struct Permit(Option<Arc<Mutex<QueueState>>>);

impl WorkerQueue {
    pub async fn acquire(&self, priority: Priority) -> Permit {
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.0.lock();
            if !std::mem::replace(&mut state.is_busy, true) {
                return Permit(Some(self.0.clone()));
            }
            state.waiters.retain(|_, waiter| !waiter.is_closed());
            state.next_sequence += 1;
            let key = (priority, state.next_sequence);
            state.waiters.insert(key, sender);
        }
        receiver.await.expect("the queue keeps each open waiter")
    }
}

impl Permit {
    /// Blocks until `operation` has run on the pool.
    pub fn run<T: Send>(self, cost: Duration, operation: impl FnOnce() -> T + Send) -> T {
        meter::add(cost);
        run_on_pool(get_pool(cost), operation)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let Some(queue) = self.0.take() else { return };
        loop {
            let mut state = queue.lock();
            let Some((_, waiter)) = state.waiters.pop_first() else {
                state.is_busy = false;
                return;
            };
            drop(state);
            match waiter.send(Self(Some(queue.clone()))) {
                Ok(()) => return,
                Err(mut unused) => unused.0 = None,
            }
        }
    }
}

/// While no thread can start, `operation` runs on the global pool, which the server starts at once.
fn run_on_pool<T: Send>(
    pool: Result<&ThreadPool, ThreadPoolBuildError>,
    operation: impl FnOnce() -> T + Send,
) -> T {
    match pool {
        Ok(pool) => pool.install(operation),
        Err(error) => {
            tracing::warn!(%error, "cannot start the threads that mix; using the shared threads");
            rayon::scope(|_| operation())
        }
    }
}

fn get_pool(cost: Duration) -> Result<&'static ThreadPool, ThreadPoolBuildError> {
    static POOLS: [OnceLock<ThreadPool>; POOL_SIZES.len()] = [const { OnceLock::new() }; _];
    let index = POOL_SIZES.partition_point(|(max_cost, _)| *max_cost < cost);
    if let Some(pool) = POOLS[index].get() {
        return Ok(pool);
    }
    let pool = ThreadPoolBuilder::new()
        .num_threads(rayon::current_num_threads().min(POOL_SIZES[index].1))
        .thread_name(|_| "qcf-mixing".into())
        // On Linux this applies to the calling thread alone.
        .start_handler(|_| _ = rustix::process::setpriority_process(None, NICENESS))
        .build()?;
    Ok(POOLS[index].get_or_init(|| pool))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_small_operation_runs_on_one_thread_and_a_large_one_on_all() {
        let count_threads =
            |cost_ms| Permit(None).run(Duration::from_millis(cost_ms), rayon::current_num_threads);
        assert_eq!([1, 10_000].map(count_threads), [1, rayon::current_num_threads()]);
    }

    /// journal/bugs/fixed/server/core-101.md
    #[test]
    fn an_operation_runs_although_no_thread_can_start() {
        let builder =
            ThreadPoolBuilder::new().spawn_handler(|_| Err(std::io::ErrorKind::WouldBlock.into()));
        let error = builder.build().unwrap_err();
        assert_eq!(run_on_pool(Err(error), || rayon::join(|| 1, || 2)), (1, 2));
    }

    #[test]
    fn key_generation_runs_first_and_an_abandoned_waiter_is_skipped() {
        let queue = WorkerQueue::default();
        let acquire = |priority| Box::pin(queue.acquire(priority));
        let running = acquire(Priority::Batch).now_or_never().unwrap();
        let [mut third, mut first, mut second] =
            [Priority::Batch, Priority::KeyGeneration, Priority::KeyGeneration].map(acquire);
        assert!(
            [&mut third, &mut first, &mut second].into_iter().all(|it| it.now_or_never().is_none())
        );
        drop((first, running));
        assert!((&mut third).now_or_never().is_none());
        drop(second.now_or_never().unwrap());
        drop(third.now_or_never().unwrap());
        assert!(acquire(Priority::Batch).now_or_never().is_some());
    }

    #[test]
    fn waiters_of_equal_priority_run_in_the_order_of_arrival() {
        let queue = WorkerQueue::default();
        let acquire = |priority| Box::pin(queue.acquire(priority));
        let running = acquire(Priority::Batch).now_or_never().unwrap();
        let [mut first, mut second] = [Priority::Batch; 2].map(acquire);
        assert!([&mut first, &mut second].into_iter().all(|it| it.now_or_never().is_none()));
        drop(running);
        assert!((&mut second).now_or_never().is_none());
        drop(first.now_or_never().unwrap());
        assert!(second.now_or_never().is_some());
    }
}
